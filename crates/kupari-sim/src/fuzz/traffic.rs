//! Records the network's messages for replay, and mutes the dishonest member's own node.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use kupari_protocol::PeerMessage;
use kupari_types::AccountId;
use kupari_types::testing::generate_value;
use rand::RngExt;

use super::{Attacker, DISHONEST};
use crate::report::Outcome;
use crate::simulation::Simulation;

const MAX_SAMPLE_COUNT: usize = 4;

/// Which messages of the dishonest member's node are dropped.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Muting {
    Nothing,
    /// Its chain then has only the fuzzer's batches.
    #[default]
    Aggregation,
    /// Requests then stay open for the fuzzer's answers.
    Everything,
}

/// A message's type, and whether the dishonest member's node has sent it.
type SampleKey = (&'static str, bool);

#[derive(Default)]
struct Traffic {
    muting: Muting,
    /// The latest messages with their senders and recipients, newest first.
    samples: BTreeMap<SampleKey, VecDeque<([AccountId; 2], PeerMessage)>>,
}

#[derive(Clone, Default)]
pub(super) struct SharedTraffic(Rc<RefCell<Traffic>>);

impl SharedTraffic {
    pub fn attach(simulation: &mut Simulation) -> Self {
        let shared = Self::default();
        let traffic = shared.0.clone();
        simulation.network.filter = Some(Box::new(move |from, to, message| {
            let traffic = &mut *traffic.borrow_mut();
            let key = (message.get_traffic().name, from == DISHONEST);
            let samples = traffic.samples.entry(key).or_default();
            samples.truncate(MAX_SAMPLE_COUNT - 1);
            samples.push_front(([from, to], message.clone()));
            from != DISHONEST
                || match traffic.muting {
                    Muting::Nothing => true,
                    Muting::Aggregation => !matches!(message, PeerMessage::Aggregation(_)),
                    Muting::Everything => false,
                }
        }));
        shared
    }

    /// Returns the previous value.
    pub fn replace_muting(&self, muting: Muting) -> Muting {
        std::mem::replace(&mut self.0.borrow_mut().muting, muting)
    }

    /// Returns the latest message of the type `name` that an honest member has sent, with that member.
    pub fn find_latest(&self, name: &'static str) -> Option<(AccountId, PeerMessage)> {
        let ([from, _], message) = self.0.borrow().samples.get(&(name, false))?.front()?.clone();
        Some((from, message))
    }
}

impl Attacker {
    pub(super) fn change_muting(&mut self) -> Outcome {
        let muting = self.choose(&[Muting::Nothing, Muting::Aggregation, Muting::Everything]);
        self.traffic.replace_muting(muting);
        Ok(())
    }

    /// Sends messages of any tag, whose fields are drawn as their decoders read them.
    pub(super) fn send_generated_messages(&mut self) -> Outcome {
        let recipients = self.choose_recipients();
        for _ in 0..64 {
            if let Some((message, _)) =
                generate_value::<PeerMessage>(&[self.rng.random()], &mut self.rng)
            {
                self.send_message(&recipients, message);
                self.simulation.run_for(2)?;
            }
        }
        Ok(())
    }

    /// Sends a recent message of any type and member again, usually mutated. Those of the member's own node
    /// have the nonces that their recipients expect.
    pub(super) fn replay_message(&mut self) -> Outcome {
        let traffic = self.traffic.0.clone();
        let key = self.choose(&Vec::from_iter(traffic.borrow().samples.keys().copied()));
        let samples = Vec::from(traffic.borrow().samples[&key].clone());
        let ([from, to], message) = self.choose(&samples);
        for _ in 0..self.choose(&[1, 4, 16]) {
            if let Some(message) = self.transmit_value(&message, 0.9) {
                self.simulation.report.increment("fuzz: replay");
                self.send_message(&[if to == DISHONEST { from } else { to }], message);
            }
        }
        self.simulation.run_for(10)
    }
}
