//! The messages of two-node members' registers, and of the measurement of a node's uplink.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_replication::WitnessRequest;
use kupari_types::ledger::ReplicaId;
pub use kupari_types::ledger::SignedRequest;
use kupari_types::{AccountId, KeyVersion, SignedHeader};

/// A message between any two connected nodes of different members, whether or not they lead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FailoverMessage {
    /// Asks the recipient, as a witness, to add this to the sender's register.
    Request(SignedRequest),
    /// The sender has durably added `request` to the recipient's register.
    Reply {
        /// The request.
        request: WitnessRequest,
        /// The committee for which the sender replies.
        committee_version: u32,
        /// Whether the reply counts without the ledger: a majority of the sender's nodes have the request, and
        /// none of those has seen that committee start to change.
        is_complete: bool,
        /// The register on those nodes.
        register: Register,
        /// The recipient's highest header in the sender's log, which outlasts a loss of `register`.
        latest_header: Option<Box<SignedHeader>>,
    },
    /// Asks for a [`FailoverMessage::Pong`] with the number of the sending node.
    Ping(ReplicaId),
    /// Shows the named node that messages flow both ways.
    Pong(ReplicaId),
}

/// What the nodes of a witness send each other. `boot_id` identifies the process that asks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum WitnessMessage {
    /// Asks for all of the recipient's registers, once it has stopped the committees below `next_version`.
    Fetch { nonce: u64, next_version: u32 },
    /// The answer to that. If `is_merged`, it has every request that the sender's node has confirmed.
    /// If `has_partner_table`, it also has those that its partner in an exclusion has confirmed.
    /// The sender gives no complete reply for a committee below `next_version`.
    Registers {
        nonce: u64,
        next_version: u32,
        registers: Vec<(AccountId, VersionedRegister)>,
        is_merged: bool,
        has_partner_table: bool,
    },
    /// Asks the recipient to merge the `register` of `member`, which includes `request`.
    Store { boot_id: u64, member: AccountId, request: WitnessRequest, register: VersionedRegister },
    /// The result of that, once it is durable.
    Stored {
        boot_id: u64,
        next_version: u32,
        member: AccountId,
        request: WitnessRequest,
        register: VersionedRegister,
    },
}

/// A register with the version of the node key that has signed its requests.
pub type VersionedRegister = (KeyVersion, Register);

/// What a witness keeps of one member's requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Register {
    /// The request with the highest ballot.
    promise: Option<SignedRequest>,
    /// The request with the highest record.
    record: Option<SignedRequest>,
}

impl Register {
    /// Adds `signed` if it has a higher ballot or record. Returns whether it has.
    pub fn add_request(&mut self, signed: SignedRequest) -> bool {
        let ballot = signed.request.get_ballot();
        let is_new_promise = self.promise.is_none_or(|kept| kept.request.get_ballot() < ballot);
        let is_new_record = self.record.and_then(|kept| kept.get_record()) < signed.get_record();
        self.promise = if is_new_promise { Some(signed) } else { self.promise };
        self.record = if is_new_record { Some(signed) } else { self.record };
        is_new_promise || is_new_record
    }

    /// Iterates over the requests that it keeps.
    pub fn iter_requests(self) -> impl Iterator<Item = SignedRequest> {
        self.promise.into_iter().chain(self.record)
    }
}
