//! The peer messages that a node handles whether or not it leads.

use std::sync::Arc;

use kupari_types::ledger::SignedMemberView;
use kupari_types::{Epoch, MAX_KEY_HISTORY_BYTES, Roster};

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced};
use crate::formats::limits::{Bound, LIFETIME_MS, MessageLimits};
use crate::message::FailoverMessage;
use crate::scheduler::Class::Control;
use crate::scheduler::Traffic;

/// Holds the keys of the most accounts, thousands of committees, and every key change that half of them may make.
const MAX_ROSTER_BYTES: usize = (1 << 20) + MAX_KEY_HISTORY_BYTES / 2;

define_tagged_enum! {
    /// A message about failover or the accounts, which needs no leader.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum NodeMessage {
        /// Goes to every connected node of the recipient, whether or not it leads.
        Failover(Box<FailoverMessage>) = 27,
        /// The ledger's signed roster, which has the accounts that are not in the genesis file.
        Roster(Arc<Roster>) = 79,
        /// Asks for a `View` that is later than this, because the sender needs witnesses and gets no block.
        ViewQuery {
            /// The epoch of the sender's witnesses.
            epoch: Epoch,
            /// The number of key changes in its roster.
            key_change_count: u32,
        } = 77,
        /// Answers a `ViewQuery`, at every connected node of the recipient.
        View(Arc<SignedMemberView>) = 78,
    }
}

impl MessageLimits for NodeMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::Failover(_) => ("failover", Control, LIFETIME_MS),
            Self::Roster(_) => ("roster", Control, LIFETIME_MS),
            Self::ViewQuery { .. } => ("view_query", Control, LIFETIME_MS),
            Self::View(_) => ("view", Control, LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, _member_count: usize) -> Bound {
        let (variable_bytes, work) = match self {
            // Has a fixed size, and is handled by the node. Ten requests per second are verified for each
            // sender, and replace its one register. A reply counts once per round.
            Self::Failover(_) => (0, Paced),
            // Dropped unless it has a new account. It is then hashed, and one signature is checked.
            Self::Roster(_) => (MAX_ROSTER_BYTES, Linear),
            // Each sender gets one answer in five seconds.
            Self::ViewQuery { .. } => (0, Paced),
            // One signature is checked for each query of the recipient.
            Self::View(_) => (MAX_ROSTER_BYTES + (1 << 20), Linear),
        };
        Bound::new(variable_bytes, work)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::encoding::get_encoded_size;
    use kupari_types::testing::TestNetwork;
    use kupari_types::{
        AccountId, Digest, KeyChange, MAX_KEY_VERSION, MAX_MEMBER_COUNT, MAX_WRAPPED_SECRET_COUNT,
        NodeKeys,
    };

    use super::*;
    use crate::formats::limits::MAX_PEER_MESSAGE_BYTES;

    #[test]
    fn roster_with_every_key_change_of_a_third_of_the_members_fits_its_message() {
        let (network, mut roster) = (TestNetwork::new(4, 0), Roster::default());
        let record = network.membership.registry.find_record(AccountId(0)).unwrap();
        let secrets = vec![Digest::default(); MAX_WRAPPED_SECRET_COUNT];
        let keys = NodeKeys::new(record, network.keys[0].as_ref(), secrets);
        for account in (0..MAX_MEMBER_COUNT as u32 / 3).map(AccountId) {
            for keys in (0..MAX_KEY_VERSION).flat_map(|_| [None, Some(keys.clone())]) {
                roster.change_key(KeyChange { account, generation: 1, epoch: 1, keys });
            }
        }
        let message = NodeMessage::Roster(roster.into());
        let max_bytes = message.get_bound(MAX_MEMBER_COUNT).max_bytes;
        assert!((get_encoded_size(&message)..MAX_PEER_MESSAGE_BYTES).contains(&max_bytes));
    }
}
