//! Changes to what a Byzantine member's real node sends, here and in `kupari-byzantine`.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_protocol::history::HistoryStore;
use kupari_protocol::message::ClockMessage;
use kupari_protocol::message::{
    AggregationMessage, Bundle, CatchUpMessage, ChainMessage, Distance, FeedMessage, LinkQuality,
    Objection,
};
use kupari_protocol::{Node, PeerMessage};
use kupari_types::crypto::Endorsement;
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::mutate_bytes;
use kupari_types::{
    AccountId, Batch, Digest, MAX_LOCKED_HEADERS, MemberSet, PaymentList, PaymentProof,
};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::Behavior;
use crate::faults::CLOCK_ERRORS_MS;

/// Just within the shortest timeout, after a round on a uniform network.
const CERTIFICATE_DELAY_MS: u64 = 250;

/// What has reached the Byzantine members.
#[derive(Default)]
pub struct Observations {
    /// Oldest first.
    pub batches: Vec<Arc<Batch>>,
    /// The root and the first batch of each bundle, oldest first.
    bundles: VecDeque<(Digest, Arc<Batch>)>,
}

impl Observations {
    /// Keeps the batches in `message`.
    pub fn add_message(&mut self, message: &PeerMessage) {
        match message {
            PeerMessage::Aggregation(AggregationMessage::Submit(batch)) => {
                self.batches.push(batch.clone())
            }
            PeerMessage::Aggregation(AggregationMessage::Bundle(bundle))
            | PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle)) => {
                self.batches.extend(bundle.batches.iter().cloned());
                let root = bundle.build_tree().root();
                self.bundles.extend(bundle.batches.first().map(|batch| (root, batch.clone())));
            }
            _ => {}
        }
    }

    /// Keeps only the latest `count` batches and bundles.
    pub fn truncate(&mut self, count: usize) {
        self.batches.drain(..self.batches.len().saturating_sub(count));
        self.bundles.drain(..self.bundles.len().saturating_sub(count));
    }

    /// Returns a new, valid bundle of three of the latest `recent_count` batches.
    pub fn sample_bundle(&self, recent_count: usize, rng: &mut impl Rng) -> Option<Arc<Bundle>> {
        let recent = &self.batches[self.batches.len().saturating_sub(recent_count)..];
        let mut batches = Vec::from_iter(recent.sample(rng, 3).cloned());
        batches.sort_by_key(|batch| batch.header().payer);
        batches.dedup_by_key(|batch| batch.header().payer);
        (!batches.is_empty()).then(|| Arc::new(Bundle { batches }))
    }

    fn find_bundled_batch(&self, root: &Digest) -> Option<&Arc<Batch>> {
        self.bundles.iter().rfind(|(candidate, _)| candidate == root).map(|(_, batch)| batch)
    }
}

/// Falsifies the messages of one Byzantine member.
pub struct Corrupter<'a, R> {
    /// The member.
    pub sender: AccountId,
    /// The member that the message is for.
    pub recipient: AccountId,
    /// The honest member that has the current or the next turn as aggregator.
    pub honest_primary: Option<AccountId>,
    /// What the member does.
    pub behaviors: &'a [Behavior],
    /// All Byzantine members.
    pub coalition: &'a MemberSet,
    /// The material for false messages.
    pub observations: &'a Observations,
    /// The probability of a corruption that its victim can prove, which gets the sender banned.
    pub detectable_probability: f64,
    /// Shares cancel for the roots whose first byte is at most this, so that Byzantine members agree on them.
    pub max_cancelling_root_byte: u8,
    /// Returns a well-formed but invalid share. The offsets 1 and -1 cancel in a sum.
    pub shift_endorsement: &'a dyn Fn(&Endorsement, i64) -> Endorsement,
    /// Called for each message that a behavior changes, delays or drops.
    pub record_attack: &'a mut dyn FnMut(Behavior),
    /// Decides what to corrupt.
    pub rng: &'a mut R,
}

