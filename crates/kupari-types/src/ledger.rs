//! What members send to the ledger and read from it.

pub mod api;
mod application;
mod credential;
mod fraud_proof;
mod governance;
mod light;
mod light_view;
mod lineage;
mod member_view;
mod owner;
mod settled_head;
mod settlement;
mod signed;
mod timestamp;
mod update;
mod upgrade;
pub mod v1;
pub mod v7;
mod view;
mod writer_record;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::application::{
    AddressRecord, Application, ApplicationError, ApplicationTerms, check_addresses,
};
pub use self::credential::Credential;
pub use self::fraud_proof::{FraudProof, FraudProofError};
pub use self::governance::{
    DEMAND_BLOCK_COUNT, Demand, EvidenceExpiry, Governance, MAX_APPLICATION_COUNT,
    MAX_DEMAND_COUNT, Owner, READY_BLOCK_COUNT, Tally,
};
pub use self::light::{
    LIGHT_WINDOW, LightAccount, LightAccounts, LightApplication, LightChanges, LightRecord,
    MAX_LIGHT_ROW_COUNT, MAX_OPENINGS_PER_TRANSACTION, MAX_PAYEE_LIMIT, MAX_PAYEE_LIMIT_SUM,
    OpeningError, PAYEES_PER_MIN_BOND, get_min_light_bond,
};
pub use self::light_view::{LightList, LightQuery, LightView, MAX_LOOKUP_COUNT};
pub use self::lineage::{BlockId, Lineage};
pub use self::member_view::SignedMemberView;
pub use self::owner::{
    MAX_MOTION_COUNT, Motion, OwnerAction, OwnerRequest, OwnerStatus, SignedOwnerRequest,
};
pub use self::settled_head::{SettledHead, SettledHeadQuery};
pub use self::settlement::{
    DAY_MS, MAX_DAILY_LIMIT, MAX_PAIRED_SETTLEMENT_LIMIT, MAX_SETTLEMENT_LIMIT, SettledAccount,
    SettledPair, Settlement, SettlementBlock, SettlementList,
};
pub use self::signed::{
    Block, HeightAnswer, LedgerSigned, LedgerStatement, SignedTransaction, StatusAnswer, TimeAnswer,
};
pub use self::timestamp::{LedgerTimestamp, TimestampProof, TimestampQuery};
pub use self::update::{
    AcceptedHeads, HeadCollector, LedgerUpdate, ObservedView, SealedRows, SignedCut, SignedView,
    UpdateAnswer, UpdateQuery,
};
pub use self::upgrade::{
    ACTIVATION_BLOCK_COUNT, Activation, FORMAT_VERSION_HEADER, FORMAT_VERSIONS, FormatVersion,
    INITIAL_FORMAT_VERSION, NEWEST_FORMAT_VERSION, OutdatedProgram, Upgrade, check_active_version,
};
pub use self::view::{BlockStamp, LedgerView, ViewChanges};
pub use self::writer_record::{ClaimKind, SignedRequest, WitnessRequest, WriterRecord};
use crate::crypto::Endorsement;
use crate::{
    AccountId, Batch, CutEntry, Digest, Epoch, Generation, Header, KeyProof, MemberRecord,
    MemberSet, SignedHeader,
};

/// The format version from which each new node key signs for its account.
const KEY_PROOF_VERSION: FormatVersion = 9;

/// The index of a node among its member's nodes: 0, 1 or 2.
pub type ReplicaId = u8;

/// The state of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountStatus {
    /// The member may pay.
    Active,
    /// The last seal is under way.
    Closing,
    /// The last seal has ended, and funds beyond the reserve are released.
    Closed,
}

