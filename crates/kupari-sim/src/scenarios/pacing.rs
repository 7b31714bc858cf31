//! Byzantine members that use certificates to keep postponing the next wave of batches.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_protocol::message::{AggregationMessage, Bundle};
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_types::crypto::{Endorsement, Signature};
use kupari_types::{AccountId, Batch, Certificate, Header, MemberSet, PaymentList, SignedHeader};
use rand::RngExt;

use super::{create_config, start_network};
use crate::byzantine::Behavior;
use crate::report::Outcome;
use crate::simulation::{START_UNIX_MS, Simulation, create_membership};

const MEMBER_COUNT: usize = 49;
const BYZANTINE_COUNT: usize = 16;
const STEP_MS: u64 = 15;
const STEP_COUNT: u64 = 120;

/// A network whose first aggregator is honest, and is followed in the ranking by the Byzantine members.
struct Attack {
    simulation: Simulation,
    honest_members: Vec<AccountId>,
    byzantine_members: Vec<AccountId>,
}

impl Attack {
    fn start() -> Outcome<Self> {
        let mut config = create_config(MEMBER_COUNT, 0);
        // The ranking never rotates.
        config.tuning.rotation_ms = 2 * START_UNIX_MS;
        config.members.iter_mut().for_each(|member| member.node_count = 1);
        let byzantine_members =
            rank_aggregators(&create_membership(&config))[1..=BYZANTINE_COUNT].to_vec();
        for byzantine in &byzantine_members {
            config.members[byzantine.index()].behaviors = vec![Behavior::Silence];
        }
        let simulation = start_network(config)?;
        Ok(Self {
            honest_members: simulation.iter_honest_members().collect(),
            simulation,
            byzantine_members,
        })
    }

    fn send_message(&mut self, message: PeerMessage) {
        self.simulation.send_as_member(self.byzantine_members[0], &self.honest_members, message);
    }

    /// Keeps two bundles in flight, so that certificates follow each other within half a round, and
    /// asserts that a payment is saved meanwhile. `create_bundle` gets the payers that it may use.
    fn assert_payment_is_saved(
        mut self,
        create_bundle: impl Fn(&mut Simulation, &[AccountId]) -> Bundle,
        create_certificate: impl Fn(&Simulation, &Bundle) -> Option<Arc<Certificate>>,
    ) -> Outcome {
        let (payer, payee) = (self.honest_members[0].index(), self.honest_members[1]);
        let mut byzantine_members = self.byzantine_members.clone();
        byzantine_members.sort_unstable();
        let mut payer_groups = byzantine_members.chunks(BYZANTINE_COUNT / 2).cycle();
        let (mut bundles, mut certificate_count) = (VecDeque::new(), 0);
        for step in 0..STEP_COUNT {
            if bundles.len() == 2
                && let Some(certificate) =
                    create_certificate(&self.simulation, Arc::as_ref(&bundles[0]))
            {
                let time_ms = START_UNIX_MS + self.simulation.queue.now_ms();
                self.send_message(PeerMessage::Aggregation(AggregationMessage::Certificate {
                    certificate,
                    time_ms,
                }));
                bundles.pop_front();
                certificate_count += 1;
            }
            if bundles.len() < 2 {
                let bundle =
                    Arc::new(create_bundle(&mut self.simulation, payer_groups.next().unwrap()));
                self.send_message(PeerMessage::Aggregation(AggregationMessage::Bundle(
                    bundle.clone(),
                )));
                bundles.push_back(bundle);
            }
            if step == STEP_COUNT / 4 {
                let index = self.simulation.groups[payer].client.add_payment(payee, 1);
                self.simulation.submit_payments(payer, &[index]);
            }
            self.simulation.run_for(STEP_MS)?;
        }
        assert!(certificate_count > STEP_COUNT / 2, "only {certificate_count} certificates");
        let payment = &self.simulation.groups[payer].client.payments[0];
        assert!(payment.get_saved_sequence().is_some(), "{payment:?}");
        Ok(())
    }
}

#[test]
fn forged_certificates_of_applied_batches_do_not_stop_payments() -> Outcome {
    // A header at index 0 counts as applied. Its random nonce makes each bundle new.
    let create_bundle = |simulation: &mut Simulation, _: &[AccountId]| {
        let batches = simulation.membership.registry.accounts().map(|payer| {
            let nonce = simulation.rng.random();
            let skip = simulation.checker.chains.cut().create_skip_header(payer, 0, nonce);
            let (header, signature) = (Header { index: 0, ..skip }, Signature([0; 64]));
            Arc::new(Batch::new(SignedHeader { header, signature }, PaymentList::default()))
        });
        Bundle { batches: batches.collect() }
    };
    Attack::start()?.assert_payment_is_saved(create_bundle, |_, bundle| {
        let (root, aggregate) = (bundle.build_tree().root(), Endorsement([0; 48]));
        Some(Arc::new(Certificate::new(root, MemberSet::default(), aggregate)))
    })
}

fn create_own_bundle(simulation: &mut Simulation, payers: &[AccountId]) -> Bundle {
    let cut = simulation.checker.chains.cut().clone();
    Bundle {
        batches: payers.iter().map(|&payer| simulation.create_batch(&cut, payer, &[])).collect(),
    }
}

#[test]
fn back_to_back_certificates_of_the_byzantine_members_own_batches_do_not_stop_payments() -> Outcome
{
    Attack::start()?.assert_payment_is_saved(create_own_bundle, Simulation::create_certificate)
}

/// With more than f batches, a bundle could pass for one that serves an honest payer, and so set the pace.
#[test]
fn certificates_that_are_padded_with_applied_batches_do_not_stop_payments() -> Outcome {
    let attack = Attack::start()?;
    let cut = attack.simulation.checker.chains.cut();
    let idle_payers = &attack.honest_members[1..=BYZANTINE_COUNT];
    let restore_skip = |&payer| {
        let head = cut.get_head(payer).expect("every honest chain is open");
        Arc::new(Batch::new(head.to_signed(), PaymentList::default()))
    };
    let padding: Vec<_> = idle_payers.iter().map(restore_skip).collect();
    let create_bundle = |simulation: &mut Simulation, payers: &[AccountId]| {
        let mut bundle = create_own_bundle(simulation, payers);
        bundle.batches.extend(padding.iter().cloned());
        bundle.batches.sort_by_key(|batch| batch.header().payer);
        bundle
    };
    attack.assert_payment_is_saved(create_bundle, Simulation::create_certificate)
}
