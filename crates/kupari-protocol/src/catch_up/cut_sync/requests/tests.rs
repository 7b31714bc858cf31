use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::aggregation::topology::Topology;
use crate::chain::fetch_queue::FetchReason;

const AGGREGATOR: AccountId = AccountId(299);
const NEAR_COUNT: u32 = 100;

struct Request {
    sent_ms: u64,
    peer: AccountId,
    scope: CutScope,
}

/// Runs member 0 of 300, which stays behind the aggregator, for `duration_ms`. Returns its unlimited
/// requests. `get_answer_ms` takes a request, and returns when its answer arrives.
fn run_member(
    scheduler: &mut RequestScheduler,
    seed: u64,
    duration_ms: u64,
    mut get_answer_ms: impl FnMut(&Request) -> u64,
) -> Vec<Request> {
    let (mut topology, peers) = (Topology::new(300), Vec::from_iter((1..300).map(AccountId)));
    peers
        .iter()
        .for_each(|&peer| topology.set_round_trip(peer, if peer.0 < NEAR_COUNT { 2 } else { 80 }));
    let (sources, mut rng) = (topology.list_repair_sources(peers), StdRng::seed_from_u64(seed));
    let (mut claims, mut requests, mut answers) = (FetchQueue::default(), Vec::new(), Vec::new());
    for now_ms in (0..duration_ms).step_by(10) {
        for (_, peer) in answers.extract_if(.., |(answer_ms, _)| *answer_ms <= now_ms) {
            scheduler.handle_answer(now_ms, peer, 1_000, true);
        }
        claims.push_front(AGGREGATOR, FetchReason::Unknown);
        // These claims are false, and their peers never answer a small request.
        (100..199).for_each(|peer| claims.push(AccountId(peer), FetchReason::Unknown));
        while let Some((peer, scope)) =
            scheduler.poll_request(now_ms, &mut claims, &sources, &mut rng)
        {
            if scope != CutScope::Small {
                let request = Request { sent_ms: now_ms, peer, scope };
                answers.push((get_answer_ms(&request), peer));
                requests.push(request);
            }
        }
        assert!(scheduler.get_deadline_ms(&claims) > now_ms);
    }
    requests
}

#[test]
fn first_request_is_near_and_a_growing_share_goes_further_despite_false_claims() {
    let run_seed =
        |seed| run_member(&mut RequestScheduler::default(), seed, 3_000, |sent| sent.sent_ms + 10);
    let members: Vec<_> = (0..100).map(run_seed).collect();
    assert!(members.iter().all(|requests| requests.len() == 30));
    let count_requests = |attempts: std::ops::Range<usize>, first_peer: u32| {
        let requests = members.iter().flat_map(|requests| &requests[attempts.clone()]);
        requests.filter(|request| request.peer.0 >= first_peer).count()
    };
    assert_eq!(count_requests(0..1, NEAR_COUNT), 0);
    assert!((5..=40).contains(&count_requests(1..5, NEAR_COUNT)));
    assert!((150..=500).contains(&count_requests(20..30, NEAR_COUNT)));
    assert!(count_requests(0..30, AGGREGATOR.0) <= 100);
}

#[test]
fn silent_near_peers_delay_a_far_request_by_under_a_second() {
    let requests = run_member(&mut RequestScheduler::default(), 0, 1_000, |_| u64::MAX);
    assert!(requests.iter().any(|request| request.peer.0 >= NEAR_COUNT));
}

#[test]
fn slow_link_is_asked_for_no_more_than_it_carries_and_is_overloaded_until_it_recovers() {
    for (recovery_ms, is_overloaded) in [(u64::MAX, true), (55_000, false)] {
        let (mut scheduler, mut idle_ms) = (RequestScheduler::default(), 0);
        // The link carries one answer in 3 s.
        let requests = run_member(&mut scheduler, 0, 60_000, |request| {
            idle_ms = request.sent_ms.max(idle_ms)
                + if request.sent_ms < recovery_ms { 3_000 } else { 10 };
            assert!(request.sent_ms < 30_000 || idle_ms <= request.sent_ms + 3_000);
            idle_ms
        });
        assert_eq!((requests[0].scope, requests[8].scope), (CutScope::Full, CutScope::Compact));
        assert_eq!(scheduler.is_overloaded(), is_overloaded);
    }
}

#[test]
fn quick_but_useless_near_answers_do_not_speed_up_the_requests_on_a_congested_far_path() {
    let get_answer_ms =
        |sent: &Request| if sent.peer.0 < NEAR_COUNT { sent.sent_ms + 10 } else { u64::MAX };
    let mut scheduler = RequestScheduler::default();
    let requests = run_member(&mut scheduler, 0, 20_000, get_answer_ms);
    let far_count = requests.iter().filter(|request| request.peer.0 >= NEAR_COUNT).count();
    assert!((5..=7).contains(&far_count) && !scheduler.is_overloaded(), "{far_count}");
}

#[test]
fn silent_peers_on_a_clear_link_are_hedged_and_cause_no_overload() {
    let mut scheduler = RequestScheduler { is_link_clear: true, ..RequestScheduler::default() };
    let requests = run_member(&mut scheduler, 0, 5_000, |_| u64::MAX);
    let first_far = requests.iter().find(|request| request.peer.0 >= NEAR_COUNT).unwrap();
    assert!(first_far.sent_ms <= 250 && first_far.scope == CutScope::Full);
    assert!(!scheduler.is_overloaded());
}

#[test]
fn useful_source_gets_most_later_requests() {
    let mut scheduler = RequestScheduler { is_link_clear: true, ..RequestScheduler::default() };
    let is_honest = |request: &Request| !request.peer.0.is_multiple_of(3);
    let requests = run_member(&mut scheduler, 0, 5_000, |request| {
        if is_honest(request) { request.sent_ms + 10 } else { u64::MAX }
    });
    let repeat_count = requests.windows(2).filter(|pair| pair[0].peer == pair[1].peer).count();
    assert!(repeat_count > requests.len() / 3, "{repeat_count} of {}", requests.len());
}