/// What the ledger holds for one member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountView {
    /// The state of the account.
    pub status: AccountStatus,
    /// Whether the bond was slashed. Slashing starts the closing of an active account.
    pub is_slashed: bool,
    /// The member's funds outside the network. Credits, withdrawals and releases add to it, and
    /// deposits take from it.
    pub wallet: u128,
    /// The sum of all deposits. It only grows.
    pub deposited: u128,
    /// The sum of all funds released by closing, without withdrawals. It only grows.
    pub released: u128,
    /// The sum of all funds that withdrawals and releases have moved to the wallet.
    pub withdrawn: u128,
    /// The balance in the matured cut, without the bond.
    pub settled: u128,
    /// The member's outflow in the matured cut.
    pub settled_outflow: u128,
    /// The bond.
    pub bond: u64,
    /// The sum of the rewards for fraud proofs. They are locked, like the bond.
    pub rewarded: u128,
    /// The index of the member's head in the accepted cut.
    pub accepted_index: u64,
    /// The member's outflow in the accepted cut.
    pub accepted_outflow: u128,
    /// The member's payments below this sequence number are in the matured cut.
    pub settled_next_sequence: u64,
    /// The block from which funds are released, unless the account is active. Until the seal ends,
    /// it is the end of the closing window.
    pub closing_height: Option<u64>,
    /// The number of seals that have started. Members endorse only headers of this generation.
    pub generation: Generation,
    /// The seal that is under way.
    pub seal: Option<SealView>,
    /// What the ledger holds back from release, because a seal has found a fork.
    pub reservation: Option<Reservation>,
    /// The latest record for which a two-node member needed the ledger. Its witnesses may hold a higher one.
    pub writer_record: WriterRecord,
}

/// What the ledger has collected for a seal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealView {
    /// The block that started the seal, or that gave a demanded seal its deadline.
    pub start_height: u64,
    /// The members that have reported.
    pub reporters: MemberSet,
    /// The digests of the headers above the accepted head that the seal would execute.
    pub candidates: Vec<Digest>,
    /// The largest outflow that the accepted cut funds.
    pub outflow_limit: u128,
}

/// Bounds the branches of a fork, one of which may have a certificate that the ledger has not seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    /// The largest index.
    pub index: u64,
    /// The largest outflow.
    pub outflow: u128,
}

impl Reservation {
    /// Returns whether `header` is within the bounds.
    pub fn covers(&self, header: &Header) -> bool {
        header.index <= self.index && header.outflow <= self.outflow
    }

    /// Raises the bounds to cover `header`.
    pub fn extend(&mut self, header: &Header) {
        (self.index, self.outflow) =
            (self.index.max(header.index), self.outflow.max(header.outflow));
    }
}

/// The kind of a [`WalletTransfer`]. Each kind has its own ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum TransferKind {
    /// See [`Transaction::Deposit`].
    Deposit,
    /// See [`Transaction::Credit`].
    Credit,
    /// See [`Transaction::Redeem`].
    Redemption,
}

/// A deposit, credit or redemption that the ledger has executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WalletTransfer {
    /// The block that executed it, or 0 if that was under format version 1.
    pub height: u64,
    /// The owner of the wallet.
    pub member: AccountId,
    /// The kind.
    pub kind: TransferKind,
    /// The id in the transaction.
    pub id: Digest,
    /// Minor units.
    pub amount: u64,
}

/// A closed account without funds.
impl Default for AccountView {
    fn default() -> Self {
        Self { status: AccountStatus::Closed, ..Self::new(0, 0, 0) }
    }
}

impl AccountView {
    /// Returns the new account of `record`, or without one the registry's closed placeholder.
    pub(crate) fn from_record(record: Option<&MemberRecord>, opening_wallet: u128) -> Self {
        let open = |it: &MemberRecord| Self::new(it.deposit_minor, it.bond_minor, opening_wallet);
        record.map_or_else(Self::default, open)
    }

    /// Returns an account that has just been opened with these funds.
    pub fn new(deposit: u64, bond: u64, wallet: u128) -> Self {
        let deposit = deposit.into();
        Self {
            status: AccountStatus::Active,
            is_slashed: false,
            wallet,
            deposited: deposit,
            released: 0,
            withdrawn: 0,
            settled: deposit,
            settled_outflow: 0,
            bond,
            rewarded: 0,
            accepted_index: 0,
            accepted_outflow: 0,
            settled_next_sequence: 1,
            closing_height: None,
            generation: 0,
            seal: None,
            reservation: None,
            writer_record: WriterRecord::default(),
        }
    }

    /// Returns whether a seal would execute `header`, or has reserved the funds for it.
    pub fn has_candidate(&self, header: &Header) -> bool {
        self.reservation.is_some_and(|reservation| reservation.covers(header))
            || self
                .seal
                .as_ref()
                .is_some_and(|seal| seal.candidates.contains(&header.compute_digest()))
    }

