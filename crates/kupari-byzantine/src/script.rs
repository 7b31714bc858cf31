//! Plays members of a devnet with their own keys, as a test script says.
//!
//! Each line of standard input is a [`Command`], and is answered by one line of JSON.

mod chain;
mod coalition;
mod command;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use kupari_client::api::ReceiptDocument;
use kupari_client::{LedgerClient, Sender};
use kupari_devnet::ByzantineLinks;
use kupari_node::Setup;
use kupari_node::transport::bind_listener;
use kupari_protocol::message::{ChainMessage, FeedMessage};
use kupari_protocol::scheduler::Traffic;
use kupari_types::encoding::encode;
use kupari_types::ledger::Transaction;
use kupari_types::legacy::{MAX_BATCH_PAYMENTS, SortedPayments};
use kupari_types::{AccountId, Batch, Cut, Membership, PaymentProof, Receipt};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::chain::SignedBatch;
use self::coalition::{Coalition, create_relay_task};
use self::command::Command;
use self::command::CommandName::*;

const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    /// One node configuration for each member to play.
    #[arg(required = true)]
    config_files: Vec<PathBuf>,
    /// The ledger's URL [default: that of the first configuration].
    #[arg(long)]
    ledger_url: Option<String>,
    /// Connect to no member, so that the played members' nodes may keep running.
    #[arg(long)]
    ledger_only: bool,
    /// Exchange lines of `MEMBER_INDEX HEX`, each an encoded peer message, instead of commands.
    #[arg(long, conflicts_with = "ledger_only")]
    raw: bool,
}

/// What a handle names.
enum ChainPosition {
    /// The empty chain, or a seal.
    Start(Cut),
    Batch(SignedBatch),
}

struct Interpreter {
    membership: Arc<Membership>,
    default_member: AccountId,
    coalition: Arc<Coalition>,
    ledger: Arc<LedgerClient>,
    /// By handle.
    positions: Vec<ChainPosition>,
    background_tasks: JoinSet<()>,
}

#[tokio::main(worker_threads = 2)]
pub async fn run_script(args: Args) -> Result<()> {
    let setups = args.config_files.iter().map(|path| Setup::load(path));
    let setups = setups.collect::<Result<Vec<_>>>()?;
    let (membership, default_member) = (setups[0].membership.clone(), setups[0].member);
    let members = setups.iter().map(|setup| setup.member).collect();
    let mut links = ByzantineLinks::new(membership.clone(), members);
    for setup in setups.iter().filter(|_| !args.ledger_only) {
        let listener = bind_listener(setup.config.peer_listen_address)?;
        links.connect_member(setup, listener.into(), BTreeSet::new()).await?;
    }
    if args.raw {
        return relay_raw_messages(&links, default_member).await;
    }
    let ledger_url = args.ledger_url.as_ref().unwrap_or(&setups[0].config.ledger_url);
    // A script may have only frozen or replaced keys.
    let ledger = LedgerClient::new(ledger_url, membership.clone())?.into_devnet_observer().into();
    let setups = setups.into_iter().map(|setup| (setup.member, setup)).collect();
    let mut interpreter = Interpreter {
        positions: vec![ChainPosition::Start(Cut::new(&membership))],
        coalition: Arc::new(Coalition { setups, links, certified_count: 0.into() }),
        background_tasks: JoinSet::new(),
        membership,
        default_member,
        ledger,
    };
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match interpreter.execute_command(serde_json::from_str(&line)?).await {
            Ok(result) => println!("{}", json!({ "result": result })),
            Err(error) => println!("{}", json!({ "error": format!("{error:#}") })),
        }
    }
    Ok(())
}

async fn relay_raw_messages(links: &ByzantineLinks, member: AccountId) -> Result<()> {
    let (mut lines, mut inbox) = (BufReader::new(tokio::io::stdin()).lines(), links.subscribe());
    loop {
        tokio::select! {
            received = inbox.recv() => {
                let (sender, message) = received?;
                println!("{sender} {}", hex::encode(encode(&message)));
            }
            line = lines.next_line() => {
                let Some(line) = line? else { return Ok(()) };
                let (index, message) = line.split_once(' ').context("expected MEMBER_INDEX HEX")?;
                let recipient = AccountId(index.parse()?);
                links.send_bytes(member, recipient, Traffic::ORDERED, hex::decode(message)?);
            }
        }
    }
}

