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

#[cfg(test)]
mod tests {
    use crate::testing::TestNetwork;
    use crate::{AccountId, Certificate, CertificateError, Cut, Digest, Membership};

    #[test]
    fn valid_certificate_does_not_validate_another_with_its_root_or_its_aggregate() {
        let network = TestNetwork::new(4, 0);
        let membership = Membership::clone(&network.membership).with_shared_certificates();
        let mut cut = Cut::new(&membership);
        let [first, second] = [0, 1].map(AccountId).map(|payer| {
            network.pay(&mut cut, payer, &[]);
            Certificate::clone(&cut.get_head(payer).unwrap().certified.certificate)
        });
        let forgeries = [
            Certificate { aggregate: second.aggregate, ..first.clone() },
            Certificate { root: Digest([1; 32]), ..first.clone() },
        ];
        for forged in [&forgeries, &forgeries].into_iter().flatten() {
            assert_eq!(first.verify(&membership), Ok(()));
            assert_eq!(forged.verify(&membership), Err(CertificateError::InvalidAggregate));
        }
    }
}
