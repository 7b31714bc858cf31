//! Applications to join, their admission, and the members' peer addresses.

use kupari_types::ledger::{
    AddressRecord, Application, ApplicationError, ApplicationTerms, MAX_APPLICATION_COUNT,
};
use kupari_types::{AccountId, Digest, GenesisError, MemberRecord};

use crate::account::Account;
use crate::contract::compute_closing_height;
use crate::{Contract, ExecutionError};

impl Contract {
    /// Opens `application` to votes for one closing window. The issuer has confirmed that it holds the
    /// deposit and the bond. Returns whether the application is new.
    pub(crate) fn add_application(
        &mut self,
        application: &Application,
    ) -> Result<bool, ExecutionError> {
        let (terms, governance) = (&application.terms, &self.state.governance);
        let digest = terms.compute_digest(&self.membership);
        let account = self.membership.registry.find_account(&terms.member.name);
        if governance.applications.contains_key(&digest)
            || governance.roster.admitted().contains(&terms.member)
                && account.is_some_and(|account| self.state.accounts[account].is_active())
        {
            return Ok(false);
        }
        if governance.is_dissolved || governance.applications.len() >= MAX_APPLICATION_COUNT {
            return Err(ExecutionError::ApplicationsClosed);
        }
        application.verify(&self.membership)?;
        if let Some(other) = self.find_similar_application(&terms.member) {
            return Err(ExecutionError::DuplicateApplication(other));
        }
        let expiry_height = compute_closing_height(&self.membership, self.state.height);
        self.state.governance.applications.insert(digest, (terms.clone(), expiry_height));
        Ok(true)
    }

    /// Returns an open application that has the name or a key of `member`.
    pub(crate) fn find_similar_application(&self, member: &MemberRecord) -> Option<Digest> {
        let mut applications = self.state.governance.applications.iter();
        let similar =
            applications.find(|(_, (ApplicationTerms { member: other, owner_key, .. }, _))| {
                other.name.eq_ignore_ascii_case(&member.name)
                    || other.signing_key == member.signing_key
                    || other.endorsement_key == member.endorsement_key
                    || *owner_key == Some(member.signing_key)
            });
        similar.map(|(&digest, _)| digest)
    }

    /// Checks that a quorum's votes for the application with `digest` would open its account.
    pub(crate) fn validate_admission(&self, digest: Digest) -> Result<(), ExecutionError> {
        let governance = &self.state.governance;
        let (terms, _) = governance
            .applications
            .get(&digest)
            .ok_or(ExecutionError::UnknownApplication(digest))?;
        if governance.is_dissolved {
            return Err(ExecutionError::ApplicationsClosed);
        }
        let result = match self.has_opened_name(&terms.member.name) {
            true => Err(GenesisError::Duplicate { member: terms.member.name.clone() }),
            false => self.membership.validate_new_member(&terms.member),
        };
        Ok(result.map_err(ApplicationError::from)?)
    }

    /// Opens the account of the application with `digest`. It joins the next committee once it is ready.
    pub(crate) fn admit_member(&mut self, digest: &Digest) {
        // An earlier motion of the same vote may have taken the name or a key.
        let is_valid = self.validate_admission(*digest).is_ok();
        let application = self.state.governance.applications.remove(digest);
        let Some((terms, _)) = application.filter(|_| is_valid) else { return };
        let ApplicationTerms { member, owner_key, addresses } = terms;
        self.update_roster(|roster| roster.admit_member(member));
        let (membership, state) = (&self.membership, &mut self.state);
        let new_accounts = membership.registry.accounts().skip(state.accounts.members().len());
        let new_views =
            Vec::from_iter(new_accounts.map(|it| membership.create_opening_account(it)));
        state.accounts.members_mut().extend(new_views.iter().map(Account::from_view));
        state.accepted.add_accounts(state.accounts.members().len(), membership.config.network_id());
        let (account, governance) =
            (AccountId(state.accounts.members().len() as u32 - 1), &mut state.governance);
        governance.arrivals.insert(account);
        governance.admission_heights.insert(account, state.height);
        governance.earlier_settlement_counts.insert(account, state.settlements.count);
        governance.addresses.insert(account, AddressRecord { serial: 0, addresses });
        governance.owners.entry(account).or_default().key = owner_key;
    }

    /// Keeps the `record` of `sender`, if it has the next serial number.
    pub(crate) fn set_addresses(
        &mut self,
        sender: AccountId,
        record: &AddressRecord,
    ) -> Result<bool, ExecutionError> {
        let may_set_flag = self.state.governance.upgrade.is_version_9_active();
        let addresses = &mut self.state.governance.addresses;
        let stored = addresses.get(&sender);
        let expected = stored.map_or(1, |stored| stored.serial + 1);
        if stored == Some(record) {
            return Ok(false);
        }
        let is_reduction =
            may_set_flag && record.serial == expected | AddressRecord::REDUCTION_FLAG;
        if record.serial != expected && !is_reduction {
            return Err(ExecutionError::WrongSerial { found: record.serial, expected });
        }
        addresses.insert(sender, record.clone());
        Ok(true)
    }
}
