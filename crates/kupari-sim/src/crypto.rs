//! A cheap signature scheme with the algebra of the real one.
//!
//! A signature is a hash of the signer and the message, and endorsements add up, so aggregation,
//! bisection and cancelling shares behave as they do with BLS. Anyone could compute such a
//! signature. By convention only a [`RecordingSigner`] does, so the checker sees every one.

use std::cell::Cell;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, LazyLock, Mutex};

use kupari_types::crypto::{
    Endorsement, EndorsementKey, PublicKey, SecretKeys, Signature, Signer, Verifier,
};
use kupari_types::{AccountId, Digest, MemberRecord, MemberSet};

/// One use of a member's key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum KeyUse {
    Sign(Digest),
    Endorse(Digest),
}

/// The operations that would be costly with real keys.
#[derive(Clone, Copy, Default)]
pub(crate) struct OperationCounts {
    pub pairing_count: u64,
    pub share_count: u64,
    pub addition_count: u64,
    pub signature_count: u64,
}

thread_local! {
    static OPERATION_COUNTS: Cell<OperationCounts> = Cell::default();
}

/// Returns the operations of this thread since the previous call.
pub(crate) fn take_operation_counts() -> OperationCounts {
    OPERATION_COUNTS.take()
}

fn count_operations(update: impl FnOnce(&mut OperationCounts)) {
    let mut counts = OPERATION_COUNTS.get();
    update(&mut counts);
    OPERATION_COUNTS.set(counts);
}

/// Signs for one member, and records each message.
pub(crate) struct RecordingSigner {
    member: AccountId,
    key_uses: Mutex<Vec<KeyUse>>,
}

/// Checks the signatures of [`RecordingSigner`]s.
pub(crate) struct SimulatedVerifier {
    pub member_count: usize,
}

fn compute_tag(member: AccountId, message: &Digest) -> u64 {
    let mut hasher = DefaultHasher::new();
    (member, message).hash(&mut hasher);
    hasher.finish()
}

fn encode_tag<const N: usize>(tag: u64) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&tag.to_le_bytes());
    bytes
}

/// Returns `None` for the equivalent of bytes that are not a curve point.
fn decode_tag(endorsement: &Endorsement) -> Option<u64> {
    let tag = u64::from_le_bytes(*endorsement.0.first_chunk()?);
    (encode_tag(tag) == endorsement.0).then_some(tag)
}

/// Returns a well-formed but invalid share. Two shares with opposite `offset`s have a valid sum.
pub(crate) fn shift_endorsement(endorsement: &Endorsement, offset: i64) -> Endorsement {
    Endorsement(encode_tag(decode_tag(endorsement).unwrap_or(0).wrapping_add_signed(offset)))
}

/// Returns the ledger's keys, which are real: it signs only once per seal.
pub(crate) fn get_ledger_keys() -> Arc<SecretKeys> {
    static KEYS: LazyLock<Arc<SecretKeys>> =
        LazyLock::new(|| Arc::new(SecretKeys::from_seed(&[0; 32])));
    KEYS.clone()
}

/// Returns a genesis record whose keys are distinct placeholders.
pub(crate) fn create_member_record(member: AccountId, deposit: u64, bond: u64) -> MemberRecord {
    MemberRecord {
        name: format!("member-{member}"),
        signing_key: PublicKey(encode_tag(member.0.into())),
        endorsement_key: EndorsementKey(encode_tag(member.0.into())),
        proof_of_possession: Endorsement(encode_tag(0)),
        deposit_minor: deposit,
        bond_minor: bond,
    }
}

impl RecordingSigner {
    pub fn new(member: AccountId) -> Arc<Self> {
        Arc::new(Self { member, key_uses: Mutex::default() })
    }

    /// Returns the uses of the key since the last call.
    pub fn take_key_uses(&self) -> Vec<KeyUse> {
        std::mem::take(&mut self.key_uses.lock().expect("no holder panics"))
    }

    fn record(&self, key_use: KeyUse) {
        self.key_uses.lock().expect("no holder panics").push(key_use);
    }
}

impl Signer for RecordingSigner {
    fn derive_secret(&self) -> Digest {
        Digest(encode_tag(self.member.0.into()))
    }

    fn sign(&self, message: &Digest) -> Signature {
        self.record(KeyUse::Sign(*message));
        Signature(encode_tag(compute_tag(self.member, message)))
    }

    fn endorse(&self, message: &Digest) -> Endorsement {
        self.record(KeyUse::Endorse(*message));
        count_operations(|counts| counts.share_count += 1);
        Endorsement(encode_tag(compute_tag(self.member, message)))
    }
}

impl Verifier for SimulatedVerifier {
    fn with_accounts(&self, records: &[Option<MemberRecord>]) -> Box<dyn Verifier> {
        Box::new(Self { member_count: self.member_count + records.len() })
    }

    fn verify_keys(&self, _: &MemberRecord) -> Result<(), kupari_types::GenesisError> {
        Ok(())
    }

    fn verify_signatures(&self, items: &[(AccountId, Digest, Signature)]) -> bool {
        count_operations(|counts| counts.signature_count += items.len() as u64);
        items.iter().all(|(signer, message, signature)| {
            signer.index() < self.member_count
                && signature.0 == encode_tag(compute_tag(*signer, message))
        })
    }

    fn verify_aggregate(
        &self,
        signers: &MemberSet,
        message: &Digest,
        aggregate: &Endorsement,
    ) -> bool {
        count_operations(|counts| counts.pairing_count += 1);
        let expected = signers.iter().try_fold(0u64, |sum, signer| {
            let is_member = signer.index() < self.member_count;
            is_member.then(|| sum.wrapping_add(compute_tag(signer, message)))
        });
        !signers.is_empty() && expected.is_some() && expected == decode_tag(aggregate)
    }

    fn aggregate_endorsements(&self, endorsements: &[Endorsement]) -> Option<Endorsement> {
        count_operations(|counts| counts.addition_count += endorsements.len() as u64);
        let (first, rest) = endorsements.split_first()?;
        let add_share = |sum: u64, share| Some(sum.wrapping_add(decode_tag(share)?));
        rest.iter().try_fold(decode_tag(first)?, add_share).map(|sum| Endorsement(encode_tag(sum)))
    }
}
