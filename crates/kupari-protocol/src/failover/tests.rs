use std::collections::VecDeque;

use kupari_replication::{Exclusion, WitnessRequest};
use kupari_types::crypto::{Signature, Signer};
use kupari_types::ledger::WriterRecord;
use kupari_types::testing::TestNetwork;
use kupari_types::{Cut, SignedHeader};

use super::*;
use crate::SiblingMessage;
use crate::message::{NodeMessage, Register, SignedRequest, WitnessMessage};

const PAIR: AccountId = AccountId(0);

fn create_store(ballot: u64) -> WitnessRequest {
    WitnessRequest::Store(WriterRecord { ballot, ..WriterRecord::default() })
}

fn create_unsigned(request: WitnessRequest) -> SignedRequest {
    SignedRequest { request, signature: Signature([0; 64]) }
}

/// The nodes of one witness.
#[derive(Default)]
struct WitnessMember {
    nodes: Vec<Option<Witness>>,
    disks: Vec<WitnessTable>,
    stalled_disk: Option<usize>,
    boot_count: u64,
}

impl WitnessMember {
    fn start(node_count: usize) -> Self {
        let (nodes, disks) = (0..node_count).map(|_| (None, WitnessTable::default())).unzip();
        let mut member = Self { nodes, disks, ..Self::default() };
        (0..node_count).for_each(|index| member.restart_node(index));
        member.run_until_idle(0, VecDeque::new());
        member
    }

    fn restart_node(&mut self, index: usize) {
        self.boot_count += 1;
        let siblings = (0..self.nodes.len() as u8).filter(|&other| usize::from(other) != index);
        let node =
            self.nodes[index].insert(Witness::new(self.boot_count << 32, siblings.collect()));
        node.load_table(self.disks[index].clone());
    }

    /// Performs the `effects` of node `index` and all that follow. Returns, for each reply, whether
    /// it is complete and the ballot of its record.
    fn run_until_idle(&mut self, index: usize, effects: VecDeque<Effect>) -> Vec<(bool, u64)> {
        let (mut queues, mut replies) = (vec![VecDeque::new(); self.nodes.len()], Vec::new());
        queues[index] = effects;
        for index in (0..self.nodes.len()).cycle().take(30) {
            let Some(node) = &mut self.nodes[index] else { continue };
            node.advance(0, &mut queues[index]);
            for effect in std::mem::take(&mut queues[index]) {
                match effect {
                    Effect::StoreWitnessTable(table) if self.stalled_disk != Some(index) => {
                        self.disks[index] = table;
                        self.nodes[index].as_mut().unwrap().handle_table_stored();
                    }
                    Effect::SendSibling { to, message: SiblingMessage::Witness(message) } => {
                        let to = usize::from(to);
                        if let Some(sibling) = &mut self.nodes[to] {
                            sibling.handle_sibling_message(
                                index as u8,
                                *message,
                                None,
                                &mut queues[to],
                            );
                        }
                    }
                    Effect::SendPeer {
                        message: PeerMessage::Node(NodeMessage::Failover(message)),
                        ..
                    } => {
                        let FailoverMessage::Reply { is_complete, register, .. } = *message else {
                            panic!("a witness sent {message:?}")
                        };
                        let records = register.iter_requests().filter_map(|kept| kept.get_record());
                        replies.push((is_complete, records.max().unwrap_or_default().ballot));
                    }
                    _ => {}
                }
            }
        }
        replies
    }

    /// Gives the running nodes other than `replica` an agreed exclusion of it.
    fn agree_on_exclusion(&mut self, replica: u8) {
        let others = (0..).zip(&mut self.nodes).filter(|(index, _)| *index != replica);
        for node in others.filter_map(|(_, node)| node.as_mut()) {
            node.set_exclusion(Some(Exclusion { replica, index: 0, is_agreed: true }));
        }
    }

    /// Like `agree_on_exclusion`, and lets those nodes exchange their tables.
    fn exclude_node(&mut self, replica: u8) {
        self.agree_on_exclusion(replica);
        self.run_until_idle(0, VecDeque::new());
    }

    fn call_node(&mut self, index: usize, request: WitnessRequest) -> Vec<(bool, u64)> {
        self.run_until_idle(index, VecDeque::new());
        let (node, mut effects) = (self.nodes[index].as_mut().unwrap(), VecDeque::new());
        node.handle_request(0, PAIR, create_unsigned(request), None, &mut effects);
        self.run_until_idle(index, effects)
    }
}

