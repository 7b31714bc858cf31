//! The messages that a hostile payer makes up, here and in `kupari-byzantine`.

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{AggregationMessage, Bundle};
use kupari_types::crypto::Signer;
use kupari_types::{AccountId, Batch, Cut, Membership, PaymentList};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// Long enough for the witnesses to lock the first header.
const SUBMISSION_DELAY_MS: u64 = 300;
const WITNESS_COUNT: usize = 2;

/// Plays [`Behavior::SpoilBundles`](super::Behavior::SpoilBundles), once.
pub struct Spoiler {
    /// When it next acts.
    due_ms: u64,
    /// The header that the witnesses do not have.
    batch: Option<Arc<Batch>>,
}

impl Spoiler {
    /// The attack begins at `start_ms`.
    pub fn new(start_ms: u64) -> Self {
        Self { due_ms: start_ms, batch: None }
    }

    /// Returns the messages that are due from `payer`, with their recipients. `honest_members` are in
    /// the order of their turns, from the current one.
    pub fn poll_messages(
        &mut self,
        now_ms: u64,
        (membership, cut): (&Membership, &Cut),
        (payer, signer): (AccountId, &dyn Signer),
        honest_members: &[AccountId],
        rng: &mut impl Rng,
    ) -> Vec<(AccountId, PeerMessage)> {
        if now_ms < self.due_ms {
            return Vec::new();
        }
        let (primaries, others) = honest_members.split_at(honest_members.len().min(2));
        if let Some(batch) = self.batch.take() {
            self.due_ms = u64::MAX;
            let message = PeerMessage::from(AggregationMessage::Submit(batch));
            return Vec::from_iter(primaries.first().map(|&primary| (primary, message)));
        }
        let [locked, submitted] = [(); 2].map(|()| {
            let header = cut.create_skip_header(payer, 0, rng.random());
            Arc::new(Batch::new(header.sign(membership, signer), PaymentList::default()))
        });
        (self.due_ms, self.batch) = (now_ms + SUBMISSION_DELAY_MS, Some(submitted));
        let message =
            PeerMessage::from(AggregationMessage::Bundle(Bundle { batches: vec![locked] }.into()));
        others.sample(rng, WITNESS_COUNT).map(|&witness| (witness, message.clone())).collect()
    }
}
