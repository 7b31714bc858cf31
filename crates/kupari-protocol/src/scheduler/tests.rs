//! One sender whose links share an uplink with an unlimited queue, as behind a router with large buffers.

use super::credit::{GRANT_BYTES, GRANT_BYTES_PER_SECOND, TARGET_DELAY_MS};
use super::*;

const CONTROL: Traffic = Traffic { name: "control", class: Class::Control, lifetime_ms: 1_000 };
const BUNDLE: Traffic = Traffic { name: "bundle", class: Class::Bundles, lifetime_ms: 1_000 };
const REPAIR: Traffic = Traffic { name: "repair", class: Class::Repair, lifetime_ms: u64::MAX };
const TIMING: PingTiming = PingTiming { interval_ms: 1_000, timeout_ms: 4_000 };
const ROUND_TRIP_MS: u64 = 80;
/// 15 Mbit/s.
const UPLINK_BYTES_PER_MS: usize = 1_875;

struct Sender {
    /// A payload is the time at which the message was queued.
    scheduler: SendScheduler<usize, u64>,
    now_ms: u64,
    /// When the uplink has sent its queue, in units of one byte's transmission time.
    uplink_end: usize,
    /// The arrival time, link and token of each acknowledgement in transit.
    acks: BTreeSet<(u64, usize, u32)>,
    /// By link. `None` withholds acknowledgements.
    ack_delays_ms: Vec<Option<u64>>,
    /// The link, class and time from queueing to leaving the uplink, of each complete message.
    deliveries: Vec<(usize, Class, u64)>,
    dead_links: BTreeSet<usize>,
    ping_count: usize,
}

impl Sender {
    fn new(ack_delays_ms: Vec<Option<u64>>) -> Self {
        let mut scheduler = SendScheduler::new(PingTiming::for_peers(ack_delays_ms.len()), 1);
        (0..ack_delays_ms.len()).for_each(|link| scheduler.open_link(0, link));
        let (acks, deliveries, dead_links) = Default::default();
        Self {
            scheduler,
            now_ms: 0,
            uplink_end: 0,
            acks,
            ack_delays_ms,
            deliveries,
            dead_links,
            ping_count: 0,
        }
    }

    fn send_message(&mut self, link: usize, traffic: Traffic, byte_count: usize) {
        self.scheduler.enqueue(self.now_ms, link, traffic, byte_count, self.now_ms);
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            while let Some(link) = self.scheduler.pop_ready_link() {
                while let Some(frame) = self.scheduler.poll_frame(self.now_ms, link) {
                    self.transmit_frame(link, &frame);
                }
            }
            self.now_ms += 1;
            while let Some(&(arrival_ms, link, token)) = self.acks.first()
                && arrival_ms <= self.now_ms
            {
                self.acks.pop_first();
                self.scheduler.handle_ack(self.now_ms, link, token, HostDelay::default());
            }
            if self.now_ms.is_multiple_of(TICK_MS) {
                self.dead_links.extend(self.scheduler.handle_tick(self.now_ms));
            }
        }
    }

    fn transmit_frame(&mut self, link: usize, frame: &Frame<u64>) {
        let start = self.uplink_end.max(self.now_ms as usize * UPLINK_BYTES_PER_MS);
        self.uplink_end = start + frame.get_wire_bytes();
        let departure_ms = (self.uplink_end / UPLINK_BYTES_PER_MS) as u64;
        self.ping_count += usize::from(matches!(frame, Frame::Ping(_)));
        match (frame, self.ack_delays_ms[link]) {
            (Frame::Chunk { class, payload, range, message_bytes }, _)
                if range.end == *message_bytes =>
            {
                self.deliveries.push((link, *class, departure_ms - payload));
            }
            (Frame::Ping(token), Some(delay_ms)) => {
                self.acks.insert((departure_ms + ROUND_TRIP_MS + delay_ms, link, *token));
            }
            _ => {}
        }
    }

    /// Sends a bundle of `byte_count` on link 0 every 100 ms. Returns the longest delay of one.
    fn send_bundles(&mut self, duration_ms: u64, byte_count: usize) -> u64 {
        let start_index = self.deliveries.len();
        for _ in 0..duration_ms / 100 {
            self.send_message(0, BUNDLE, byte_count);
            self.run_for(100);
        }
        let deliveries = self.deliveries[start_index..].iter();
        let bundles = deliveries.filter(|&&(_, class, _)| class == Class::Bundles);
        bundles.map(|&(_, _, delay_ms)| delay_ms).max().unwrap()
    }

    fn take_repair_bytes(&mut self) -> usize {
        self.scheduler.take_counters()["repair"].sent_bytes as usize
    }
}