impl<R: Rng> Corrupter<'_, R> {
    /// Returns what the member sends instead of `message`, and a delay in milliseconds.
    pub fn corrupt_message(&mut self, mut message: PeerMessage) -> Option<(PeerMessage, u64)> {
        let mut delay_ms = 0;
        for &behavior in self.behaviors {
            let is_aggregating = matches!(
                message,
                PeerMessage::Aggregation(AggregationMessage::Bundle(_))
                    | PeerMessage::Aggregation(AggregationMessage::BundleNotice(..))
                    | PeerMessage::Aggregation(AggregationMessage::RelayedBundle(_))
                    | PeerMessage::Aggregation(AggregationMessage::Shard(_))
                    | PeerMessage::Aggregation(AggregationMessage::RelayedNotice(_))
                    | PeerMessage::Aggregation(AggregationMessage::RepairShards { .. })
                    | PeerMessage::Aggregation(AggregationMessage::Certificate { .. })
            );
            let mut is_dropped = false;
            match behavior {
                Behavior::Silence => is_dropped = true,
                Behavior::Withhold if is_aggregating && self.rng.random_bool(0.3) => {
                    is_dropped = true;
                }
                _ if self.is_withheld(behavior, &message) => is_dropped = true,
                Behavior::DelayCertificates if is_certificate(&message) => {
                    delay_ms = CERTIFICATE_DELAY_MS
                }
                Behavior::Stall if is_aggregating => delay_ms = self.rng.random_range(100..700),
                Behavior::LieAboutTime => {
                    let PeerMessage::Clock(ClockMessage::TimeAnswer { unix_ms, .. }) = &mut message
                    else {
                        continue;
                    };
                    // The error depends only on the time, so the coalition agrees on it.
                    let index = (*unix_ms / 10_000) as usize % CLOCK_ERRORS_MS.len();
                    *unix_ms = unix_ms.saturating_add_signed(CLOCK_ERRORS_MS[index]);
                    delay_ms = *[0, 0, 3_000, 20_000].choose(self.rng)?;
                }
                Behavior::SabotageRelaying => match &mut message {
                    PeerMessage::Aggregation(AggregationMessage::Shard(shard))
                        if self.rng.random() =>
                    {
                        let mut bytes = shard.bytes.to_vec();
                        mutate_bytes(&mut bytes, self.rng);
                        shard.bytes = bytes.into();
                    }
                    PeerMessage::Aggregation(AggregationMessage::Shard(_))
                    | PeerMessage::Aggregation(AggregationMessage::RelayedNotice(_))
                    | PeerMessage::Aggregation(AggregationMessage::RepairShards { .. })
                    | PeerMessage::Aggregation(AggregationMessage::RelayedBundle(_)) => {
                        is_dropped = true
                    }
                    _ => continue,
                },
                Behavior::WithholdRemittances => match &mut message {
                    PeerMessage::Feed(FeedMessage::Remittances { .. }) => is_dropped = true,
                    PeerMessage::Feed(FeedMessage::ReceiptPage(page)) => {
                        page.receipts.iter_mut().for_each(|receipt| receipt.remittances = None);
                    }
                    _ => continue,
                },
                Behavior::LieInCatchUp if self.rng.random() => {
                    if self.falsify_answer(&mut message).is_none() {
                        continue;
                    }
                }
                Behavior::MutateMessages if self.rng.random_bool(0.1) => {
                    let mut bytes = encode(&message);
                    mutate_bytes(&mut bytes, self.rng);
                    message = decode(&bytes).ok()?;
                }
                _ if self.falsify_contents(behavior, &mut message).is_some() => {}
                _ => continue,
            }
            (self.record_attack)(behavior);
            if is_dropped {
                return None;
            }
        }
        Some((message, delay_ms))
    }

    fn is_withheld(&self, behavior: Behavior, message: &PeerMessage) -> bool {
        use AggregationMessage::{
            Bundle, BundleNotice, CollectedCertificate, Collectors, Endorse, PartialSum, Reduce,
            RelayedBundle, RelayedNotice, RepairShards, Shard, Submit,
        };
        use Behavior::{
            DelayCertificates, HideParents, LockAtHalf, ServeMinority, WithholdService,
        };
        let is_honest_recipient = !self.coalition.contains(self.recipient);
        let PeerMessage::Aggregation(aggregation) = message else {
            let is_repair = matches!(message, PeerMessage::CatchUp(CatchUpMessage::CutReply(_)));
            return is_honest_recipient && behavior == WithholdService && is_repair;
        };
        let is_proposal = matches!(aggregation, Bundle(_) | Reduce { .. });
        let is_in_minority = || {
            let accomplice_count =
                self.coalition.iter().take_while(|&it| it < self.recipient).count();
            self.recipient.index() - accomplice_count < self.coalition.len() + 2
        };
        is_honest_recipient
            && match (behavior, aggregation) {
                (
                    WithholdService,
                    Endorse { .. }
                    | Shard(_)
                    | RelayedNotice(_)
                    | RepairShards { .. }
                    | RelayedBundle(_)
                    | PartialSum(_)
                    | CollectedCertificate { .. },
                ) => true,
                // The bundle goes out whole, and relays would show it to everybody.
                (ServeMinority | LockAtHalf | HideParents, BundleNotice(..)) => true,
                // An honest collector would publish the certificate.
                (DelayCertificates | ServeMinority | LockAtHalf | HideParents, Collectors(_)) => {
                    true
                }
                (HideParents, _) if is_proposal && Some(self.recipient) == self.honest_primary => {
                    false
                }
                (HideParents, _) if is_certificate(message) => {
                    Some(self.recipient) != self.honest_primary
                        && (self.sender.0 % 2 == 1 || !is_in_minority())
                }
                (ServeMinority | HideParents, _) if is_proposal || is_certificate(message) => {
                    !is_in_minority()
                }
                (LockAtHalf, _) => {
                    is_certificate(message) || is_proposal && self.recipient.0 % 2 == 1
                }
                (HideParents, Submit(batch)) => batch.header().index.is_multiple_of(2),
                _ => false,
            }
    }

    /// Returns `None` if `message` stays as it is.
    fn falsify_contents(&mut self, behavior: Behavior, message: &mut PeerMessage) -> Option<()> {
        let is_due = self.rng.random_bool(self.detectable_probability);
        match (behavior, &mut *message) {
            (
                Behavior::ForgeCertificates,
                PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, .. }),
            ) if is_due => {
                let certificate = Arc::make_mut(certificate);
                match self.rng.random() {
                    true => certificate.signers = self.coalition.clone(),
                    false => {
                        certificate.aggregate = (self.shift_endorsement)(&certificate.aggregate, 1)
                    }
                }
            }
            (
                Behavior::InvalidShares,
                PeerMessage::Aggregation(AggregationMessage::Endorse { endorsement, .. }),
            ) if is_due => {
                endorsement.0[self.rng.random_range(0..16)] ^= 1;
            }
            (
                Behavior::CancellingShares,
                PeerMessage::Aggregation(AggregationMessage::Endorse { root, endorsement, .. }),
            ) if root.0[0] <= self.max_cancelling_root_byte => {
                let rank =
                    self.coalition.iter().take_while(|&member| member != self.sender).count();
                *endorsement = (self.shift_endorsement)(endorsement, [1, -1][rank % 2]);
            }
            (
                Behavior::FalseRefusals,
                PeerMessage::Aggregation(AggregationMessage::Endorse { root, .. }),
            ) => {
                let batch = self.observations.find_bundled_batch(root)?;
                let conflicting = self.observations.batches.choose(self.rng).filter(|_| is_due);
                let conflict = conflicting.map(|conflicting| conflicting.signed().clone());
                let objections = vec![Objection { payer: batch.header().payer, conflict }];
                *message = PeerMessage::Aggregation(AggregationMessage::Refuse {
                    root: *root,
                    objections,
                });
            }
            (
                Behavior::ObjectWithoutProof,
                PeerMessage::Aggregation(AggregationMessage::Endorse { root, .. }),
            ) if !self.coalition.contains(self.recipient) => {
                // Together, the coalition names the payers with the lowest ids, which are the busiest.
                let rank =
                    self.coalition.iter().take_while(|&member| member != self.sender).count();
                let mut honest_members =
                    (0..).map(AccountId).filter(|&it| !self.coalition.contains(it));
                let payers = honest_members.nth(rank).into_iter().collect();
                *message = AggregationMessage::Defer { root: *root, payers }.into();
            }
            (
                Behavior::LieAboutLinks,
                PeerMessage::Aggregation(AggregationMessage::LinkReport { report, .. }),
            ) => {
                use LinkQuality::{Distant, Good, LowBandwidth, Overloaded};
                let (report, max_ms) = (Arc::make_mut(report), *[1, 1_000].choose(self.rng)?);
                report.distances.fill_with(|| Distance::from_ms(self.rng.random_range(0..max_ms)));
                report.broadcast_delay_ms = *[0, u16::MAX].choose(self.rng)?;
                report.quality =
                    *[Good, Good, Distant, LowBandwidth, Overloaded].choose(self.rng)?;
            }
            (
                Behavior::MutateMessages,
                PeerMessage::Aggregation(AggregationMessage::Submit(batch)),
            ) if self.rng.random_bool(0.3) => {
                let other = self.observations.batches.choose(self.rng)?;
                *batch = Arc::new(Batch::new(batch.signed().clone(), other.payments().clone()));
            }
            (
                Behavior::MutateMessages,
                PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle)),
            ) if self.rng.random() => {
                let batch = Arc::make_mut(bundle).batches.first_mut()?;
                let payments = PaymentList::new([(self.sender, 1)]);
                *batch = Arc::new(Batch::new(batch.signed().clone(), payments));
            }
            _ => return None,
        }
        Some(())
    }

    /// Returns `None` if `message` is not an answer to a member that is catching up.
    fn falsify_answer(&mut self, message: &mut PeerMessage) -> Option<()> {
        let rng = &mut *self.rng;
        match message {
            // A part of a solvent cut need not be solvent.
            PeerMessage::CatchUp(CatchUpMessage::CutReply(update)) => {
                update.unpack_batches().expect("the node has packed them");
                update.entries.retain(|_| rng.random());
                update.batches.retain(|_| rng.random());
            }
            PeerMessage::CatchUp(CatchUpMessage::LockReport(report)) => {
                match rng.random_range(0..4) {
                    0 => report.later_heads = vec![(AccountId(0), u64::MAX)],
                    1 => report.later_heads.clear(),
                    2 => report.locks.truncate(rng.random_range(0..=report.locks.len() / 2)),
                    _ => {
                        let batches: Vec<_> =
                            self.observations.batches.iter().rev().take(8).collect();
                        let start = rng.random_range(0..=batches.len());
                        let chain = batches[start..].iter().take(MAX_LOCKED_HEADERS);
                        report.locks = chain.map(|&batch| batch.clone()).collect();
                    }
                }
            }
            PeerMessage::Feed(FeedMessage::ReceiptPage(page)) => match rng.random_range(0..4) {
                0 => page.receipts.retain(|_| rng.random()),
                1 => page.receipts.reverse(),
                2 => page.next_sequence = *[0, u64::MAX].choose(rng).expect("two options"),
                _ => {
                    for receipt in &mut page.receipts {
                        receipt.remittances = None;
                        if let PaymentProof::Legacy(chunks) = &mut receipt.payments {
                            chunks.truncate(1);
                        }
                    }
                }
            },
            PeerMessage::Chain(ChainMessage::Announce(heads)) => {
                heads.iter_mut().for_each(|(_, index)| *index = index.saturating_add(1_000));
            }
            _ => return None,
        }
        Some(())
    }
}

