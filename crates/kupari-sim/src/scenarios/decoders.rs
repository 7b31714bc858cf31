//! Fuzzes the decoders of everything that nodes send, starting from the traffic of random runs.

mod golden;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::message::{AggregationMessage, Objection};
use kupari_protocol::{PeerMessage, SiblingMessage};
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::{fuzz_decoder, iter_generated_values};
use kupari_types::{AccountId, Digest};

use super::{BYZANTINE, create_config, start_network};
use crate::Config;
use crate::report::{Outcome, Violation};
use crate::simulation::Simulation;

const MAX_SAMPLE_BYTES: usize = 8_192;

/// One encoding for each variant, which is the first byte, and each power of two of the length.
type Samples = BTreeMap<(u8, u32), Vec<u8>>;

#[derive(Clone, Default)]
struct Corpus(Rc<RefCell<Samples>>);

impl Corpus {
    fn add_message(&self, message: &impl BorshSerialize) {
        let bytes = encode(message);
        if bytes.len() < MAX_SAMPLE_BYTES {
            self.0.borrow_mut().insert((bytes[0], bytes.len().ilog2()), bytes);
        }
    }

    fn count_variants(&self) -> usize {
        BTreeSet::from_iter(self.0.borrow().keys().map(|&(variant, _)| variant)).len()
    }

    fn fuzz_samples<T: BorshSerialize + BorshDeserialize>(&self) {
        for bytes in self.0.borrow().values() {
            fuzz_decoder(&decode::<T>(bytes).unwrap(), drop);
        }
    }
}

/// Returns samples of the peer messages and of the sibling messages of random runs.
fn record_traffic(
    observe_sibling: impl Fn(&SiblingMessage) + Clone + 'static,
) -> Result<(Corpus, Corpus), Violation> {
    let (peer_corpus, sibling_corpus) = (Corpus::default(), Corpus::default());
    let is_complete = || peer_corpus.count_variants() >= 20 && sibling_corpus.count_variants() >= 5;
    for seed in (0..).take_while(|&seed| seed < 12 || !is_complete()) {
        assert!(seed < 300, "some variants of message never occur");
        let config = Config::from_seed(seed, None);
        let duration_ms = config.fault_phase_ms;
        let mut simulation = Simulation::new(config)?;
        let corpus = peer_corpus.clone();
        simulation.set_filter(move |_, _, message| {
            corpus.add_message(message);
            true
        });
        let (corpus, observe_sibling) = (sibling_corpus.clone(), observe_sibling.clone());
        simulation.network.sibling_observer = Some(Box::new(move |message| {
            corpus.add_message(message);
            observe_sibling(message);
        }));
        simulation.run_for(duration_ms)?;
    }
    Ok((peer_corpus, sibling_corpus))
}

#[test]
fn fuzz_peer_and_sibling_messages() -> Outcome {
    let (peer_corpus, sibling_corpus) = record_traffic(|_| {})?;
    peer_corpus.fuzz_samples::<PeerMessage>();
    sibling_corpus.fuzz_samples::<SiblingMessage>();
    Ok(())
}

#[test]
fn fuzz_generated_messages_of_a_dishonest_member_stop_no_honest_one() -> Outcome {
    let mut config = create_config(4, 1);
    // Otherwise the first invalid message would keep all others from their handlers.
    config.tuning.ban_ms = 0;
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    let (honest_members, mut tags) =
        (Vec::from_iter(simulation.iter_honest_members()), BTreeSet::new());
    for tag in 0..=u8::MAX {
        for (message, _) in iter_generated_values::<PeerMessage>(&[tag], 30) {
            assert_eq!(decode::<PeerMessage>(&encode(&message)).unwrap(), message);
            simulation.send_as_member(BYZANTINE, &honest_members, message);
            simulation.run_for(10)?;
            tags.insert(tag);
        }
    }
    assert!(tags.len() > 40, "only the tags {tags:?} were generated");
    simulation.finish()
}

/// Without the limit, a 16 MiB refusal would decode to more than 500 MiB.
#[test]
fn list_of_empty_items_is_limited_to_the_largest_bundle() {
    for (count, is_expected) in [(4_096, true), (4_097, false)] {
        let objections = vec![Objection { payer: AccountId(0), conflict: None }; count];
        let message = PeerMessage::Aggregation(AggregationMessage::Refuse {
            root: Digest::default(),
            objections,
        });
        assert_eq!(decode::<PeerMessage>(&encode(&message)).is_ok(), is_expected);
    }
}
