//! Hostile payers that spoil bundles while every honest member is needed for a quorum.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use kupari_protocol::message::{AggregationMessage, Objection};
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_types::{AccountId, Batch};

use super::{create_config, start_network};
use crate::Config;
use crate::byzantine::Behavior;
use crate::report::Outcome;
use crate::simulation::{START_UNIX_MS, Simulation, create_membership};

const MEMBER_COUNT: usize = 16;
const BYZANTINE_COUNT: usize = 5;

/// Returns the honest members in the order of the ranking, which never rotates, and the silent ones.
fn start_attack() -> Outcome<(Simulation, Vec<AccountId>, Vec<AccountId>)> {
    start_attack_with(create_config(MEMBER_COUNT, 0))
}

fn start_attack_with(mut config: Config) -> Outcome<(Simulation, Vec<AccountId>, Vec<AccountId>)> {
    config.tuning.rotation_ms = 2 * START_UNIX_MS;
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    let mut honest_members = rank_aggregators(&create_membership(&config));
    let hostile_members = honest_members.split_off(MEMBER_COUNT - BYZANTINE_COUNT);
    for member in &hostile_members {
        config.members[member.index()].behaviors = vec![Behavior::Silence];
    }
    Ok((start_network(config)?, honest_members, hostile_members))
}

impl Simulation {
    /// Has only `witness` lock a skip of `payer`, and returns another one at that index.
    fn lock_other_skip(&mut self, payer: AccountId, witness: AccountId) -> Outcome<Arc<Batch>> {
        let cut = self.checker.chains.cut().clone();
        let [locked, other] = [(); 2].map(|()| self.create_batch(&cut, payer, &[]));
        self.propose_bundle(payer, vec![locked], &[witness]);
        self.run_for(50)?;
        Ok(other)
    }

    /// Submits the `spoilers` to `payers[0]` during a wave of payments. Returns how many of those
    /// are unsaved well before any timeout.
    fn count_delayed_payments(
        &mut self,
        payers: &[AccountId],
        spoilers: &[Arc<Batch>],
    ) -> Outcome<usize> {
        for step in 0..20 {
            self.submit_payment_from_each(payers);
            for spoiler in spoilers.iter().filter(|_| step == 10) {
                let message = AggregationMessage::Submit(spoiler.clone()).into();
                self.send_as_member(spoiler.header().payer, &payers[..1], message);
            }
            self.run_for(2)?;
        }
        self.run_for(200)?;
        let is_certified = |payer: &&AccountId| {
            self.checker.chains.get_payments(**payer).len()
                == self.groups[payer.index()].client.payments.len()
        };
        Ok(payers.len() - payers.iter().filter(is_certified).count())
    }

    /// Returns the set to which the omitted payers of each later reduction are added.
    fn record_reductions(&mut self) -> Rc<RefCell<BTreeSet<Vec<AccountId>>>> {
        let reductions = Rc::new(RefCell::new(BTreeSet::new()));
        let recorded = reductions.clone();
        self.set_filter(move |_, _, message| {
            if let PeerMessage::Aggregation(AggregationMessage::Reduce { omitted, .. }) = message {
                recorded.borrow_mut().insert(omitted.iter().map(|it| it.payer).collect());
            }
            true
        });
        reductions
    }
}

#[test]
fn equivocator_that_one_endorser_knows_costs_one_reduction_and_no_timeout() -> Outcome {
    let (mut simulation, honest_members, hostile_members) = start_attack()?;
    let reductions = simulation.record_reductions();
    for (&payer, &witness) in hostile_members.iter().zip(&honest_members[1..]) {
        let spoiler = simulation.lock_other_skip(payer, witness)?;
        assert_eq!(simulation.count_delayed_payments(&honest_members, &[spoiler])?, 0);
        assert_eq!(reductions.take(), [vec![payer]].into());
    }
    simulation.finish()
}