fn is_certificate(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Aggregation(AggregationMessage::Certificate { .. }))
}

/// Sends a member's bundles whole, if its behaviors need them to reach some honest members. The accomplices
/// would not relay their shards to those.
#[derive(Default)]
pub struct RelayBypass {
    latest_digest: Digest,
}

impl RelayBypass {
    /// Returns the bundle that `message` is the first to announce, which the caller broadcasts too.
    pub fn find_bundle<H: HistoryStore>(
        &mut self,
        node: &Node<H>,
        behaviors: &[Behavior],
        message: &PeerMessage,
    ) -> Option<PeerMessage> {
        use Behavior::{HideParents, LockAtHalf, ServeMinority};
        let PeerMessage::Aggregation(AggregationMessage::BundleNotice(notice, _)) = message else {
            return None;
        };
        let is_needed =
            behaviors.iter().any(|it| matches!(it, HideParents | LockAtHalf | ServeMinority))
                && std::mem::replace(&mut self.latest_digest, notice.digest) != notice.digest;
        let bundle = node.find_relayed_bundle(&notice.digest).filter(|_| is_needed)?;
        Some(AggregationMessage::Bundle(bundle.clone()).into())
    }
}

/// Returns whether an aggregator with [`Behavior::Censor`] ignores `message`.
pub fn is_censored(from: AccountId, message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_))) && from.0 % 2 == 1
}