fn poll_chunk(scheduler: &mut SendScheduler<usize, u64>, now_ms: u64) -> Option<(u64, usize)> {
    std::iter::from_fn(|| scheduler.poll_frame(now_ms, 0)).find_map(|frame| match frame {
        Frame::Chunk { payload, range, .. } => Some((payload, range.start)),
        Frame::Ping(_) | Frame::Ack(_) => None,
    })
}

#[test]
fn round_trip_excludes_the_host_delay_but_not_what_the_kernel_has_measured() {
    for (wait_ms, min_round_trip_ms, expected_ms) in [(0, 0, 300), (220, 0, 80), (4_000, 70, 70)] {
        let mut scheduler = Sender::new(vec![None]).scheduler;
        let Some(Frame::Ping(token)) = scheduler.poll_frame(0, 0) else { panic!("no ping") };
        let header = FrameHeader::Ack { token, wait_ms };
        assert_eq!(FrameHeader::from_bytes(header.to_bytes()), Some(header));
        scheduler.handle_ack(300, 0, token, HostDelay { wait_ms, min_round_trip_ms });
        assert_eq!(scheduler.get_round_trip(0).unwrap().latest_ms, expected_ms);
    }
}

#[test]
fn urgent_messages_overtake_a_repair_message_that_has_started() {
    let mut scheduler = Sender::new(vec![None]).scheduler;
    scheduler.enqueue(0, 0, REPAIR, 1 << 20, 1);
    assert_eq!(poll_chunk(&mut scheduler, 0), Some((1, 0)));
    scheduler.enqueue(0, 0, BUNDLE, CHUNK_BYTES + 1, 2);
    scheduler.enqueue(0, 0, BUNDLE, 0, 3);
    scheduler.enqueue(0, 0, CONTROL, 100, 4);
    let chunks = [(); 5].map(|()| poll_chunk(&mut scheduler, 0).unwrap());
    assert_eq!(chunks, [(4, 0), (2, 0), (2, CHUNK_BYTES), (3, 0), (1, CHUNK_BYTES)]);
}

#[test]
fn only_messages_that_have_not_started_expire() {
    let mut scheduler = Sender::new(vec![None]).scheduler;
    for (now_ms, payload) in [(0, 1), (0, 2), (1, 3)] {
        scheduler.enqueue(now_ms, 0, BUNDLE, 2 * CHUNK_BYTES, payload);
    }
    assert_eq!(poll_chunk(&mut scheduler, 1), Some((1, 0)));
    scheduler.handle_tick(1_000);
    assert_eq!(scheduler.count_queued_bytes(Class::Bundles), 3 * CHUNK_BYTES);
    let chunks = Vec::from_iter(std::iter::from_fn(|| poll_chunk(&mut scheduler, 1_000)));
    assert_eq!(chunks, [(1, CHUNK_BYTES), (3, 0), (3, CHUNK_BYTES)]);
    let sent_bytes = 4 * CHUNK_BYTES as u64;
    let expected = SendCounters { sent_messages: 2, sent_bytes, expired_messages: 1 };
    assert_eq!(scheduler.take_counters()["bundle"], expected);
}

#[test]
fn repeated_repair_is_dropped_while_its_original_is_being_sent() {
    let mut scheduler = Sender::new(vec![None]).scheduler;
    scheduler.enqueue(0, 0, REPAIR, 2 * CHUNK_BYTES, 1);
    assert_eq!(poll_chunk(&mut scheduler, 0), Some((1, 0)));
    for payload in [1, 2, 2] {
        scheduler.enqueue(0, 0, REPAIR, 2 * CHUNK_BYTES, payload);
    }
    assert_eq!(scheduler.count_queued_bytes(Class::Repair), 3 * CHUNK_BYTES);
}

