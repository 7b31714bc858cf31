//! Where a node or a command gets the signed roster: from this machine's files, from the ledger, or from a node.
//! None of them needs a key.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kupari_client::LedgerClient;
use kupari_files::{Address, AddressBook, read_roster_file};
use kupari_types::crypto::SecretKeys;
use kupari_types::{LatestMembership, Membership};
use rand::seq::IteratorRandom;
use tokio::time::timeout;

use crate::Config;
use crate::ledger_link::ViewStore;
use crate::transport::roster_query::{query_roster, send_query};

/// How long the ledger may take to answer, and then the nodes.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of other members whose nodes are asked, besides the member's own.
const QUERIED_PEER_COUNT: usize = 8;

/// Returns `known` with the latest roster on this machine: the one beside the genesis file, or the stored view's.
pub fn load_latest_membership(config: &Config, known: &Arc<Membership>) -> Result<Arc<Membership>> {
    let latest = LatestMembership::new(known.clone());
    latest.update(&read_roster_file(&config.genesis_file, known)?);
    if let Some((view, _)) =
        ViewStore::from_directory(known.clone(), &config.data_directory).read_view()
    {
        latest.update(&known.with_roster(&view.governance.roster));
    }
    Ok(latest.get())
}

/// Returns whether a node of this network answers at `address`. The kernel accepts connections for a paused one too.
pub async fn is_node_answering(membership: &Membership, address: &Address) -> bool {
    timeout(SOURCE_TIMEOUT, send_query(membership, address)).await.is_ok_and(|it| it.is_some())
}

/// The sources of the roster outside this machine.
pub struct RosterSources<'a> {
    /// The ledger.
    pub ledger_url: &'a str,
    /// The nodes to ask if the ledger does not answer.
    pub address_book_file: &'a Path,
    /// The member whose nodes are always among those.
    pub member: Option<&'a str>,
    /// The ledger of an earlier release needs a node key.
    pub keys: &'a Arc<SecretKeys>,
}

impl RosterSources<'_> {
    /// Returns `known` with the ledger's roster or, if the ledger does not answer, with a node's for which
    /// `is_sufficient` holds. Otherwise returns the ledger's error. The caller may be in any runtime, or none.
    pub fn fetch_membership(
        &self,
        known: &Arc<Membership>,
        is_sufficient: impl Fn(&Membership) -> bool + Sync,
    ) -> Result<Arc<Membership>> {
        let fetch = async {
            match self.ask_ledger(known).await {
                Ok(membership) => Ok(membership),
                Err(error) => self.fetch_from_nodes(known, &is_sufficient).await.ok_or(error),
            }
        };
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let result = runtime.block_on(fetch);
            // A name resolution may still block its thread.
            runtime.shutdown_background();
            result
        };
        std::thread::scope(|scope| scope.spawn(run).join().expect("the thread does not panic"))
    }

    /// Returns `known` with a node's roster for which `is_sufficient` holds, if one arrives before the timeout.
    pub async fn fetch_from_nodes(
        &self,
        known: &Arc<Membership>,
        is_sufficient: impl Fn(&Membership) -> bool,
    ) -> Option<Arc<Membership>> {
        timeout(SOURCE_TIMEOUT, self.ask_nodes(known, is_sufficient)).await.ok().flatten()
    }

    async fn ask_ledger(&self, known: &Arc<Membership>) -> Result<Arc<Membership>> {
        let client =
            LedgerClient::new(self.ledger_url, known.clone())?.with_keys(self.keys.clone());
        Ok(timeout(SOURCE_TIMEOUT, client.get_membership()).await??)
    }

    async fn ask_nodes(
        &self,
        known: &Arc<Membership>,
        is_sufficient: impl Fn(&Membership) -> bool,
    ) -> Option<Arc<Membership>> {
        let AddressBook(mut book) = kupari_files::read_json(self.address_book_file).ok()?;
        let own_addresses = self.member.and_then(|name| book.remove(name));
        let peers = book.into_values().sample(&mut rand::rng(), QUERIED_PEER_COUNT);
        let addresses = Vec::from_iter(own_addresses.into_iter().chain(peers).flatten());
        let mut queries =
            FuturesUnordered::from_iter(addresses.iter().map(|it| query_roster(known, it)));
        while let Some(answer) = queries.next().await {
            if let Some(membership) = answer
                && membership.roster().extends(known.roster())
                && is_sufficient(&membership)
            {
                return Some(membership);
            }
        }
        None
    }
}
