//! The peer messages that a node handles whether or not it leads.

use std::sync::Arc;

use kupari_types::ledger::SignedMemberView;
use kupari_types::{Epoch, Roster};

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::{Linear, Paced};
use crate::formats::limits::{Bound, LIFETIME_MS, MessageLimits};
use crate::message::FailoverMessage;
use crate::scheduler::Class::Control;
use crate::scheduler::Traffic;

/// Holds the keys of the most accounts, and thousands of committees.
const MAX_ROSTER_BYTES: usize = 1 << 20;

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
            Self::View(_) => (2 * MAX_ROSTER_BYTES, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