/// Submits the largest transaction of the checkpoint lane whenever the previous one is in a block.
async fn fill_checkpoint_lane(ledger: &LedgerClient, setup: &Setup) -> Result<Value> {
    let header = Cut::new(&setup.membership).create_skip_header(setup.member, 0, [0; 16]);
    let payments =
        SortedPayments::new(vec![(AccountId(1_024), u64::MAX); MAX_BATCH_PAYMENTS]).into();
    let batch = Arc::new(Batch::new(header.sign(&setup.membership, setup.keys.as_ref()), payments));
    let locks =
        Transaction::SubmitLocks { payer: setup.member, head: None, batches: vec![batch; 2] };
    let sender = Sender::Member(setup.member, setup.keys.as_ref());
    loop {
        ledger.execute_transaction(sender, &locks, TRANSACTION_TIMEOUT).await?;
    }
}

impl Interpreter {
    fn add_position(&mut self, position: ChainPosition) -> Value {
        self.positions.push(position);
        json!(self.positions.len() - 1)
    }

    fn get_batch(&self, handle: usize) -> Result<SignedBatch> {
        match self.positions.get(handle) {
            Some(ChainPosition::Batch(signed)) => Ok(signed.clone()),
            _ => anyhow::bail!("handle {handle} names no batch"),
        }
    }

    fn get_setup(&self, member: AccountId) -> Result<&Setup> {
        self.coalition.setups.get(&member).with_context(|| format!("member {member} is not played"))
    }

    async fn send_transaction(
        &self,
        member: AccountId,
        transaction: Transaction,
        should_wait: bool,
    ) -> Result<Value> {
        let sender = Sender::Member(member, self.get_setup(member)?.keys.as_ref());
        if !should_wait {
            self.ledger.submit_transaction(sender, &transaction).await?;
            return Ok(Value::Null);
        }
        Ok(json!(self.ledger.execute_transaction(sender, &transaction, TRANSACTION_TIMEOUT).await?))
    }

    async fn export_sealed_receipts(&self, signed: &SignedBatch, peer: AccountId) -> Result<Value> {
        let (payer, header) = (signed.get_payer(), signed.batch.header());
        self.send_transaction(payer, Transaction::RequestSeal { generation: 0 }, true).await?;
        let (head, batches) = (signed.parent_cut.get_entry(payer), vec![signed.batch.clone()]);
        self.send_transaction(payer, Transaction::SubmitLocks { payer, head, batches }, false)
            .await?;
        let cut = self.coalition.fetch_seal(payer, peer).await?;
        let Some(head) = cut.get_head(payer).and_then(|seal| seal.certify_previous(header)) else {
            return Ok(json!([]));
        };
        let documents = signed.remittances.iter().map(|(payee, proof)| {
            let mut receipt = Receipt::new(head.clone(), &signed.batch, *payee)?;
            receipt.remittances = Some(proof.clone());
            ReceiptDocument::new(&self.membership, &receipt, header.first_sequence)
        });
        Ok(json!(Vec::from_iter(documents)))
    }

    async fn get_account(&self, member: AccountId) -> Result<Value> {
        let view = self.ledger.get_view().await?;
        let account = view.get_account(member);
        Ok(json!({
            "height": view.height,
            "accepted_index": account.accepted_index,
            "generation": account.generation,
            "reporter_count": account.seal.as_ref().map(|seal| seal.reporters.len()),
            "candidate_count": account.seal.as_ref().map(|seal| seal.candidates.len()),
        }))
    }

