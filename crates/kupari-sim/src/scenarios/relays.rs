//! Relays that drop or alter the bundles that they should forward.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use kupari_protocol::message::AggregationMessage::{
    FetchBundle, FetchShards, RelayedBundle, RepairShards,
};
use kupari_protocol::message::{
    AggregationMessage, Bundle, BundleNotice, CatchUpMessage, ShardLayout,
};
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_types::{AccountId, Batch, PaymentList};

use super::{BYZANTINE, create_config, start_network};
use crate::report::Outcome;
use crate::simulation::{START_UNIX_MS, Simulation};

const MEMBER_COUNT: usize = 16;
/// Of a bundle at that member count.
const DATA_COUNT: usize = 3;
const TOTAL_COUNT: usize = 6;
const GROUP_COUNT: usize = 2;

/// Starts a network that relays every bundle, and whose aggregator never changes.
fn start_relaying_network(byzantine_count: usize) -> Outcome<Simulation> {
    let mut config = create_config(MEMBER_COUNT, byzantine_count);
    (config.tuning.max_direct_bytes, config.tuning.rotation_ms) = (0, 2 * START_UNIX_MS);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    start_network(config)
}

/// Relays forward only the last `forwarded_count` shards. Only the aggregator answers fetches.
#[test]
fn members_fetch_only_if_fewer_shards_arrive_than_decoding_needs() -> Outcome {
    let unserved_count = MEMBER_COUNT - 1 - GROUP_COUNT * (TOTAL_COUNT - (DATA_COUNT - 1));
    for (forwarded_count, expected_counts) in [
        (TOTAL_COUNT, 0..=0),
        (DATA_COUNT, 0..=0),
        // A relay also has the shard that it drops.
        (DATA_COUNT - 1, unserved_count..=unserved_count),
        (0, MEMBER_COUNT - 1..=MEMBER_COUNT - 1),
    ] {
        let mut simulation = start_relaying_network(0)?;
        let (copy_count, mut aggregator) = (Rc::new(Cell::new(0)), None);
        let count = copy_count.clone();
        simulation.set_filter(move |from, _, message| match message {
            PeerMessage::Aggregation(AggregationMessage::BundleNotice(..)) => {
                aggregator = Some(from);
                true
            }
            PeerMessage::Aggregation(RelayedBundle(_) | RepairShards { .. })
                if aggregator == Some(from) =>
            {
                count.update(|count| count + 1);
                true
            }
            PeerMessage::Aggregation(RelayedBundle(_) | RepairShards { .. }) => false,
            PeerMessage::Aggregation(AggregationMessage::Shard(shard)) => {
                usize::from(shard.proof.leaf_index) >= TOTAL_COUNT - forwarded_count
            }
            PeerMessage::Aggregation(AggregationMessage::Bundle(_)) => {
                panic!("member {from} sent a bundle directly")
            }
            _ => true,
        });
        simulation.pay_and_wait(AccountId(1), AccountId(2))?;
        simulation.run_for(500)?;
        let copy_count = copy_count.get();
        assert!(expected_counts.contains(&copy_count), "{copy_count} of {expected_counts:?}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn member_without_shards_gets_the_bundle_once_and_not_from_the_aggregator() -> Outcome {
    let mut simulation = start_relaying_network(0)?;
    let (payee, sources, mut aggregator) = (AccountId(2), Rc::new(RefCell::new(Vec::new())), None);
    let observed_sources = sources.clone();
    simulation.set_filter(move |from, to, message| {
        if matches!(message, PeerMessage::Aggregation(AggregationMessage::BundleNotice(..))) {
            aggregator = Some(from);
        }
        if matches!(message, PeerMessage::Aggregation(RelayedBundle(_) | RepairShards { .. }))
            || matches!(message, PeerMessage::CatchUp(CatchUpMessage::CutReply(update)) if !update.batches.is_empty() || update.packed_batches.is_some())
        {
            observed_sources.borrow_mut().push(if aggregator == Some(from) {
                "aggregator"
            } else {
                "peer"
            });
        }
        to != payee || !matches!(message, PeerMessage::Aggregation(AggregationMessage::Shard(_)))
    });
    simulation.pay_and_wait(AccountId(1), payee)?;
    assert_eq!(sources.take(), ["peer"]);
    simulation.finish()
}

#[test]
fn members_without_a_direct_notice_endorse_from_the_eager_shards_without_a_fetch() -> Outcome {
    let mut simulation = start_relaying_network(0)?;
    simulation.pay_and_wait(AccountId(1), AccountId(2))?;
    let highest_index = Rc::new(Cell::new(0));
    let index = highest_index.clone();
    simulation.set_filter(move |from, _, message| match message {
        PeerMessage::Aggregation(AggregationMessage::BundleNotice(_, None)) => {
            panic!("member {from} sent a notice without a task")
        }
        PeerMessage::Aggregation(FetchBundle(_) | FetchShards { .. }) => {
            panic!("member {from} fetched a bundle")
        }
        PeerMessage::Aggregation(AggregationMessage::Shard(shard)) => {
            index.update(|index| index.max(shard.proof.leaf_index.into()));
            true
        }
        _ => true,
    });
    simulation.pay_and_wait(AccountId(1), AccountId(2))?;
    simulation.run_for(500)?;
    assert_eq!(highest_index.get(), DATA_COUNT);
    simulation.set_filter(|_, _, _| true);
    simulation.finish()
}

#[test]
fn bundle_is_certified_although_no_relay_forwards_a_shard_or_a_notice() -> Outcome {
    let mut simulation = start_relaying_network(0)?;
    simulation.set_filter(|_, _, message| {
        use AggregationMessage::{Bundle, RelayedNotice, Shard};
        !matches!(message, PeerMessage::Aggregation(Shard(_) | RelayedNotice(_) | Bundle(_)))
    });
    simulation.pay_and_wait(AccountId(1), AccountId(2))?;
    simulation.set_filter(|_, _, _| true);
    simulation.finish()
}

/// The checker fails a run in which an honest member is banned.
#[test]
fn altered_copy_and_invalid_relayed_bundle_get_no_honest_member_banned() -> Outcome {
    let mut simulation = start_relaying_network(1)?;
    simulation.certify_publicly(&[])?;
    let honest_members: Vec<_> = simulation.iter_honest_members().collect();
    let cut = simulation.checker.chains.cut().clone();
    let batch = simulation.create_batch(&cut, BYZANTINE, &[(AccountId(1), 5)]);
    // The root covers only the headers, so both bundles have the same one.
    let altered = Batch::new(batch.signed().clone(), PaymentList::new([(AccountId(1), 6)]));
    let [valid, altered] =
        [batch, altered.into()].map(|batch| Arc::new(Bundle { batches: vec![batch] }));
    let root = valid.build_tree().root();
    let create_notice = |bundle: &Bundle| {
        let layout = ShardLayout { root, payload_bytes: 1, data_count: 1, total_count: 2 };
        let notice = BundleNotice { root, digest: bundle.compute_digest(), layout, sequence: 0 };
        PeerMessage::Aggregation(AggregationMessage::BundleNotice(Arc::new(notice), None))
    };
    let send_copy = |simulation: &mut Simulation, bundle: &Arc<Bundle>| {
        let copy = PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle.clone()));
        simulation.send_as_member(BYZANTINE, &honest_members, copy);
        simulation.run_for(1_000)
    };

    simulation.send_as_member(BYZANTINE, &honest_members, create_notice(&valid));
    send_copy(&mut simulation, &altered)?;
    assert!(simulation.checker.get_honest_endorsers(&root).is_empty());
    send_copy(&mut simulation, &valid)?;
    assert_eq!(simulation.checker.get_honest_endorsers(&root).len(), honest_members.len());

    simulation.send_as_member(BYZANTINE, &honest_members, create_notice(&altered));
    send_copy(&mut simulation, &altered)?;
    simulation.pay_and_wait(AccountId(1), AccountId(2))?;
    simulation.finish()
}

