//! `kupari settle`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kupari_client::NodeClient;
use kupari_node::Setup;
use kupari_protocol::MemberState;
use kupari_protocol::watcher::{create_checkpoint, create_lock_submission};
use serde::Serialize;

use crate::connection::ConnectionArgs;
use crate::ledger_session::{LedgerArgs, LedgerSession, read_member_state};

/// How long a node's submission is watched for a failure.
const SUBMISSION_TIME: Duration = Duration::from_secs(2);
/// How long a failure must last. A node takes up to 2 s to notice that an outage has ended.
const STALL_TIME: Duration = Duration::from_secs(5);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(mut_arg("urls", |urls| urls.required_unless_present("config")))]
pub struct Args {
    /// Settle from this node's data directory instead of through the API. No node has to run.
    #[arg(long, value_name = "FILE", conflicts_with = "directory")]
    config: Option<PathBuf>,
    #[command(flatten)]
    ledger: LedgerArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// How far a settlement has come.
#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Settlement {
    /// A running node submits the checkpoint, and repeats it until the ledger has it.
    Requested,
    /// The accepted cut has every saved payment, and has matured by `maturity_height`.
    Accepted { height: u64, maturity_height: u64 },
}

impl std::fmt::Display for Settlement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Requested => write!(formatter, "the node is submitting a checkpoint"),
            Self::Accepted { height, maturity_height } => write!(
                formatter,
                "the ledger has every saved payment as of block {height}; they are settled by \
                 block {maturity_height}"
            ),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let settlement = match &args.config {
        Some(path) => {
            let setup = Setup::load(path)?;
            let session = LedgerSession::for_member(&args.ledger, &setup)?;
            settle_state(&session, &setup, &read_member_state(&setup)?).await?
        }
        None => request_settlement(&args.connection).await?,
    };
    match args.ledger.json {
        true => println!("{}", serde_json::to_string(&settlement)?),
        false => println!("{settlement}"),
    }
    Ok(())
}

/// Asks a running node to settle. Fails if its status then says that settlement has stopped.
pub async fn request_settlement(connection: &ConnectionArgs) -> Result<Settlement> {
    let client = connection.create_client()?;
    client.call(NodeClient::request_settlement).await?;
    let (start, mut first_height) = (Instant::now(), None);
    loop {
        let status = client.call(NodeClient::get_status).await?;
        let has_new_checkpoint = status.node.is_some_and(|node| {
            node.last_checkpoint_height > Some(*first_height.get_or_insert(node.ledger_height))
        });
        match status.settlement_stall {
            Some(cause) if start.elapsed() >= STALL_TIME => {
                bail!("settlement has stopped, and the node keeps trying: {cause}")
            }
            None if has_new_checkpoint || start.elapsed() >= SUBMISSION_TIME => {
                return Ok(Settlement::Requested);
            }
            _ => tokio::time::sleep(STATUS_POLL_INTERVAL).await,
        }
    }
}

/// Submits what `state` has beyond the ledger, and waits for its block.
pub async fn settle_state(
    session: &LedgerSession<'_>,
    setup: &Setup,
    state: &MemberState,
) -> Result<Settlement> {
    let mut view = session.get_view().await?;
    if let Some(checkpoint) = create_checkpoint(&setup.committee, state, &view) {
        session.execute_transaction(&checkpoint).await?;
        view = session.get_view().await?;
    }
    for payer in setup.committee.members() {
        if let Some(locks) = create_lock_submission(state, &view, payer) {
            session.execute_transaction(&locks).await?;
        }
    }
    anyhow::ensure!(!view.is_halted, "conflicting certificates have halted the ledger's payouts");
    let window = setup.committee.genesis().parameters.challenge_window_blocks;
    let maturity_height = view.checkpoint_height.saturating_add(window);
    Ok(Settlement::Accepted { height: view.height, maturity_height })
}