#[test]
fn reply_is_complete_only_once_a_majority_of_disks_have_the_request() {
    let cases: [(usize, Option<usize>, &[bool]); 7] = [
        (1, None, &[true]),
        (1, Some(0), &[]),
        (2, None, &[false, true]),
        (2, Some(1), &[false]),
        (2, Some(0), &[]),
        (3, Some(1), &[true]),
        (3, Some(0), &[]),
    ];
    for (node_count, stalled_disk, expected) in cases {
        let mut member = WitnessMember { stalled_disk, ..WitnessMember::start(node_count) };
        let expected: Vec<_> = expected.iter().map(|&is_complete| (is_complete, 5)).collect();
        assert_eq!(member.call_node(0, create_store(5)), expected, "{node_count} {stalled_disk:?}");
    }
}

#[test]
fn restarted_node_replies_only_after_merging_its_siblings_copy() {
    let mut member = WitnessMember::start(2);
    member.call_node(0, create_store(5));
    (member.nodes[1], member.disks[0]) = (None, WitnessTable::default());
    member.restart_node(0);
    assert_eq!(member.call_node(0, WitnessRequest::Prepare(6)), []);

    member.restart_node(1);
    member.nodes[0].as_mut().unwrap().handle_sibling_link();
    assert_eq!(member.call_node(0, WitnessRequest::Prepare(6)), [(false, 5), (true, 5)]);
}

#[test]
fn restarted_sole_writer_gives_partial_replies_at_once() {
    let mut member = WitnessMember::start(2);
    member.nodes[1] = None;
    member.nodes[0].as_mut().unwrap().set_sole_writer(true);
    member.call_node(0, create_store(5));
    member.restart_node(0);
    assert_eq!(member.call_node(0, WitnessRequest::Prepare(6)), [(false, 5)]);
}

#[test]
fn sole_writer_without_a_stored_table_gives_partial_replies() {
    let mut member = WitnessMember::start(2);
    member.nodes[1] = None;
    member.restart_node(0);
    member.nodes[0].as_mut().unwrap().note_registered_writer();
    assert_eq!(member.call_node(0, create_store(5)), [(false, 5)]);
    assert!(!member.disks[0].is_sole_writer);
}

#[test]
fn partner_refills_a_wiped_node_with_what_it_confirmed_with_the_excluded_node() {
    let mut member = WitnessMember::start(3);
    let disconnected = member.nodes[0].take();
    assert_eq!(member.call_node(1, create_store(5)), [(true, 5)]);
    (member.nodes[0], member.nodes[2]) = (disconnected, None);
    member.exclude_node(2);

    member.disks[1] = WitnessTable::default();
    member.restart_node(1);
    assert_eq!(member.call_node(0, WitnessRequest::Prepare(6)), []);
    member.exclude_node(2);
    assert_eq!(member.call_node(0, WitnessRequest::Prepare(6)), [(true, 5)]);
}

#[test]
fn witness_keeps_a_record_if_a_disk_is_lost_right_after_an_exclusion() {
    let mut member = WitnessMember::start(3);
    let disconnected = member.nodes[0].take();
    assert_eq!(member.call_node(1, create_store(5)), [(true, 5)]);
    (member.nodes[0], member.nodes[2]) = (disconnected, None);
    member.agree_on_exclusion(2);

    member.disks[1] = WitnessTable::default();
    member.restart_node(1);
    member.exclude_node(2);
    let replies = member.call_node(0, WitnessRequest::Prepare(6));
    assert!(!replies.contains(&(true, 0)), "a complete reply lacks a confirmed record");

    member.restart_node(2);
    member.nodes[1].as_mut().unwrap().handle_sibling_link();
    assert_eq!(member.call_node(1, WitnessRequest::Prepare(6)), [(true, 5)]);
}

#[test]
fn excluded_node_completes_no_request() {
    let mut member = WitnessMember::start(3);
    member.exclude_node(2);
    assert_eq!(member.call_node(2, create_store(5)), []);
}

