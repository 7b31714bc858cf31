//! The peer messages about the payers' chains.

pub(crate) mod bundle;

use kupari_types::{AccountId, CertifiedHeader};

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Verification};
use crate::formats::limits::{
    Bound, LIFETIME_MS, LIST_ITEM_BYTES, MessageLimits, ROUND_LIFETIME_MS, WINDOW_HEADER_BYTES,
};
use crate::scheduler::Class::Control;
use crate::scheduler::Traffic;

define_tagged_enum! {
    /// A message about the payers' chains and the ledger's height.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum ChainMessage {
        /// Certifies a header on which the receiver may hold a lock. Answered with `Announce`.
        Certified(Box<CertifiedHeader>) = 6,
        /// Says that the sender's heads have at least these indexes.
        Announce(Vec<(AccountId, u64)>) = 7,
        /// Asks for a header that names a block, because the sender abstains on the receiver until then.
        NameBlock {
            /// The first block after the sender's rollback.
            height: u64,
        } = 25,
        /// Asks how far the ledger can be, because the sender has not reached it since it booted.
        HeightBoundQuery {
            /// Shows that the answer is younger than the query.
            nonce: u64,
        } = 33,
        /// Answers a `HeightBoundQuery`.
        HeightBound {
            /// The nonce of the query.
            nonce: u64,
            /// An upper bound on the ledger's height times the block interval.
            height_ms: u64,
        } = 34,
        /// Asks a payer whether its own chain has reached `index`. If so, it is answered with `Announce`.
        HeadQuery {
            /// The index of a batch whose remittances the sender has.
            index: u64,
        } = 90,
    }
}

impl MessageLimits for ChainMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::Certified(_) => ("certified", Control, LIFETIME_MS),
            Self::Announce(_) => ("announce", Control, LIFETIME_MS),
            Self::HeightBoundQuery { .. } => ("height_bound_query", Control, ROUND_LIFETIME_MS),
            Self::HeightBound { .. } => ("height_bound", Control, ROUND_LIFETIME_MS),
            Self::HeadQuery { .. } => ("head_query", Control, ROUND_LIFETIME_MS),
            Self::NameBlock { .. } => ("name_block", Control, ROUND_LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, member_count: usize) -> Bound {
        let list_bytes = LIST_ITEM_BYTES * member_count;
        let (variable_bytes, work) = match self {
            // One pairing each. Certified bundles that are ahead of the cut are kept up to 8 MiB.
            Self::Certified(_) => (WINDOW_HEADER_BYTES, Verification { base_cost_us: 0 }),
            // Each replaces the sender's previous one. The answer to a certified bundle names all its payers.
            Self::Announce(_) => (list_bytes + 14 * bundle::MAX_BUNDLE_BATCHES, Linear),
            // The answer has a fixed size, and counts once per sender and query.
            Self::HeightBoundQuery { .. } | Self::HeightBound { .. } => (0, Linear),
            // The answer names one head.
            Self::HeadQuery { .. } => (0, Linear),
            // Any number of them cause one header per block.
            Self::NameBlock { .. } => (0, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::encoding::get_encoded_size;

    use super::*;

    #[test]
    fn announcement_of_a_full_bundle_of_light_accounts_is_within_its_bound() {
        let payers = (0..bundle::MAX_BUNDLE_BATCHES).map(AccountId::from_light_index);
        let message = ChainMessage::Announce(payers.map(|payer| (payer, u64::MAX)).collect());
        assert!(get_encoded_size(&message) <= message.get_bound(4).max_bytes);
    }
}
