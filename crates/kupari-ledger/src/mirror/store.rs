//! Shares the blocking [`Primary`] among the block loop, the HTTP handlers and the repair loop.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use kupari_files::Address;
use kupari_mirror::{Error, FileName, Head, RepairStatus};
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use tokio::sync::{Mutex, SetOnce, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::link::TlsLink;
use crate::Config;
use crate::storage::{DataDirectory, Storage, open_storage};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time between two batches of the scrub, each of which also tests the link.
const SCRUB_INTERVAL: Duration = Duration::from_secs(1);

type Primary = kupari_mirror::Primary<DataDirectory, TlsLink>;

/// Waits for the mirror, and gives each copy whatever only the other has. Blocks.
pub(crate) fn refill_copies(config: &Config) -> Result<()> {
    let (address, (membership, keys)) = (config.get_mirror_address()?, config.load_identity()?);
    let link = TlsLink::new(address, &keys, *membership.config.network_id())?;
    let mut primary =
        Primary::new(open_storage(config.get_paths(), &membership.into(), &keys)?, link);
    loop {
        match primary.advance_repair() {
            Ok(()) if primary.get_repair_status().pending_file_count > 0 => {}
            Ok(()) | Err(Error::LostState(_) | Error::LostFile(_)) => return Ok(()),
            Err(error @ Error::Unavailable(_)) => {
                tracing::warn!(%error, "start the mirror, with an empty directory if its own is lost");
                std::thread::sleep(10 * RETRY_DELAY);
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// The result of the latest call of the [`Primary`].
#[derive(Clone, Default)]
pub(crate) struct MirrorStatus {
    pub(crate) head: Head,
    /// Why the mirror is unavailable, if it is.
    pub(crate) link_error: Option<String>,
    pub(crate) repairs: RepairStatus,
}

/// Both copies of the ledger's data.
pub(crate) struct MirroredStore {
    /// The lock is fair, so a block waits for at most one repair step and one confirmation.
    primary: Arc<Mutex<Primary>>,
    /// The latest format version that both processes support.
    pub(crate) common_version: Arc<AtomicU16>,
    pub(crate) status: watch::Sender<MirrorStatus>,
    /// The number of confirmations that have started.
    confirmation_count: AtomicU64,
    /// The number and the result of the latest confirmation.
    confirmation: Mutex<(u64, Result<Head, String>)>,
    /// An error after which `primary` must not be used.
    failure: SetOnce<String>,
}

impl MirroredStore {
    pub(crate) fn new(
        storage: Storage,
        address: Address,
        membership: &Membership,
        keys: &SecretKeys,
    ) -> Result<Arc<Self>> {
        let link = TlsLink::new(address, keys, *membership.config.network_id())?;
        Ok(Arc::new(Self {
            common_version: link.common_version.clone(),
            primary: Arc::new(Mutex::new(Primary::new(storage, link))),
            status: watch::Sender::default(),
            confirmation_count: AtomicU64::new(0),
            confirmation: Mutex::new((0, Ok(Head::default()))),
            failure: SetOnce::new(),
        }))
    }

    /// Returns a head that the mirror confirmed after this call began. Concurrent calls share one
    /// round trip.
    pub(crate) async fn confirm_head(self: &Arc<Self>) -> Result<Head> {
        let earlier_count = self.confirmation_count.load(Ordering::SeqCst);
        let mut latest = self.confirmation.lock().await;
        if latest.0 <= earlier_count {
            let number = self.confirmation_count.fetch_add(1, Ordering::SeqCst) + 1;
            let result = self.call_primary(Primary::confirm_head).await;
            *latest = (number, result.map_err(|error| error.to_string()));
        }
        latest.1.clone().map_err(|error| anyhow!(error))
    }

    /// Repeats `function` until it succeeds or the store has failed. Returns its value, and whether
    /// it was repeated.
    pub(crate) async fn repeat_call<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl Fn(&mut Primary) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<(T, bool)> {
        let (function, mut is_repeated) = (Arc::new(function), false);
        loop {
            let function = function.clone();
            match self.call_primary(move |primary| function(primary)).await {
                Err(_) if !self.failure.initialized() => sleep(RETRY_DELAY).await,
                result => return Ok((result?, is_repeated)),
            }
            is_repeated = true;
        }
    }

    /// Returns the verified contents of the file `name`, from the mirror if necessary. Blocks.
    pub(crate) fn read_file(&self, name: FileName) -> Result<Vec<u8>> {
        self.run_call(&mut self.primary.blocking_lock(), |primary| primary.read_file(name))
    }

    /// Refills and scrubs both copies, until a write fails or the chains have diverged.
    pub(crate) async fn run_repairs(self: &Arc<Self>) -> Result<Infallible> {
        loop {
            let is_pending = || self.status.borrow().repairs.pending_file_count > 0;
            let step = if is_pending() { Primary::advance_repair } else { Primary::advance_scrub };
            self.repeat_call(step).await?;
            if !is_pending() {
                let _ = tokio::time::timeout(SCRUB_INTERVAL, self.failure.wait()).await;
            }
        }
    }

    async fn call_primary<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&mut Primary) -> Result<T, Error> + Send + 'static,
    ) -> Result<T> {
        let (store, mut primary) = (self.clone(), self.primary.clone().lock_owned().await);
        spawn_blocking(move || store.run_call(&mut primary, function)).await?
    }

    fn run_call<T>(
        &self,
        primary: &mut Primary,
        function: impl FnOnce(&mut Primary) -> Result<T, Error>,
    ) -> Result<T> {
        if let Some(failure) = self.failure.get() {
            bail!("{failure}");
        }
        let (result, mut link_error) = (function(primary), None);
        match &result {
            Ok(_) | Err(Error::LostFile(_)) => {}
            Err(error @ Error::Unavailable(_)) => link_error = Some(error.to_string()),
            Err(error) => drop(self.failure.set(error.to_string())),
        }
        if link_error != self.status.borrow().link_error {
            match &link_error {
                Some(error) => {
                    tracing::warn!(error, "blocks wait for the mirror at mirror_address")
                }
                None => tracing::info!("the mirror is reachable again"),
            }
        }
        let (head, repairs) = (primary.store().head(), primary.get_repair_status());
        self.status.send_replace(MirrorStatus { head, link_error, repairs });
        Ok(result?)
    }
}
