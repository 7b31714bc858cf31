//! The end of a soak test: one node settles unattended, while a Byzantine member attacks the ledger.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use kupari_client::{LedgerError, Sender};
use kupari_node::storage::read_stored_log;
use kupari_protocol::MemberState;
use kupari_protocol::message::Bundle;
use kupari_types::crypto::{SecretKeys, Signer};
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::Transaction;
use kupari_types::{AccountId, Batch, Certificate, Cut, Head, Membership, PaymentList};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::Plan;
use crate::history::History;
use crate::{Devnet, NodeId};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const READ_ATTEMPT_COUNT: usize = 20;
/// Two rounds of anti-entropy, in which the survivor gets the last certificates of the load.
const SYNC_DELAY: Duration = Duration::from_secs(2);
/// Each step must end within this many blocks, or within [`MIN_STEP_TIMEOUT`].
const MAX_STEP_BLOCKS: u64 = 12;
const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// A checkpoint that advanced the ledger's accepted cut.
#[derive(Clone, Debug, Serialize)]
pub struct Checkpoint {
    pub height: u64,
    pub sender: u16,
    /// The size of the signed transaction.
    pub byte_count: usize,
    pub head_count: usize,
    /// From the latest block that the sender had seen when it submitted.
    pub inclusion_block_count: u64,
}

/// What the Byzantine member and the survivor achieved.
#[derive(Clone, Debug, Serialize)]
pub struct SurvivorReport {
    /// The ledger's reason for rejecting the forged checkpoint.
    pub forgery_rejection: String,
    /// Whether the stale checkpoint was newer than the last automatic one, and so took effect.
    pub is_stale_checkpoint_applied: bool,
    /// Whether the Byzantine member's closing window ended, so that the ledger released its funds.
    pub is_byzantine_closed: bool,
    /// From the Byzantine member's close to the survivor's checkpoint, including the wait for its turn.
    pub answer_block_count: u64,
    /// The survivor's checkpoint.
    pub checkpoint: Checkpoint,
    /// The saved payments that were in no earlier checkpoint.
    pub payment_count: usize,
}

/// Reads the cut in the log of `node`. Retries, because a running node may replace its log.
pub(super) async fn read_cut(devnet: &Devnet, node: NodeId) -> anyhow::Result<Cut> {
    let read_once = || {
        let (_, stored) = read_stored_log(&devnet.get_process(node).get_data_directory())?;
        let state = MemberState::from_stored_log(
            devnet.membership(),
            AccountId(node.member.into()),
            &stored,
        );
        anyhow::Ok(state?.cut().clone())
    };
    for _ in 1..READ_ATTEMPT_COUNT {
        match read_once() {
            Ok(cut) => return Ok(cut),
            Err(_) => sleep(RETRY_DELAY).await,
        }
    }
    read_once()
}

/// Waits for a block above `after_height` with a checkpoint, and returns its largest. If there
/// are several such blocks already, it takes the last.
pub(super) async fn wait_for_checkpoint(devnet: &Devnet, after_height: u64) -> Checkpoint {
    let ledger = devnet.ledger();
    let find_checkpoint = async || {
        let mut view = ledger.get_view().await.ok()?;
        while view.checkpoint_height <= after_height {
            view = ledger.wait_for_view(Some(view.height)).await.ok()?;
        }
        let block = ledger.get_block(view.checkpoint_height).await.ok()?;
        let checkpoints = block.transactions.iter().filter_map(|signed| {
            let Transaction::SubmitCheckpoint { entries, .. } = &signed.transaction else {
                return None;
            };
            Some(Checkpoint {
                height: block.height,
                sender: signed.sender()?.0 as u16,
                byte_count: get_encoded_size(signed),
                head_count: entries.len(),
                inclusion_block_count: block.height - signed.reference_height,
            })
        });
        checkpoints.max_by_key(|checkpoint| checkpoint.byte_count)
    };
    loop {
        match find_checkpoint().await {
            Some(checkpoint) => return checkpoint,
            None => sleep(RETRY_DELAY).await,
        }
    }
}

