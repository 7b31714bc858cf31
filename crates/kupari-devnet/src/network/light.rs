//! A devnet's light accounts, which the issuer opens in its first blocks.
//!
//! Their indexes follow the members', and each has one node. The first ones have a process of their own, and
//! light hosts run the others.

use std::ops::Range;

use anyhow::Context;
use kupari_client::{LedgerClient, LedgerError, Sender};
use kupari_files::{read_json, read_key_file};
use kupari_types::AccountId;
use kupari_types::ledger::api::{Account, AccountList};
use kupari_types::ledger::{LightApplication, MAX_OPENINGS_PER_TRANSACTION, Transaction};

use super::Devnet;
use super::create::LEDGER_KEY_FILE;

/// Exists on the ledger's host until the accounts are open.
pub(super) const APPLICATIONS_FILE: &str = "ledger/light-applications.json";
pub(super) const NAME_PREFIX: &str = "firm-";
pub(super) const HOST_PREFIX: &str = "light-host-";

impl Devnet {
    /// Returns the number of members and light accounts.
    pub fn account_count(&self) -> usize {
        self.member_count() + self.options().light_account_count
    }

    /// Returns the indexes of the light accounts.
    pub fn get_light_indexes(&self) -> Range<u16> {
        self.member_count() as u16..self.account_count() as u16
    }

    /// Returns the addresses that light nodes dial.
    pub fn gateways(&self) -> &[kupari_files::Address] {
        &self.0.manifest.gateways
    }

    /// Returns the ledger's accounts by index: the members, and then the devnet's light accounts.
    pub async fn get_accounts(&self) -> Result<AccountList, LedgerError> {
        if self.get_light_indexes().is_empty() {
            return self.ledger().get_accounts().await;
        }
        let view = self.ledger().get_view().await?;
        let mut accounts = AccountList::from_view(self.membership(), &view);
        accounts.data.extend(self.get_light_indexes().map(|index| {
            Account::from_view(self.get_name(index), view.get_account(self.get_account(index)))
        }));
        Ok(accounts)
    }

    /// Opens the accounts in order, so that `firm-n` gets the light id n.
    pub(super) async fn open_light_accounts(&self) -> anyhow::Result<()> {
        let path = self.directory().join(APPLICATIONS_FILE);
        if !path.exists() {
            return Ok(());
        }
        let applications: Vec<LightApplication> = read_json(&path)?;
        let keys = read_key_file(&self.directory().join(LEDGER_KEY_FILE))?;
        let timeout = self.get_startup_timeout() + 2 * self.options().block_interval;
        let (ledger, issuer) = (self.ledger(), Sender::Member(AccountId::ISSUER, &keys));
        let chunks = applications.chunks(MAX_OPENINGS_PER_TRANSACTION);
        let transactions =
            Vec::from_iter(chunks.map(|it| Transaction::OpenLightAccounts(it.into())));
        // The ledger executes queued openings in order of arrival, so they can share a block.
        let mut statuses = Vec::new();
        for transaction in &transactions {
            // A new ledger may still wait for its mirror, and a full queue takes more after a block.
            let submit = || ledger.submit_transaction(issuer, transaction);
            let Ok(status) = LedgerClient::retry_call(timeout, submit).await else { break };
            statuses.push(status);
        }
        let mut statuses = statuses.into_iter();
        for transaction in &transactions {
            if let Some(status) = statuses.next()
                && let Ok(Ok(_)) = tokio::time::timeout(
                    timeout,
                    ledger.wait_for_execution(issuer, transaction, status),
                )
                .await
            {
                continue;
            }
            let result = ledger.execute_transaction(issuer, transaction, timeout).await;
            result.context("cannot open the light accounts")?;
        }
        Ok(std::fs::remove_file(path)?)
    }
}