#[test]
fn proof_in_a_reduction_excludes_the_payer_at_every_aggregator() -> Outcome {
    let (mut simulation, honest_members, hostile_members) = start_attack()?;
    let spoilers = [simulation.lock_other_skip(hostile_members[0], honest_members[5])?];
    simulation.count_delayed_payments(&honest_members, &spoilers)?;
    simulation.set_filter(move |from, _, message| {
        if let PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) = message {
            assert!(bundle.find_batch(hostile_members[0]).is_none(), "member {from} bundled it");
        }
        true
    });
    let message = AggregationMessage::Submit(spoilers[0].clone()).into();
    simulation.send_as_member(spoilers[0].header().payer, &honest_members, message);
    simulation.run_for(500)
}

#[test]
fn objector_locks_the_other_payers_and_endorses_no_reduction_that_keeps_the_conflict() -> Outcome {
    let (mut simulation, honest_members, hostile_members) = start_attack()?;
    let (witness, aggregator) = (honest_members[1], hostile_members[0]);
    let spoiler = simulation.lock_other_skip(aggregator, witness)?;
    let cut = simulation.checker.chains.cut().clone();
    let mut batches =
        Vec::from([1, 2].map(|rank| simulation.create_batch(&cut, hostile_members[rank], &[])));
    batches.push(spoiler);
    batches.sort_by_key(|batch| batch.header().payer);
    let whole = simulation.propose_bundle(aggregator, batches, &[witness]);
    simulation.run_for(100)?;
    assert!(simulation.get_lock(witness, hostile_members[1]).is_some());
    for (payer, is_expected) in [(hostile_members[2], false), (aggregator, true)] {
        let (root, omitted) =
            (whole.build_tree().root(), vec![Objection { payer, conflict: None }]);
        simulation.send_as_member(
            aggregator,
            &[witness],
            AggregationMessage::Reduce { root, omitted }.into(),
        );
        simulation.run_for(100)?;
        let root = whole.omit_payers(&[payer].into_iter().collect()).build_tree().root();
        assert_eq!(simulation.checker.get_honest_endorsers(&root).contains(witness), is_expected);
    }
    Ok(())
}

#[test]
fn member_that_cannot_expand_a_bundle_signs_its_reduction() -> Outcome {
    let mut config = create_config(MEMBER_COUNT, 0);
    config.tuning.max_direct_bytes = 0;
    let (mut simulation, honest_members, hostile_members) = start_attack_with(config)?;
    let (aggregator, payer) = (honest_members[0], hostile_members[0]);
    let (&witness, others) = honest_members.split_last().unwrap();
    let roots = Rc::new(RefCell::new([BTreeSet::new(), BTreeSet::new()]));
    let recorded = roots.clone();
    // No repair shows the witness the parent of the payer's batch.
    simulation.set_filter(move |from, to, message| {
        let [announced, certified] = &mut *recorded.borrow_mut();
        match message {
            PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, _)) => {
                announced.insert(notice.root);
            }
            PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, .. })
                if from == aggregator =>
            {
                certified.insert(certificate.root);
            }
            PeerMessage::CatchUp(_) => return to != witness,
            _ => {}
        }
        true
    });
    let parent = simulation.create_batch(&simulation.checker.chains.cut().clone(), payer, &[]);
    let bundle = simulation.propose_bundle(payer, vec![parent], others);
    simulation.run_for(50)?;
    let certificate = simulation.create_certificate(&bundle).unwrap();
    let message = AggregationMessage::Certificate { certificate, time_ms: 0 }.into();
    simulation.send_as_member(payer, others, message);
    simulation.run_for(50)?;
    let child = simulation.create_batch(&simulation.checker.chains.cut().clone(), payer, &[]);
    simulation.count_delayed_payments(others, &[child])?;
    simulation.run_for(2_000)?;
    let [announced, certified] = &*roots.borrow();
    assert!(!certified.is_subset(announced), "no reduction has got a certificate");
    Ok(())
}