    /// Returns the total of the member's withdrawals in the matured cut.
    pub fn get_settled_withdrawals(&self) -> u128 {
        self.withdrawn - self.released
    }

    /// Returns the largest solvent outflow for a member that has received `inflow`.
    pub fn compute_outflow_limit(&self, inflow: u128) -> u128 {
        (self.deposited + inflow).saturating_sub(self.released)
    }
}

/// A part of a checkpoint. The ledger merges all parts together, because cyclic payments can leave each insolvent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointPart {
    /// Tells the sender's checkpoints apart.
    pub upload_id: Digest,
    /// The number of earlier parts.
    pub index: u16,
    /// The number of all parts.
    pub count: u16,
    /// The heads and totals, in payer order.
    pub entries: Vec<CutEntry>,
}

/// The most claims in a [`ClaimReport`]: a window, and a header that contests its first one.
pub const MAX_CLAIM_COUNT: usize = crate::MAX_LOCKED_HEADERS + 1;

/// One seal's part of a [`Transaction::ReportClaims`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimReport {
    /// The owner of the chain.
    pub payer: AccountId,
    /// The sender endorses no header below this generation any more, and the ledger has its head.
    pub generation: Generation,
    /// The digests of the sender's locks that the seal lacks. Only the seal of a frozen key takes any.
    pub claims: Vec<Digest>,
}

/// The fields of a [`Transaction::SubmitLocks`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the transaction documents the fields")]
pub struct LightLocks {
    pub payer: AccountId,
    pub head: Option<CutEntry>,
    pub batches: Vec<Arc<Batch>>,
}

/// A request to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transaction {
    /// Merges the part of a solvent cut that is ahead of the ledger.
    SubmitCheckpoint {
        /// The heads and totals, in payer order.
        entries: Vec<CutEntry>,
        /// Must be empty. Only blocks of format version 1 have locks here.
        locks: Vec<SignedHeader>,
    },
    /// Slashes a Byzantine member.
    SubmitFraudProof(FraudProof),
    /// Moves funds from the sender's wallet to its deposit.
    Deposit {
        /// Makes a repeat harmless.
        id: Digest,
        /// Minor units.
        amount: u64,
    },
    /// Starts closing the sender's account, unless that has a separate owner key.
    CloseAccount,
    /// Has no effect. Only release 0.1.0 sent it.
    Reconfigure {
        /// The new value.
        node_set: v1::NodeSet,
    },
    /// Adds to a wallet. Its sender is [`AccountId::ISSUER`].
    Credit {
        /// Makes a repeat harmless.
        id: Digest,
        /// The owner of the wallet.
        member: AccountId,
        /// Minor units.
        amount: u64,
    },
    /// Replaces the sender's [`AccountView::writer_record`], if that is `expected` and the
    /// committee has never changed.
    SwapWriterRecord {
        /// The record that the sender read.
        expected: WriterRecord,
        /// A higher record.
        record: WriterRecord,
    },
    /// Starts sealing the sender's chain, after which the sender pays again.
    RequestSeal {
        /// The generation to seal. Makes a repeat harmless.
        generation: Generation,
    },
    /// Gives a seal that is under way what a member holds of that chain.
    SubmitLocks {
        /// The owner of the chain.
        payer: AccountId,
        /// Its head, if that is ahead of the accepted cut and needs no other payer's.
        head: Option<CutEntry>,
        /// The chain of locked batches above the member's head.
        batches: Vec<Arc<Batch>>,
    },
    /// States, for each payer in order, that the sender endorses no header below this generation
    /// any more, and that the ledger has its head and its locks.
    ReportSeals(Vec<(AccountId, Generation)>),
    /// A `Deposit` or `Credit` whose id has several spellings. Earlier releases did not normalize ids.
    AliasedTransfer {
        /// The `member` of a credit, or `None` for a deposit.
        credited_member: Option<AccountId>,
        /// Any of these makes the transaction a repeat. A new transfer is stored under the first.
        ids: [Digest; 3],
        /// Minor units.
        amount: u64,
    },
    /// Executes an owner's request. Its own signature authorizes it, so it needs no sender.
    Owner(SignedOwnerRequest),
    /// States that the sender could endorse and report, so that a handover that waits may start.
    Ready,
    /// States that the sender signs no epoch below the joint `epoch` any more, and that the accepted cut
    /// or a seal covers whatever it has signed in those.
    ReportHandover {
        /// The joint epoch.
        epoch: Epoch,
        /// What the sender holds as a witness, by pair, if the committee changes.
        requests: Vec<(AccountId, SignedRequest)>,
    },
    /// Asks for a seal of each payer whose accepted head does not reach its header in time.
    DemandSeals(Vec<SignedHeader>),
    /// A `SwapWriterRecord` after the committee has changed.
    SwapWitnessedRecord {
        /// The [`Membership::get_committee_version`](crate::Membership::get_committee_version) of
        /// the witnesses that have replied. It must be the present one.
        committee_version: u32,
        /// The record that the sender read.
        expected: WriterRecord,
        /// A higher record.
        record: WriterRecord,
    },
    /// States that the issuer, which is its sender, holds the application's deposit and bond.
    ConfirmApplication(Box<Application>),
    /// Publishes the sender's peer addresses.
    SetAddresses(AddressRecord),
    /// States the latest format version that all of the sender's nodes support. It may fall.
    SupportVersion(FormatVersion),
    /// Executes an [`OwnerAction::Redeem`]. Its sender is [`AccountId::ISSUER`], which then pays the owner.
    Redeem(SignedOwnerRequest),
    /// Opens all of these light accounts or none. Its sender is the issuer, which holds their deposits and bonds.
    OpenLightAccounts(Vec<LightApplication>),
    /// The `SubmitLocks` of several light accounts, in payer order. Each has its own outcome.
    SubmitLightLocks(Vec<LightLocks>),
    /// A part of a checkpoint that exceeds one transaction.
    UploadCheckpoint(CheckpointPart),
    /// Asks for a handover that keeps the committee, and so ends the sender's abstention on absent payers.
    RequestHandover,
    /// An `Owner` request that replaces a node key. From format version 9 on, only this form does.
    ReplaceNodeKey(SignedOwnerRequest, KeyProof),
    /// A `ConfirmApplication` with its [`Application::endorsement`]. From format version 9 on, only this form counts.
    ConfirmEndorsedApplication(Box<Application>, Endorsement),
    /// A `ReportSeals` that names the locks which the ledger lacks. It needs format version 9.
    ReportClaims(Vec<ClaimReport>),
}

