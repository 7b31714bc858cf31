//! Repairs the member's knowledge of the chains after lost messages or a rollback.

pub(crate) mod abstention;
pub(crate) mod audit;
pub(crate) mod cut_sync;
pub(crate) mod handler;
pub(crate) mod message;
pub(crate) mod recovery;
pub(crate) mod update;

use crate::catch_up::abstention::Abstainer;
use crate::catch_up::audit::{Auditor, HeadGossip};
use crate::catch_up::cut_sync::CutSync;
use crate::catch_up::recovery::LockRecovery;
use crate::state::Recovery;
use crate::step::Step;

/// The roles of this domain.
pub(crate) struct CatchUp {
    pub cut_sync: CutSync,
    pub auditor: Auditor,
    pub head_gossip: HeadGossip,
    pub lock_recovery: Option<LockRecovery>,
    pub abstainer: Abstainer,
}

impl CatchUp {
    pub fn new(step: &mut Step) -> Self {
        let needs_locks = step.state().recovery() == Some(Recovery::Locks);
        Self {
            cut_sync: CutSync::default(),
            auditor: Auditor::default(),
            head_gossip: HeadGossip::default(),
            lock_recovery: needs_locks.then(|| LockRecovery::new(step)),
            abstainer: Abstainer::default(),
        }
    }
}