#[test]
fn repair_fills_the_spare_uplink_without_delaying_bundles() {
    for repair_link_count in [1, 10, 299] {
        let mut sender = Sender::new(vec![Some(0); 300]);
        sender.run_for(1_000);
        (0..repair_link_count).for_each(|link| sender.send_message(link, REPAIR, 16 << 20));
        let bundle_bytes = 20 * UPLINK_BYTES_PER_MS;
        let delay_ms = sender.send_bundles(10_000, bundle_bytes);
        let (repair_bytes, spare_bytes) = (sender.take_repair_bytes(), 8_000 * UPLINK_BYTES_PER_MS);
        println!("{repair_link_count} links: {delay_ms} ms, {repair_bytes} of {spare_bytes} bytes");
        assert!(delay_ms <= 20 + 4 * TARGET_DELAY_MS);
        assert!(repair_bytes >= spare_bytes * 9 / 10);
    }
}

#[test]
fn many_short_transfers_are_not_limited_to_the_grant_rate() {
    let mut sender = Sender::new(vec![Some(0); 300]);
    sender.run_for(1_000);
    // 3 MB take 2 s of the spare uplink, and 12 s at the grant rate.
    (0..100).for_each(|link| sender.send_message(link, REPAIR, 30_000));
    let delay_ms = sender.send_bundles(3_000, 20 * UPLINK_BYTES_PER_MS);
    assert_eq!(sender.take_repair_bytes(), 100 * 30_000);
    assert!(delay_ms <= 20 + 4 * TARGET_DELAY_MS, "{delay_ms} ms");
}

#[test]
fn repair_keeps_the_grant_rate_on_a_path_that_is_always_late() {
    let mut sender = Sender::new(vec![Some(0); 100]);
    sender.run_for(1_000);
    sender.ack_delays_ms.fill(Some(10 * TARGET_DELAY_MS));
    (0..100).for_each(|link| sender.send_message(link, REPAIR, 16 << 20));
    sender.run_for(10_000);
    // A grant comes back halved again and again, so it is spent twice in all.
    let rate = sender.take_repair_bytes() as u64 / 10;
    assert!((GRANT_BYTES_PER_SECOND..3 * GRANT_BYTES_PER_SECOND).contains(&rate), "{rate}");
}

#[test]
fn peers_that_withhold_or_delay_acknowledgements_do_not_hold_up_another() {
    for ack_delay_ms in [None, Some(500)] {
        let mut sender = Sender::new(vec![Some(0); 300]);
        sender.run_for(500);
        sender.ack_delays_ms[1..100].fill(ack_delay_ms);
        (1..100).for_each(|link| sender.send_message(link, REPAIR, 16 << 20));
        sender.run_for(15_000);
        sender.send_message(299, REPAIR, 4 * GRANT_BYTES);
        sender.run_for(600);
        assert!(matches!(sender.deliveries[..], [(299, Class::Repair, _)]), "{ack_delay_ms:?}");
    }
}

#[test]
fn peers_that_fake_a_long_path_cannot_keep_the_uplink_full() {
    let mut sender = Sender::new(vec![Some(0); 30]);
    sender.ack_delays_ms[1..10].fill(Some(3_000));
    sender.run_for(3_500);
    sender.ack_delays_ms.fill(Some(0));
    (1..10).for_each(|link| sender.send_message(link, REPAIR, 16 << 20));
    let delay_ms = sender.send_bundles(20_000, 1_000);
    println!("{delay_ms} ms");
    assert!(delay_ms <= 1_000);
}

#[test]
fn silent_link_is_dead_after_the_timeout_unless_the_local_node_was_paused() {
    let mut sender = Sender::new(vec![Some(0); 3]);
    sender.run_for(500);
    sender.ack_delays_ms = vec![Some(0), None, Some(3_000)];
    sender.run_for(TIMING.timeout_ms);
    sender.now_ms += 60_000;
    assert_eq!(sender.scheduler.handle_tick(sender.now_ms), []);
    assert!(sender.dead_links.is_empty());
    sender.run_for(TIMING.interval_ms);
    assert_eq!(sender.dead_links, BTreeSet::from([1]));
}

