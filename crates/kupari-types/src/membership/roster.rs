//! Every change of the membership since genesis.

use std::io::{self, Read, Write};
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Committee, KeyChange, KeyVersion};
use crate::crypto::{Signature, Signer};
use crate::encoding::create_decode_error;
use crate::{AccountId, Digest, Domain, MemberRecord, MemberSet, NetworkConfig};

/// Numbers the periods between the starts and ends of handovers. Epoch 2c belongs to committee c,
/// and the *joint* epoch 2c + 1 to both c and c + 1.
pub type Epoch = u32;

/// Format version 8 has only this bit in its byte.
const JOINT_FLAG: u8 = 1;
/// `first_version_9_epoch` follows the byte.
const VERSION_9_FLAG: u8 = 2;
/// `first_bonded_epoch` follows that.
const EXPIRY_FLAG: u8 = 4;

/// What a verifier of certificates needs besides the genesis file. It only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    /// The new committee of each handover that has started.
    committees: Vec<Committee>,
    /// Whether the last of those handovers is under way.
    is_joint: bool,
    /// The members that are not in the genesis file, in the order of their ids.
    admitted: Vec<MemberRecord>,
    /// The freezes and replacements of node keys, in the order of their execution.
    key_changes: Vec<KeyChange>,
    /// The accounts whose bonds the ledger has returned.
    unbonded: MemberSet,
    /// In a network that was founded in an earlier format version, the first epoch that started in version 9.
    first_version_9_epoch: Option<Epoch>,
    /// The first epoch that has not expired. It is 0 until format version 9 is active.
    first_bonded_epoch: Epoch,
    /// The ledger's signature of the other fields, unless they are empty. A receipt carries the whole roster.
    signature: Option<Signature>,
}

impl BorshSerialize for Roster {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            committees,
            is_joint,
            admitted,
            key_changes,
            unbonded,
            first_version_9_epoch,
            first_bonded_epoch,
            signature,
        } = self;
        let first_bonded_epoch = Some(first_bonded_epoch).filter(|&&epoch| epoch > 0);
        let flags = (u8::from(*is_joint) * JOINT_FLAG)
            | (u8::from(first_version_9_epoch.is_some()) * VERSION_9_FLAG)
            | (u8::from(first_bonded_epoch.is_some()) * EXPIRY_FLAG);
        (committees, flags).serialize(writer)?;
        first_version_9_epoch.iter().try_for_each(|epoch| epoch.serialize(writer))?;
        first_bonded_epoch.iter().try_for_each(|epoch| epoch.serialize(writer))?;
        (admitted, key_changes, unbonded, signature).serialize(writer)
    }
}

impl BorshDeserialize for Roster {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (committees, flags) = <(_, u8)>::deserialize_reader(reader)?;
        if flags & !(JOINT_FLAG | VERSION_9_FLAG | EXPIRY_FLAG) != 0 {
            return Err(create_decode_error("a roster has invalid flags"));
        }
        let first_version_9_epoch =
            (flags & VERSION_9_FLAG != 0).then(|| Epoch::deserialize_reader(reader)).transpose()?;
        let first_bonded_epoch = (flags & EXPIRY_FLAG != 0)
            .then(|| NonZeroU32::deserialize_reader(reader))
            .transpose()?
            .map_or(0, NonZeroU32::get);
        let (admitted, key_changes, unbonded, signature) =
            BorshDeserialize::deserialize_reader(reader)?;
        let is_joint = flags & JOINT_FLAG != 0;
        Ok(Self {
            committees,
            is_joint,
            admitted,
            key_changes,
            unbonded,
            first_version_9_epoch,
            first_bonded_epoch,
            signature,
        })
    }
}

fn compute_first_live_epoch(latest_epoch: Epoch) -> Epoch {
    (latest_epoch & !1).saturating_sub(1)
}

impl Roster {
    /// Returns the latest epoch.
    pub fn epoch(&self) -> Epoch {
        (2 * self.committees.len() as Epoch).saturating_sub(self.is_joint.into())
    }

    /// Returns whether a handover is under way.
    pub fn is_joint(&self) -> bool {
        self.is_joint
    }

    /// Returns the first epoch that is not retired: the joint epoch of the latest finished handover.
    /// The accepted cut, a seal or a reserve covers every certificate of an earlier one.
    pub fn get_first_live_epoch(&self) -> Epoch {
        compute_first_live_epoch(self.epoch())
    }

    /// Starts the handover to `committee`.
    pub fn start_handover(&mut self, committee: Committee) {
        self.committees.push(committee);
        self.is_joint = true;
    }

    /// Ends the handover that is under way.
    pub fn finish_handover(&mut self) {
        self.is_joint = false;
    }

    /// Returns the members that are not in the genesis file, in the order of their ids.
    pub fn admitted(&self) -> &[MemberRecord] {
        &self.admitted
    }

    /// Gives `member` the next id.
    pub fn admit_member(&mut self, member: MemberRecord) {
        self.admitted.push(member);
    }

    /// Returns this roster with the longer list of `admitted` members, and without a signature.
    pub fn with_admitted(&self, admitted: &[MemberRecord]) -> Self {
        Self { admitted: admitted.to_vec(), signature: None, ..self.clone() }
    }