    async fn execute_command(&mut self, command: Command) -> Result<Value> {
        let (coalition, handle) = (self.coalition.clone(), command.batch.unwrap_or(0));
        let (ChainPosition::Start(cut) | ChainPosition::Batch(SignedBatch { cut, .. })) =
            self.positions.get(handle).with_context(|| format!("handle {handle} is unknown"))?;
        let signed = self.get_batch(handle);
        let payer = signed.as_ref().map_or(self.default_member, SignedBatch::get_payer);
        let (member, peer) = (command.member.map_or(payer, AccountId), AccountId(command.peer));
        let [recipients, aggregators] = [&command.recipients, &command.aggregators]
            .map(|indexes| Vec::from_iter(indexes.iter().copied().map(AccountId)));
        let interval = Duration::from_millis(command.interval_ms);
        let should_wait = command.wait.unwrap_or(true);
        let seal_request = Transaction::RequestSeal { generation: command.generation };
        match command.name.context("the command has no name")? {
            SignBatch => {
                let signed = SignedBatch::new(self.get_setup(member)?, cut.clone(), &command)?;
                return Ok(self.add_position(ChainPosition::Batch(signed)));
            }
            CertifyBatch => {
                let mut signed = signed?;
                coalition.certify_batch(&mut signed, &recipients).await?;
                self.positions[handle] = ChainPosition::Batch(signed);
            }
            CountEndorsements => {
                return Ok(json!(coalition.count_endorsements(&signed?, &recipients).await?));
            }
            CountCertificates => return Ok(json!(coalition.certified_count.load(Relaxed))),
            SendCertificate => coalition.send_certificate(&signed?, &recipients),
            SendRemittances => {
                let signed = signed?;
                for payee in BTreeSet::from_iter(signed.remittances.iter().map(|group| group.0)) {
                    let proof = signed.find_remittances(payee, command.group_index);
                    let proof = proof.context("group_index is out of range")?;
                    let message =
                        FeedMessage::Remittances { index: signed.batch.header().index, proof };
                    coalition.links.send_message(payer, &[payee], message);
                }
            }
            SendRelayTask => {
                let task = create_relay_task(&recipients, command.shard_bytes);
                coalition.links.send_message(member, &[peer], task);
            }
            RequestBlock => {
                let request = ChainMessage::NameBlock { height: command.height };
                coalition.links.send_message(member, &recipients, request);
            }
            SetEndorsing => coalition.links.set_endorsing(command.value),
            ExportReceipt => {
                let signed = signed?;
                let mut receipt = signed.create_receipt(command.payee.map(AccountId))?;
                receipt.remittances = signed.find_remittances(receipt.payee, command.group_index);
                let sequence =
                    receipt.iter_transfers().next().context("payee is not paid")?.sequence;
                return Ok(json!(ReceiptDocument::new(&self.membership, &receipt, sequence)));
            }
            ExportSealedReceipts => return self.export_sealed_receipts(&signed?, peer).await,
            SealChain => {
                self.send_transaction(member, seal_request, true).await?;
                let cut = coalition.fetch_seal(member, peer).await?;
                return Ok(self.add_position(ChainPosition::Start(cut)));
            }
            StartCertifyingSkips => {
                let mut head = signed?;
                self.background_tasks.spawn(async move {
                    loop {
                        head = coalition.certify_next_skip(&head, &recipients).await;
                        coalition.send_certificate(&head, &recipients);
                        sleep(interval).await;
                    }
                });
            }
            StartAdvancingByPairs => {
                let head = signed?;
                self.background_tasks.spawn(async move {
                    coalition.advance_by_pairs(head, &recipients, &aggregators, interval).await;
                });
            }
            StartSubmittingBatch => {
                let signed = signed?;
                self.background_tasks.spawn(async move {
                    loop {
                        coalition.submit_batch(&signed, &recipients);
                        sleep(interval).await;
                    }
                });
            }
            StartAnsweringQueries => {
                let receipt = signed.ok().map(|signed| signed.create_receipt(None)).transpose()?;
                let (mut receipts, inbox) = (Vec::from_iter(receipt), coalition.links.subscribe());
                if let Some(Receipt { payments: PaymentProof::Legacy(chunks), .. }) =
                    receipts.first_mut()
                {
                    chunks.truncate(command.chunk_count);
                }
                self.background_tasks.spawn(async move {
                    coalition
                        .answer_receipt_queries(inbox, member, receipts, command.step, interval)
                        .await;
                });
            }
            StopTasks => self.background_tasks.shutdown().await,
            GetAccount => return self.get_account(member).await,
            CloseAccount => {
                return self.send_transaction(member, Transaction::CloseAccount, should_wait).await;
            }
            RequestSeal => return self.send_transaction(member, seal_request, should_wait).await,
            SubmitLocks => {
                let batches = command.locks.iter().map(|&handle| Ok(self.get_batch(handle)?.batch));
                let (head, batches) = (cut.get_entry(payer), batches.collect::<Result<_>>()?);
                let locks = Transaction::SubmitLocks { payer: member, head, batches };
                return self.send_transaction(member, locks, should_wait).await;
            }
            SubmitCheckpoint => {
                let entries = Vec::from_iter(cut.get_entry(payer));
                let checkpoint = Transaction::SubmitCheckpoint { entries, locks: vec![] };
                return self.send_transaction(member, checkpoint, should_wait).await;
            }
            FillCheckpointLane => {
                let mut tasks = JoinSet::new();
                for &member in coalition.setups.keys() {
                    let (coalition, ledger) = (coalition.clone(), self.ledger.clone());
                    tasks.spawn(async move {
                        fill_checkpoint_lane(&ledger, &coalition.setups[&member]).await
                    });
                }
                return tasks.join_next().await.context("no member is played")??;
            }
        }
        Ok(Value::Null)
    }
}
