//! Changes of a running devnet's membership, through the same transactions as on a real network.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use kupari_client::Sender;
use kupari_files::{Address, add_addresses, create_key_file, read_key_file, write_roster_file};
use kupari_types::ledger::{
    ApplicationTerms, LedgerView, Motion, OwnerAction, OwnerRequest, Transaction,
};
use kupari_types::{AccountId, Membership, NodeKeys};

use super::Devnet;
use super::create::{ADDRESS_BOOK_FILE, LEDGER_KEY_FILE, create_added_member};
use crate::Target;

/// Covers a handover that waits for another one, and for a demanded seal.
const CHANGE_TIMEOUT_BLOCKS: u32 = 120;

/// Beside the node key of a member that has replaced that.
const OWNER_KEY_FILE: &str = "owner.key";

impl Devnet {
    /// Admits the next member and starts its nodes. Returns a handle that has it, once it pays and endorses.
    pub async fn add_member(&self) -> anyhow::Result<Self> {
        ensure!(self.options().layout.is_none(), "a devnet over several hosts cannot add a member");
        let (root, index) = (self.directory(), self.member_count() as u16);
        let (_, membership) = self.fetch_membership().await?;
        let name = format!("member-{index}");
        ensure!(membership.registry.find_account(&name).is_none(), "{name} is admitted already");
        let (member, registration) =
            create_added_member(root, self.options(), index, self.ledger_url())?;
        let addresses = Vec::from_iter(registration.addresses.iter().map(Address::to_string));
        let terms = ApplicationTerms {
            member: registration.member,
            owner_key: None,
            addresses: addresses.clone(),
        };
        let motion = Motion::Admit(terms.compute_digest(&membership));
        let application = terms.sign(&membership, &read_key_file(&member.key_file)?);
        let issuer_keys = read_key_file(&root.join(LEDGER_KEY_FILE))?;
        let (issuer, timeout) =
            (Sender::Member(AccountId::ISSUER, &issuer_keys), self.get_change_timeout());
        let confirmation = Transaction::ConfirmApplication(Box::new(application));
        self.ledger().execute_transaction(issuer, &confirmation, timeout).await?;
        self.pass_motion(membership.committee.members(), motion).await?;
        self.wait_for_committee(|it| it.registry.find_account(&name).is_some()).await?;
        self.log_height(&format!("{name} is admitted")).await;

        write_roster_file(self.genesis_file(), &self.fetch_membership().await?.1)?;
        add_addresses(&root.join(ADDRESS_BOOK_FILE), &name, &addresses)?;
        self.update(|manifest| {
            manifest.members.push(member);
            manifest.light_accounts.iter_mut().for_each(|account| account.index += 1);
            for host in &mut manifest.light_hosts {
                host.indexes = host.indexes.start + 1..host.indexes.end + 1;
            }
            Ok(())
        })?;
        let devnet = self.reopen()?;
        let (nodes, account) = (devnet.list_member_nodes(index), devnet.get_account(index));
        devnet.restart(&nodes).await?;
        devnet.wait_until_ready(&nodes, timeout).await?;
        devnet.log_height(&format!("{name} can pay")).await;
        devnet.wait_for_committee(|it| it.committee.contains(account)).await?;
        devnet.wait_until_ready(&nodes, timeout).await?;
        devnet.log_height(&format!("{name} is in the committee")).await;
        Ok(devnet)
    }

    /// Iterates over the ports of the added members, each with the directory that has leased them.
    pub(super) fn iter_added_ports(&self) -> impl Iterator<Item = (PathBuf, &Range<u16>)> {
        let members = self.0.manifest.members.iter();
        members.filter_map(|it| Some((self.directory().join(&it.name), it.added_ports.as_ref()?)))
    }

    /// Has `member` leave, or has the other members vote it out. Returns once it is not in the committee.
    pub async fn remove_member(&self, member: u16, is_eviction: bool) -> anyhow::Result<()> {
        self.resolve_targets(&[Target::Member(member)])?;
        let (account, (view, membership)) =
            (self.get_account(member), self.fetch_membership().await?);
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

    /// Replaces the node key of `member`, and restarts its nodes. Returns once it can pay.
    pub async fn rotate_keys(&self, member: u16) -> anyhow::Result<()> {
        ensure!(
            self.options().layout.is_none(),
            "a devnet over several hosts cannot replace a key"
        );
        let nodes = self.resolve_targets(&[Target::Member(member)])?;
        let (account, (view, membership)) =
            (self.get_account(member), self.fetch_membership().await?);
        let (key_file, registry) = (self.get_key_file(member), &membership.registry);
        // An interrupted call leaves the files that the ledger may list already.
        let read_or_create =
            |path: &Path| if path.exists() { read_key_file(path) } else { create_key_file(path) };
        let next_file = key_file.with_extension("next.key");
        let (old_keys, keys) = (self.read_keys(member)?, read_or_create(&next_file)?);
        if registry.find_signing_key(account) != Some(&keys.get_public_key()) {
            let owner_key =
                read_or_create(&key_file.with_file_name(OWNER_KEY_FILE))?.get_public_key();
            let old_version = registry.iter_signing_keys(account).count() as u32 - 1;
            let secrets =
                registry.create_signer(account, old_version, Arc::new(old_keys)).list_secrets();
            let record = keys.create_member_record(String::new(), 0, 0);
            let action = OwnerAction::ChangeNodeKey {
                owner_key: Some(owner_key),
                node_keys: Some(NodeKeys::new(&record, &keys, secrets).into()),
            };
            self.execute_as_owner(&view, account, action).await?;
        }
        self.log_height(&format!("{} has a new key", self.get_name(member))).await;
        // A node with an empty disk then starts without the ledger.
        write_roster_file(self.genesis_file(), &self.fetch_membership().await?.1)?;
        std::fs::rename(&next_file, key_file)?;
        self.restart(&nodes).await?;
        self.wait_until_ready(&nodes, self.get_change_timeout()).await?;
        self.log_height(&format!("{} can pay", self.get_name(member))).await;
        Ok(())
    }

    async fn log_height(&self, event: &str) {
        if let Ok(height) = self.ledger().get_height(0).await {
            tracing::info!("at block {height}: {event}");
        }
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

    /// Executes the next request of `account` after `view`. On a devnet, the first node key is the owner key.
    async fn execute_as_owner(
        &self,
        view: &LedgerView,
        account: AccountId,
        action: OwnerAction,
    ) -> anyhow::Result<()> {
        let member =
            account.0 as u16 - u16::from(account > self.membership().config.ledger_payee());
        let keys = match view.governance.get_owner(account).key {
            Some(_) => read_key_file(&self.get_key_file(member).with_file_name(OWNER_KEY_FILE))?,
            None => self.read_keys(member)?,
        };
        let membership = self.membership();
        let signed = OwnerRequest::new(membership, view, account, action).sign(membership, &keys);
        let (transaction, timeout) = (Transaction::Owner(signed), self.get_change_timeout());
        let result =
            self.ledger().execute_transaction(Sender::Outsider, &transaction, timeout).await;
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
