//! Verifies the signatures of a bundle, or a certificate, in a task before a role needs the result.
//!
//! The role still makes its own check, which then finds the result in a cache. So a task decides nothing:
//! an invalid subject is verified again in the step, and rejected there. One task runs at a time, in the
//! order in which the roles would verify, so their limits on a peer's cost apply to it too.

use std::collections::HashMap;
use std::sync::Arc;

use kupari_types::crypto::Signature;
use kupari_types::{Batch, CertificateVerifier, Digest, Membership};

use super::verified::{Outcome, Subject, Verdict, Verification};
use crate::node_io::TaskInput;
use crate::step::Step;

/// Fewer signatures take less time than the two thread switches of a task.
const MIN_TASK_SIGNATURE_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Preverifier {
    running: Option<Arc<Subject>>,
    /// Whether a task for signatures has ended since the last examination of a bundle.
    is_examination_due: bool,
    /// The valid signatures of the latest such task, by the digest of the header.
    signatures: HashMap<Digest, Signature>,
    /// The number of key changes that the latest task knew. Another one may invalidate its signatures.
    key_change_count: usize,
}

impl Preverifier {
    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn start_task(&mut self, step: &mut Step, subject: Subject) {
        let key_change_count = step.membership.roster().key_changes().len();
        if std::mem::replace(&mut self.key_change_count, key_change_count) != key_change_count {
            self.signatures.clear();
        }
        let subject = self.running.insert(subject.into()).clone();
        let verification = Verification { membership: step.membership.clone(), subject };
        step.effects.push(TaskInput::Verify(verification).into());
    }

    /// Returns whether a bundle of `batches`, whose payers are members, may be examined now. If not, a task
    /// verifies their signatures. At most one task precedes each examination, whichever bundle that is for.
    pub fn poll_signatures(&mut self, step: &mut Step, batches: &[Arc<Batch>]) -> bool {
        if std::mem::take(&mut self.is_examination_due) {
            return true;
        }
        let is_new = |batch: &&Arc<Batch>| {
            let locks = &step.state().get_locked_chain(batch.header().payer).batches;
            !step.is_applied(batch) && locks.iter().all(|lock| lock.digest() != batch.digest())
        };
        let new_batches = Vec::from_iter(batches.iter().filter(is_new).cloned());
        let is_small = new_batches.len() < MIN_TASK_SIGNATURE_COUNT;
        if !is_small {
            self.start_task(step, Subject::Signatures(new_batches));
        }
        is_small
    }

    /// Caches the outcome of the running task. Returns false for the task of an earlier leader.
    pub fn handle_verdict(&mut self, verifier: &mut CertificateVerifier, verdict: Verdict) -> bool {
        if self.running.take_if(|subject| Arc::ptr_eq(subject, &verdict.subject)).is_none() {
            return false;
        }
        self.is_examination_due |= matches!(*verdict.subject, Subject::Signatures(_));
        match verdict.outcome {
            Outcome::Signed(batches) => {
                self.signatures.clear();
                let entries =
                    batches.iter().map(|batch| (*batch.digest(), batch.signed().signature));
                self.signatures.extend(entries);
            }
            Outcome::Certified(task_verifier) => verifier.merge(&task_verifier),
            Outcome::Invalid => {}
        }
        true
    }

    /// Returns whether each of `batches` has its payer's signature, by the keys in `membership`.
    pub fn verify_signatures<'a>(
        &self,
        membership: &Membership,
        batches: impl Iterator<Item = &'a Batch>,
    ) -> bool {
        let is_outdated = self.key_change_count != membership.roster().key_changes().len();
        let is_unverified = |batch: &&Batch| {
            is_outdated || self.signatures.get(batch.digest()) != Some(&batch.signed().signature)
        };
        Batch::verify_signatures(membership, batches.filter(is_unverified))
    }
}

/// Removes the first verification from the effects of `step`, and runs it.
#[cfg(test)]
pub(crate) fn run_verification(step: &mut Step) -> Option<Verdict> {
    use crate::{Effect, Task};
    let is_urgent =
        |effect: &mut Effect| matches!(effect, Effect::RunTask(task) if task.is_urgent());
    match step.effects.extract_if(.., is_urgent).next()? {
        Effect::RunTask(Task(TaskInput::Verify(verification))) => Some(verification.run()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{AccountId, Cut};

    use super::*;
    use crate::chain::Chain;

    #[test]
    fn task_validates_no_other_signature_of_a_header_and_precedes_one_examination() {
        let network = TestNetwork::new(MIN_TASK_SIGNATURE_COUNT, 100);
        let cut = Cut::new(&network.membership);
        let create_batch = |payer: AccountId| Arc::new(network.create_batch(&cut, payer, &[]));
        let valid = Vec::from_iter(network.membership.registry.accounts().map(create_batch));
        let mut signed = valid[0].signed().clone();
        signed.signature = valid[1].signed().signature;
        let mut forged = valid.clone();
        forged[0] = Batch::new(signed, valid[0].payments().clone()).into();
        for task_batches in [&valid, &forged] {
            let mut step = Step::from_test_network(&network);
            let Chain { mut preverifier, mut verifier, .. } = Chain::new(&step);
            assert!(!preverifier.poll_signatures(&mut step, task_batches));
            let verdict = run_verification(&mut step).unwrap();
            assert!(!Preverifier::default().handle_verdict(&mut verifier, verdict.clone()));
            assert!(preverifier.handle_verdict(&mut verifier, verdict));
            assert!(preverifier.poll_signatures(&mut step, &forged));
            assert!(preverifier.verify_signatures(&step.membership, valid.iter().map(Arc::as_ref)));
            assert!(
                !preverifier.verify_signatures(&step.membership, forged.iter().map(Arc::as_ref))
            );
        }
    }
}