#[test]
fn reply_to_another_node_reveals_its_record_only_if_signed() {
    let network = TestNetwork::new(4, 0);
    let signer = network.keys[0].clone();
    let message = SignedRequest::get_signed_message(&network.membership, &create_store(5));
    let genuine = SignedRequest { request: create_store(5), signature: signer.sign(&message) };
    let mut caller = WitnessCaller::new(network.membership, PAIR, signer);
    let replies = [(1, create_unsigned(create_store(8))), (2, genuine), (3, genuine)];
    let ballots = replies.map(|(witness, signed)| {
        let mut register = Register::default();
        register.add_request(signed);
        caller.find_new_record(AccountId(witness), register).map(|record| record.ballot)
    });
    assert_eq!(ballots, [None, Some(5), None]);
}

#[test]
fn quorum_counts_each_member_once_and_takes_only_signed_records() {
    let network = TestNetwork::new(7, 0);
    let (signer, request) = (network.keys[0].clone(), WitnessRequest::Prepare(9));
    let message = SignedRequest::get_signed_message(&network.membership, &create_store(5));
    let genuine = SignedRequest { request: create_store(5), signature: signer.sign(&message) };
    let mut caller = WitnessCaller::new(network.membership, PAIR, signer);
    caller.advance(0, Some(request), &Default::default(), &mut VecDeque::new());
    let mut add_reply = |witness, request, is_complete, kept| {
        let mut register = Register::default();
        register.add_request(kept);
        let quorum = caller.handle_reply(AccountId(witness), request, is_complete, register);
        quorum.map(|quorum| (quorum.is_complete, quorum.record.ballot))
    };
    assert_eq!(add_reply(1, request, true, create_unsigned(create_store(8))), None);
    assert_eq!(add_reply(6, WitnessRequest::Prepare(7), true, genuine), None);
    for witness in [2, 2, 3, 4] {
        assert_eq!(add_reply(witness, request, true, genuine), None);
    }
    assert_eq!(add_reply(5, request, true, genuine), Some((false, 5)));
    assert_eq!(add_reply(6, request, false, genuine), Some((false, 5)));
    assert_eq!(add_reply(6, request, true, genuine), Some((true, 5)));
}

#[test]
fn header_in_a_reply_counts_only_if_the_member_has_signed_it() {
    let network = TestNetwork::new(5, 0);
    let mut cut = Cut::new(&network.membership);
    let [first, second] = [(); 2].map(|()| network.pay(&mut cut, PAIR, &[]).signed().clone());
    let forged = SignedHeader { signature: first.signature, ..second.clone() };
    let foreign = network.pay(&mut cut, AccountId(2), &[]).signed().clone();
    let mut caller = WitnessCaller::new(network.membership, PAIR, network.keys[0].clone());
    let replies =
        [(1, &forged), (2, &foreign), (3, &first), (4, &first), (1, &second), (4, &second)];
    let results =
        replies.map(|(witness, signed)| caller.check_new_header(AccountId(witness), signed));
    assert_eq!(results, [false, false, true, false, false, true]);
}

#[test]
fn follower_counts_a_passive_link_toward_its_uplink_only_after_an_answer() {
    let membership = TestNetwork::new(4, 0).membership;
    let mut rng = rand::SeedableRng::seed_from_u64(0);
    let (mut uplink, mut effects) = (UplinkMonitor::default(), VecDeque::new());
    (1..4).for_each(|member| uplink.add_connected(AccountId(member)));
    uplink.confirm_passive_links(1, &mut effects);
    assert_eq!(effects.len(), 3);
    for (member, expected_uplink) in [(1, false), (2, true)] {
        uplink.handle_pong(AccountId(member));
        let has_uplink = uplink.advance(0, &membership, (PAIR, 1), &mut rng, &mut effects);
        assert_eq!(has_uplink, expected_uplink);
    }
}

#[test]
fn report_waits_for_the_durable_stop_and_for_no_later_request() {
    let (mut witness, effects) = (Witness::new(0, Vec::new()), &mut VecDeque::new());
    let stop = WitnessMessage::Fetch { nonce: 0, next_version: 1 };
    witness.handle_sibling_message(1, stop, None, effects);
    witness.advance(0, effects);
    witness.handle_request(0, PAIR, create_unsigned(create_store(1)), None, effects);
    assert_eq!(witness.list_final_requests(), None);
    witness.handle_table_stored();
    assert!(
        witness.list_final_requests().unwrap().contains(&(PAIR, create_unsigned(create_store(1))))
    );
}