    /// Returns the freezes and replacements of node keys, in the order of their execution.
    pub fn key_changes(&self) -> &[KeyChange] {
        &self.key_changes
    }

    /// Appends `change`, which applies from the next epoch.
    pub fn change_key(&mut self, change: KeyChange) {
        self.key_changes.push(change);
    }

    /// Returns the version of the current key of `account`, unless that is frozen.
    pub fn find_key_version(&self, account: AccountId) -> Option<KeyVersion> {
        self.find_epoch_key_version(account, Epoch::MAX)
    }

    /// Returns the version of the key with which `account` endorses in `epoch`, if it has one.
    pub fn find_epoch_key_version(&self, account: AccountId, epoch: Epoch) -> Option<KeyVersion> {
        let changes = self.key_changes.iter();
        let change_count = changes.filter(|it| it.account == account && it.epoch <= epoch).count();
        change_count.is_multiple_of(2).then_some(change_count as KeyVersion / 2)
    }

    /// Returns whether a live epoch precedes a key change, so that it lists a frozen key or lacks a new one.
    pub fn has_pending_key_change(&self) -> bool {
        self.key_changes.last().is_some_and(|change| change.epoch > self.get_first_live_epoch())
    }

    /// Returns whether the ledger has returned the bond of `account`, whose key may then sign anything.
    pub fn is_unbonded(&self, account: AccountId) -> bool {
        self.unbonded.contains(account)
    }

    /// Notes that the ledger has returned the bond of `account`.
    pub fn mark_unbonded(&mut self, account: AccountId) {
        self.unbonded.insert(account);
    }

    /// Returns whether no bond answers for the key with which `account` endorsed in `epoch`: the account's bond
    /// has returned, or every epoch of that key has expired. The latter covers frozen keys and slashed members.
    pub fn is_key_unbonded(&self, account: AccountId, epoch: Epoch) -> bool {
        let expired_epochs = epoch.saturating_add(1)..=self.first_bonded_epoch;
        let is_expired_freeze = |change: &KeyChange| {
            change.account == account && expired_epochs.contains(&change.epoch)
        };
        // The founders, who are not in `committees`, are committee 0.
        let has_left = (self.first_bonded_epoch / 2).checked_sub(1).is_some_and(|expired_count| {
            self.committees.iter().skip(expired_count as usize).all(|it| !it.contains(account))
        });
        self.is_unbonded(account) || has_left || self.key_changes.iter().any(is_expired_freeze)
    }

    /// Returns the first epoch that has not expired, as far as the roster shows.
    pub fn first_bonded_epoch(&self) -> Epoch {
        self.first_bonded_epoch
    }

    /// Notes that the epochs before `epoch` have expired.
    pub fn set_first_bonded_epoch(&mut self, epoch: Epoch) {
        self.first_bonded_epoch = epoch;
    }

    /// Returns whether `epoch` was still live when format version 9 became active, so that the members have a
    /// closing window in which to timestamp its certificates.
    pub fn is_version_9_epoch(&self, config: &NetworkConfig, epoch: Epoch) -> bool {
        config.genesis().get_first_active_version() >= 9
            || self.first_version_9_epoch.is_some_and(|first_epoch| {
                compute_first_live_epoch(first_epoch.saturating_sub(1)) <= epoch
            })
    }

    /// Notes that the latest epoch has started while format version 9 was active.
    pub fn mark_version_9_epoch(&mut self, config: &NetworkConfig) {
        if !self.is_version_9_epoch(config, self.epoch()) {
            self.first_version_9_epoch = Some(self.epoch());
        }
    }

    /// Returns whether this roster equals `earlier` or has grown from it.
    pub fn extends(&self, earlier: &Self) -> bool {
        self.epoch() >= earlier.epoch()
            && self.committees.starts_with(&earlier.committees)
            && self.admitted.starts_with(&earlier.admitted)
            && self.key_changes.starts_with(&earlier.key_changes)
            && self.first_bonded_epoch >= earlier.first_bonded_epoch
            && earlier.unbonded.iter().all(|account| self.is_unbonded(account))
    }

    /// Returns whether this roster has grown from `earlier`, or adds the signature to it.
    pub fn is_later_than(&self, earlier: &Self) -> bool {
        self != earlier
            && self.extends(earlier)
            && !(self.signature.is_none() && earlier.extends(self))
    }

    /// Signs the roster with the ledger's key.
    pub fn sign(&mut self, config: &NetworkConfig, ledger_signer: &dyn Signer) {
        self.signature = Some(ledger_signer.sign(&self.compute_digest(config)));
    }

    /// Returns whether the roster is empty or has a signature, unlike the result of [`Self::with_admitted`].
    pub fn is_from_ledger(&self) -> bool {
        self.signature.is_some() || *self == Self::default()
    }

    /// Returns whether the ledger has signed the roster.
    pub fn verify(&self, config: &NetworkConfig) -> bool {
        let (key, digest) = (config.genesis().ledger_key, self.compute_digest(config));
        self.signature.is_some_and(|signature| key.verify(&digest, &signature))
    }

    fn compute_digest(&self, config: &NetworkConfig) -> Digest {
        let unsigned = Self { signature: None, ..self.clone() };
        Digest::compute(Domain::LedgerRoster, &(config.network_id(), unsigned))
    }

    pub(super) fn committees(&self) -> &[Committee] {
        &self.committees
    }
}
