//! Reads a light account's view from the ledger, together with the names and keys of new accounts.

use std::sync::Arc;
use std::time::Duration;

use kupari_client::{LedgerClient, LedgerError};
use kupari_protocol::Input;
use kupari_protocol::watcher::LedgerLinkEvent;
use kupari_types::AccountId;
use kupari_types::ledger::{LightQuery, LightView, MAX_LOOKUP_COUNT};
use rand::RngExt;
use tokio::sync::{Mutex, Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::Setup;
use crate::backoff::Backoff;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_BACKOFF: Backoff = Backoff::new(MIN_POLL_INTERVAL, Duration::from_secs(10));
/// With many accounts, each polls less often than once per block, so that the ledger signs 250 views per second.
const POLL_INTERVAL_PER_ACCOUNT: Duration = Duration::from_millis(4);

/// The nodes of a light host share these: the connections to the ledger, and the directory that one of them fills.
static VIEW_PERMITS: Semaphore = Semaphore::const_new(16);
static DIRECTORY_LOCK: Mutex<()> = Mutex::const_new(());

/// Fetches a view at most once per block, and early after a change of `requests`. Ends with the receiver of `inputs`.
pub(crate) async fn poll_views(
    client: LedgerClient,
    setup: Arc<Setup>,
    mut requests: watch::Receiver<()>,
    inputs: mpsc::Sender<Input>,
) {
    let interval_ms = setup.membership.config.genesis().parameters.block_interval_ms;
    let mut backoff = RETRY_BACKOFF;
    loop {
        let (input, delay) = match fetch_view(&client, &setup).await {
            Ok(view) => {
                backoff.reset();
                // The jitter spreads out the nodes that started together.
                let share = POLL_INTERVAL_PER_ACCOUNT * view.light_count;
                let share = share.mul_f32(rand::rng().random_range(0.5..1.5));
                (Input::LightView(Arc::new(view)), share.max(Duration::from_millis(interval_ms)))
            }
            Err(error) => {
                let error = format!("{:#}", anyhow::Error::new(error));
                warn!(error, "cannot fetch the account's view");
                (Input::LedgerLink(LedgerLinkEvent::FetchFailed(error)), backoff.take_delay())
            }
        };
        if inputs.send(input).await.is_err() {
            return;
        }
        sleep(MIN_POLL_INTERVAL).await;
        // Both results mean that the next fetch is due.
        let _ = timeout(delay.saturating_sub(MIN_POLL_INTERVAL), requests.changed()).await;
    }
}

/// Returns a view, once the directory has every account that it counts.
async fn fetch_view(client: &LedgerClient, setup: &Setup) -> Result<LightView, LedgerError> {
    let permit = VIEW_PERMITS.acquire().await;
    let view = client.fetch_light_view(setup.member, rand::random()).await?;
    drop(permit);
    let _directory_guard = DIRECTORY_LOCK.lock().await;
    let (directory, count) = (setup.membership.registry.light(), view.light_count as usize);
    if directory.count_records() < count {
        let accounts = (0..count).map(AccountId::from_light_index);
        let unknown = Vec::from_iter(accounts.filter(|&account| directory.get(account).is_none()));
        for accounts in unknown.chunks(MAX_LOOKUP_COUNT) {
            client.find_light_accounts(LightQuery::Ids(accounts.to_vec())).await?;
        }
    }
    Ok(view)
}