impl Transaction {
    /// Returns the form of the request `signed` in `active_version`. A request with new node keys has a `key_proof`.
    pub fn create_owner_request(
        signed: SignedOwnerRequest,
        key_proof: Option<KeyProof>,
        active_version: FormatVersion,
    ) -> Self {
        match key_proof.filter(|_| active_version >= KEY_PROOF_VERSION) {
            Some(key_proof) => Self::ReplaceNodeKey(signed, key_proof),
            None => Self::Owner(signed),
        }
    }

    /// Returns the form of the confirmation of `application` in `active_version`.
    pub fn create_confirmation(
        mut application: Application,
        active_version: FormatVersion,
    ) -> Self {
        match application.endorsement.take().filter(|_| active_version >= KEY_PROOF_VERSION) {
            Some(endorsement) => Self::ConfirmEndorsedApplication(application.into(), endorsement),
            None => Self::ConfirmApplication(application.into()),
        }
    }

    /// Returns whether a block of `active_version` may have a transaction of this form.
    pub fn is_allowed_in(&self, active_version: FormatVersion) -> bool {
        let needs_key_proofs = active_version >= KEY_PROOF_VERSION;
        match self {
            Self::ReplaceNodeKey(..) | Self::ConfirmEndorsedApplication(..) => needs_key_proofs,
            Self::ConfirmApplication(_) => !needs_key_proofs,
            Self::ReportClaims(_) => active_version >= 9,
            Self::Owner(signed) => !needs_key_proofs || signed.request.find_node_keys().is_none(),
            _ => true,
        }
    }

    /// Returns the swap of `expected` for `record`, which rests on the witnesses of `committee_version`.
    pub fn create_swap(
        committee_version: u32,
        expected: WriterRecord,
        record: WriterRecord,
    ) -> Self {
        match committee_version {
            0 => Self::SwapWriterRecord { expected, record },
            _ => Self::SwapWitnessedRecord { committee_version, expected, record },
        }
    }
}