/// Kills every node but the survivor. The Byzantine member then submits a forged checkpoint, one of
/// `stale_cut`, and a close. Returns when the survivor's answer has matured.
pub(super) async fn attack_survivor(
    devnet: &Devnet,
    plan: &Plan,
    stale_cut: &Cut,
    history: &History,
) -> anyhow::Result<SurvivorReport> {
    let (ledger, membership) = (devnet.ledger(), devnet.membership());
    let parameters = membership.config.genesis().parameters;
    let step_timeout = Duration::from_millis(parameters.block_interval_ms * MAX_STEP_BLOCKS);
    let step_timeout = step_timeout.max(MIN_STEP_TIMEOUT);
    sleep(SYNC_DELAY).await;
    let mut nodes = devnet.list_nodes();
    nodes.retain(|&node| node != plan.survivor);
    devnet.kill(&nodes)?;
    tracing::info!("killed every node but {}; the cheater attacks", plan.survivor);

    let (byzantine, keys) =
        (AccountId(plan.byzantine.member.into()), devnet.read_keys(plan.byzantine.member)?);
    let forged =
        forge_checkpoint(membership, read_cut(devnet, plan.byzantine).await?, byzantine, &keys)?;
    let entries =
        membership.registry.accounts().filter_map(|payer| stale_cut.get_entry(payer)).collect();
    let stale = Transaction::SubmitCheckpoint { entries, locks: Vec::new() };
    let is_stale_checkpoint_applied = {
        let view = ledger.get_view().await?;
        membership
            .registry
            .accounts()
            .any(|payer| stale_cut.get_index(payer) > view.get_account(payer).accepted_index)
    };
    let execute = async |transaction: &Transaction| {
        ledger
            .execute_transaction(Sender::Member(byzantine, &keys), transaction, step_timeout)
            .await
    };
    let mut earlier_view = ledger.get_view().await?;
    let (forged_result, stale_result, close_result) =
        tokio::join!(execute(&forged), execute(&stale), execute(&Transaction::CloseAccount));
    let Err(LedgerError::Rejected { reason: forgery_rejection, .. }) = forged_result else {
        anyhow::bail!("the forged checkpoint was not rejected: {forged_result:?}");
    };
    let (stale_height, close_height) = (stale_result?, close_result?);
    tracing::info!(stale_height, close_height, "the forgery is rejected: {forgery_rejection}");

    let wait_for_answer = async {
        let mut height = earlier_view.checkpoint_height;
        loop {
            let checkpoint = wait_for_checkpoint(devnet, height).await;
            if checkpoint.sender == plan.survivor.member {
                return checkpoint;
            }
            height = checkpoint.height;
        }
    };
    let checkpoint = timeout(step_timeout, wait_for_answer).await;
    let checkpoint = checkpoint.context("the survivor does not answer")?;
    tracing::info!("the survivor answered: {checkpoint}");
    // The latest view before any answer matures shows which payments earlier checkpoints had.
    let maturity_height = checkpoint.height + parameters.challenge_window_blocks;
    let closing_height = close_height + parameters.closing_window_blocks;
    let is_byzantine_closed = closing_height <= maturity_height + MAX_STEP_BLOCKS;
    let end_height = maturity_height.max(if is_byzantine_closed { closing_height } else { 0 });
    let mut view = ledger.get_view().await?;
    while view.height < end_height {
        let next_view = timeout(step_timeout, ledger.wait_for_view(Some(view.height))).await;
        if view.height <= close_height + parameters.challenge_window_blocks {
            earlier_view = view;
        }
        view = next_view.context("the ledger produces no blocks")??;
    }
    ensure!(!view.is_halted, "conflicting certificates have halted the ledger");
    let get_first_sequence = |payer: AccountId| {
        earlier_view
            .get_account(payer)
            .settled_next_sequence
            .max(stale_cut.get_next_sequence(payer))
    };
    Ok(SurvivorReport {
        forgery_rejection,
        is_stale_checkpoint_applied,
        is_byzantine_closed,
        answer_block_count: checkpoint.height.saturating_sub(close_height),
        checkpoint,
        payment_count: count_saved_payments(history, get_first_sequence),
    })
}

/// Returns a checkpoint with one more payment of `Byzantine member` than `cut`. Its certificate names
/// every member as a signer, but has only the Byzantine member's endorsement.
fn forge_checkpoint(
    membership: &Membership,
    mut cut: Cut,
    byzantine: AccountId,
    keys: &SecretKeys,
) -> anyhow::Result<Transaction> {
    let payments = PaymentList::new([(membership.config.ledger_payee(), 1)]);
    let header = cut.create_payment_header(byzantine, &payments, *membership.config.network_id());
    let header = header.context("cannot create the forged header")?;
    let batch = Arc::new(Batch::new(header.sign(membership, keys), payments));
    let tree = Bundle { batches: vec![batch.clone()] }.build_tree();
    let endorsement = keys.endorse(&Certificate::get_endorsed_message(membership, &tree.root()));
    let aggregate = membership.registry.verifier().aggregate_endorsements(&[endorsement]);
    let certificate = Arc::new(Certificate::new(
        tree.root(),
        membership.registry.accounts().collect(),
        aggregate.context("the cheater's endorsement is malformed")?,
    ));
    cut.apply_batch(&batch, Arc::new(Head::new(&batch, &certificate, &tree, 0)));
    let entries = cut.get_entry(byzantine).into_iter().collect();
    Ok(Transaction::SubmitCheckpoint { entries, locks: Vec::new() })
}

/// Counts the payments that their payers reported as saved, from each payer's first sequence on.
fn count_saved_payments(history: &History, get_first_sequence: impl Fn(AccountId) -> u64) -> usize {
    let mut is_counted = vec![false; history.workload.payments().len()];
    for (member, payer) in history.members.iter().zip(0..) {
        let first_sequence = get_first_sequence(AccountId(payer));
        for observation in &member.observations {
            is_counted[observation.payment as usize] |=
                observation.status.is_saved() && observation.sequence >= first_sequence;
        }
    }
    is_counted.into_iter().filter(|&flag| flag).count()
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, sender, byte_count, head_count, inclusion_block_count } = self;
        write!(
            formatter,
            "block {height} has a checkpoint of member {sender} with {head_count} heads in \
             {byte_count} bytes, included {inclusion_block_count} block(s) after its submission"
        )
    }
}

impl fmt::Display for SurvivorReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { forgery_rejection, answer_block_count, checkpoint, payment_count, .. } = self;
        let stale = if self.is_stale_checkpoint_applied { "applied" } else { "redundant" };
        let window = if self.is_byzantine_closed { "ended" } else { "outlasts the run" };
        writeln!(
            formatter,
            "cheater     forged checkpoint rejected ({forgery_rejection}); stale checkpoint \
             {stale}; closing window {window}"
        )?;
        writeln!(
            formatter,
            "survivor    answered unattended {answer_block_count} block(s) after the close, and \
             settled {payment_count} payments: {checkpoint}"
        )
    }
}