#[test]
fn round_trip_follows_a_longer_route_and_ignores_a_guessed_token() {
    let mut sender = Sender::new(vec![Some(0)]);
    sender.run_for(1);
    sender.scheduler.handle_ack(1, 0, 0, HostDelay::default());
    sender.run_for(499);
    assert_eq!(sender.scheduler.get_round_trip(0).unwrap().min_ms, 80);
    sender.ack_delays_ms[0] = Some(100);
    sender.run_for(2_000);
    assert_eq!(sender.scheduler.get_uplink_delay_ms(), 100);
    sender.run_for(2_000);
    let expected = RoundTrip { latest_ms: 180, recent_min_ms: 180, min_ms: 80 };
    assert_eq!(sender.scheduler.get_round_trip(0), Some(expected));
    sender.run_for(60_000);
    assert_eq!(sender.scheduler.get_round_trip(0).unwrap().min_ms, 180);
}

#[test]
fn idle_links_of_300_members_cost_few_pings_and_a_change_of_many_shows_in_seconds() {
    let mut sender = Sender::new(vec![Some(0); 300]);
    sender.run_for(5_000);
    sender.ping_count = 0;
    sender.run_for(60_000);
    assert!(sender.ping_count <= 60 * 15, "{}", sender.ping_count);

    sender.ack_delays_ms[..100].fill(Some(100));
    sender.run_for(10_000);
    assert!(
        (0..100).all(|link| sender.scheduler.get_round_trip(link).unwrap().recent_min_ms == 180)
    );
    sender.ack_delays_ms[100..201].fill(None);
    sender.run_for(8_000);
    assert_eq!(sender.dead_links, BTreeSet::from_iter(100..201));
}

#[test]
fn requested_sweep_pings_every_link_within_a_second_and_is_not_repeated_at_once() {
    let mut sender = Sender::new(vec![Some(0); 300]);
    sender.run_for(5_000);
    let ping_counts = [(); 2].map(|()| {
        sender.ping_count = 0;
        sender.scheduler.request_sweep(sender.now_ms);
        sender.run_for(1_000 + TICK_MS / 2);
        sender.ping_count
    });
    assert!(ping_counts[0] >= 300 && ping_counts[1] <= 15, "{ping_counts:?}");
}

#[test]
fn single_dead_link_of_300_is_found_sooner_if_it_carries_a_payment() {
    let mut sender = Sender::new(vec![Some(0); 300]);
    sender.run_for(3_000);
    sender.ack_delays_ms[..2].fill(None);
    sender.send_message(0, BUNDLE, 100);
    sender.run_for(12_100);
    assert!(sender.dead_links.contains(&0));
    sender.run_for(22_000);
    assert_eq!(sender.dead_links, BTreeSet::from([0, 1]));
}

#[test]
fn passive_link_is_not_surveyed_and_must_answer_within_a_second_once_it_is_needed() {
    let timing = PingTiming::for_peers(300);
    let mut scheduler = SendScheduler::<u8, u8>::new(timing, 0);
    scheduler.open_link(0, 0);
    scheduler.set_passive(0, true);
    let Some(Frame::Ping(token)) = scheduler.poll_frame(0, 0) else { panic!("expected a ping") };
    scheduler.handle_ack(80, 0, token, HostDelay::default());
    let mut times_ms = (1..).map(|tick| tick * TICK_MS);
    for now_ms in times_ms.by_ref().take_while(|&now_ms| now_ms < 2 * timing.interval_ms) {
        assert!(scheduler.handle_tick(now_ms).is_empty());
        assert_eq!(scheduler.poll_frame(now_ms, 0), None, "at {now_ms} ms");
    }
    scheduler.set_passive(0, false);
    let tick_count =
        times_ms.take_while(|&now_ms| scheduler.handle_tick(now_ms).is_empty()).count();
    assert_eq!(tick_count as u64, 1_000 / TICK_MS - 1);
}
