//! The aggregates that the light nodes of one process have verified.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::Digest;

/// The capacity of each of the two generations. A light node needs a certificate within seconds of the others.
const GENERATION_CAPACITY: usize = 4_096;

/// Digests of whole certificates whose pairing check has passed. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct SharedCertificates(Arc<Mutex<[HashSet<Digest>; 2]>>);

impl SharedCertificates {
    fn lock_generations(&self) -> MutexGuard<'_, [HashSet<Digest>; 2]> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub fn contains(&self, digest: &Digest) -> bool {
        self.lock_generations().iter().any(|generation| generation.contains(digest))
    }

    pub fn insert(&self, digest: Digest) {
        let [newer, older] = &mut *self.lock_generations();
        if newer.len() == GENERATION_CAPACITY {
            *older = std::mem::take(newer);
        }
        newer.insert(digest);
    }
}
