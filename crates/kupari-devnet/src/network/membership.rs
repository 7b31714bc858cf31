//! Changes of a running devnet's membership, through the same transactions as on a real network.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use kupari_client::Sender;
use kupari_types::ledger::{LedgerView, Motion, OwnerAction, OwnerRequest, Transaction};
use kupari_types::{AccountId, Membership};

use super::Devnet;
use crate::Target;

/// Covers a handover that waits for another one, and for a demanded seal.
const CHANGE_TIMEOUT_BLOCKS: u32 = 120;

impl Devnet {
    /// Has `member` leave, or has the other members vote it out. Returns once it is not in the committee.
    pub async fn remove_member(&self, member: u16, is_eviction: bool) -> anyhow::Result<()> {
        self.resolve_targets(&[Target::Member(member)])?;
        let (account, (view, membership)) =
            (AccountId::from(member), self.fetch_membership().await?);
        let others = membership.committee.members().filter(|&other| other != account);
        ensure!(others.clone().next().is_some(), "the last member cannot leave the committee");
        if !membership.committee.contains(account) {
            return Ok(());
        }
        if is_eviction {
            let (count, quorum_size) = (others.clone().count(), membership.committee.quorum_size());
            ensure!(
                count >= quorum_size,
                "an eviction needs {quorum_size} votes, but there are {count} other members"
            );
            self.pass_motion(others, Motion::Evict(account)).await?;
        } else {
            self.execute_as_owner(&view, account, OwnerAction::Leave).await?;
        }
        self.wait_for_committee(|membership| !membership.committee.contains(account)).await
    }

    /// Returns the latest view, and the membership in it.
    pub async fn fetch_membership(&self) -> anyhow::Result<(LedgerView, Arc<Membership>)> {
        let view = self.ledger().get_view().await.context("the ledger does not answer")?;
        let membership = self.membership().with_roster(&view.governance.roster);
        Ok((view, membership))
    }

    /// Casts the votes of a quorum of `voters` for `motion`.
    async fn pass_motion(
        &self,
        voters: impl Iterator<Item = AccountId> + Clone,
        motion: Motion,
    ) -> anyhow::Result<()> {
        // Votes lapse with their committee.
        self.wait_for_committee(|it| it.get_committee_version() == it.get_next_committee_version())
            .await?;
        let (view, membership) = self.fetch_membership().await?;
        let committee_version = membership.get_committee_version();
        let action = OwnerAction::Vote { committee_version, motions: vec![motion] };
        let voters = voters.filter(|&voter| membership.committee.contains(voter));
        let voters = voters.take(membership.committee.quorum_size());
        try_join_all(voters.map(|voter| self.execute_as_owner(&view, voter, action.clone())))
            .await
            .map(drop)
    }

    /// Executes the next request of `account` after `view`. On a devnet, the node key is the owner key.
    async fn execute_as_owner(
        &self,
        view: &LedgerView,
        account: AccountId,
        action: OwnerAction,
    ) -> anyhow::Result<()> {
        let (membership, keys) = (self.membership(), self.read_keys(account.0 as u16)?);
        let signed = OwnerRequest::new(membership, view, account, action).sign(membership, &keys);
        let (transaction, timeout) = (Transaction::Owner(signed), self.get_change_timeout());
        let result = self
            .ledger()
            .execute_transaction(Sender::Member(account, &keys), &transaction, timeout)
            .await;
        result.map(drop).with_context(|| format!("the request of member {account} failed"))
    }

    async fn wait_for_committee(
        &self,
        condition: impl Fn(&Membership) -> bool,
    ) -> anyhow::Result<()> {
        let poll_ledger = async {
            // The ledger may restart meanwhile.
            while !self.fetch_membership().await.is_ok_and(|(_, membership)| condition(&membership))
            {
                tokio::time::sleep((self.options().block_interval / 2).min(Duration::from_secs(1)))
                    .await;
            }
        };
        let result = tokio::time::timeout(self.get_change_timeout(), poll_ledger).await;
        result.context(
            "the committee has not changed yet; kupari member status says what it waits for",
        )
    }

    fn get_change_timeout(&self) -> Duration {
        self.get_startup_timeout() + self.options().block_interval * CHANGE_TIMEOUT_BLOCKS
    }
}