#[test]
fn certificate_shown_only_to_the_aggregator_makes_no_member_wait_for_a_copy() -> Outcome {
    let mut simulation = start_relaying_network(1)?;
    let honest_members: Vec<_> = simulation.iter_honest_members().collect();
    let aggregator = rank_aggregators(&simulation.membership)[0];
    let opening = simulation.propose_next_batch(&[], &honest_members)?;
    simulation.reveal_certificate(&opening, &[aggregator])?;
    let cut = simulation.checker.chains.cut().clone();
    let fetch_count = Rc::new(Cell::new(0));
    let count = fetch_count.clone();
    simulation.set_filter(move |_, _, message| {
        count.update(|count| {
            count
                + usize::from(matches!(
                    message,
                    PeerMessage::Aggregation(FetchBundle(_) | FetchShards { .. })
                ))
        });
        true
    });
    let hidden = simulation.create_batch(&cut, BYZANTINE, &[]);
    for step in 0..40 {
        simulation.submit_payment_from_each(&honest_members);
        if step == 20 {
            simulation.send_as_member(
                BYZANTINE,
                &[aggregator],
                PeerMessage::Aggregation(AggregationMessage::Submit(hidden.clone())),
            );
        }
        simulation.run_for(10)?;
    }
    assert_eq!((simulation.get_certified_index(BYZANTINE), fetch_count.get()), (2, 0));
    simulation.finish()
}
