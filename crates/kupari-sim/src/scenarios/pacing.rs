//! Cheaters that use certificates to keep postponing the next wave of batches.

use std::sync::Arc;

use kupari_protocol::message::Bundle;
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_types::crypto::{Endorsement, Signature};
use kupari_types::{Batch, Certificate, Header, MemberId, MemberSet, PaymentList, SignedHeader};
use rand::RngExt;

use super::{create_config, start_network};
use crate::byzantine::Behavior;
use crate::report::Outcome;
use crate::simulation::{START_UNIX_MS, Simulation, create_committee};

/// The f of this committee is the least number of batches that makes a bundle busy.
const MEMBER_COUNT: usize = 49;
const CHEATER_COUNT: usize = 16;
const ATTACK_MS: u64 = 2_000;

/// A network whose first aggregator is honest, and is followed in the ranking by the cheaters.
struct Attack {
    simulation: Simulation,
    honest_members: Vec<MemberId>,
    cheaters: Vec<MemberId>,
}

impl Attack {
    fn start() -> Outcome<Self> {
        let mut config = create_config(MEMBER_COUNT, 0);
        // The ranking never rotates.
        config.tuning.rotation_ms = 2 * START_UNIX_MS;
        config.members.iter_mut().for_each(|member| member.node_count = 1);
        let cheaters = rank_aggregators(&create_committee(&config))[1..=CHEATER_COUNT].to_vec();
        for cheater in &cheaters {
            config.members[cheater.index()].behaviors = vec![Behavior::Silence];
        }
        let simulation = start_network(config)?;
        Ok(Self {
            honest_members: simulation.iter_honest_members().collect(),
            simulation,
            cheaters,
        })
    }

    fn send_message(&mut self, message: PeerMessage) {
        self.simulation.send_as_member(self.cheaters[0], &self.honest_members, message);
    }

    fn send_certificate(&mut self, certificate: Arc<Certificate>) {
        let time_ms = START_UNIX_MS + self.simulation.queue.now_ms();
        self.send_message(PeerMessage::Certificate { certificate, time_ms });
    }

    /// Repeats `run_round` for `ATTACK_MS`, and asserts that a payment is saved meanwhile.
    fn assert_payment_is_saved(mut self, run_round: impl Fn(&mut Self) -> Outcome) -> Outcome {
        (0..3).try_for_each(|_| run_round(&mut self))?;
        let (payer, payee) = (self.honest_members[0].index(), self.honest_members[1]);
        let index = self.simulation.groups[payer].client.add_payment(payee, 1);
        self.simulation.submit_payments(payer, &[index]);
        let end_ms = self.simulation.queue.now_ms() + ATTACK_MS;
        while self.simulation.queue.now_ms() < end_ms {
            run_round(&mut self)?;
        }
        let payment = &self.simulation.groups[payer].client.payments[index];
        assert!(payment.get_saved_sequence().is_some(), "{payment:?}");
        Ok(())
    }
}

#[test]
fn forged_certificates_of_applied_batches_do_not_stop_payments() -> Outcome {
    Attack::start()?.assert_payment_is_saved(|attack| {
        // A header at index 0 counts as applied. Its random nonce makes each bundle new.
        let cut = attack.simulation.checker.chains.cut().clone();
        let batches = attack.simulation.committee.members().map(|payer| {
            let skip = cut.create_skip_header(payer, 0, attack.simulation.rng.random());
            let (header, signature) = (Header { index: 0, ..skip }, Signature([0; 64]));
            Arc::new(Batch::new(SignedHeader { header, signature }, PaymentList::default()))
        });
        let bundle = Arc::new(Bundle { batches: batches.collect() });
        let (root, aggregate) = (bundle.build_tree().root(), Endorsement([0; 48]));
        attack.send_message(PeerMessage::Bundle(bundle));
        attack.simulation.run_for(10)?;
        attack.send_certificate(
            Certificate { root, signers: MemberSet::default(), aggregate }.into(),
        );
        Ok(())
    })
}

#[test]
fn back_to_back_certificates_of_the_cheaters_own_batches_do_not_stop_payments() -> Outcome {
    Attack::start()?.assert_payment_is_saved(|attack| {
        let (cut, mut payers) =
            (attack.simulation.checker.chains.cut().clone(), attack.cheaters.clone());
        payers.sort_unstable();
        let skips = payers.into_iter().map(|it| attack.simulation.create_batch(&cut, it, &[]));
        let bundle = Arc::new(Bundle { batches: skips.collect() });
        attack.send_message(PeerMessage::Bundle(bundle.clone()));
        for _ in 0..ATTACK_MS {
            attack.simulation.run_for(1)?;
            if let Some(certificate) = attack.simulation.create_certificate(&bundle) {
                attack.send_certificate(certificate);
                return Ok(());
            }
        }
        panic!("the cheaters' bundle was not endorsed");
    })
}
