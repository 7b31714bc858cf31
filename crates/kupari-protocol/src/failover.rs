//! What a node exchanges with other members whether or not it leads: it calls the witnesses of its
//! own register, is a witness of theirs, and measures its uplink.
//!
//! None of this uses the member's log, so it works while no member has a leader.

mod caller;
mod session_tag;
#[cfg(test)]
mod tests;
mod uplink;
mod witness;

pub(crate) use caller::WitnessCaller;
use kupari_types::AccountId;
pub(crate) use session_tag::SessionTag;
pub(crate) use uplink::UplinkMonitor;
pub(crate) use witness::Witness;
pub use witness::WitnessTable;

use crate::message::{FailoverMessage, NodeMessage};
use crate::{Effect, PeerMessage};

fn create_send(to: AccountId, message: FailoverMessage) -> Effect {
    Effect::SendPeer { to, message: PeerMessage::Node(NodeMessage::Failover(Box::new(message))) }
}
