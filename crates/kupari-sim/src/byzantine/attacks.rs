//! An adversary that holds every Byzantine key and knows every endorsement that was ever made.

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::{AggregationMessage, Bundle, ChainMessage};
use kupari_types::crypto::Signer;
use kupari_types::ledger::Transaction;
use kupari_types::{
    AccountId, Batch, Certificate, Cut, CutEntry, Digest, Head, Header, MAX_LOCKED_HEADERS,
    MemberSet, PaymentList,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Behavior, Observations};
use crate::client::AMOUNT_UNIT;
use crate::crypto::RecordingSigner;
use crate::report::Outcome;
use crate::simulation::{Event, Simulation};

const MEAN_ATTACK_INTERVAL_MS: u64 = 150;
/// How many of the latest seen batches are searched for a batch's ancestors.
const MAX_CHAIN_SEARCH_COUNT: usize = 200;
const MAX_PROPOSAL_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct Adversary {
    pub observations: Observations,
    /// The adversary's own bundles with their aggregators, until it reveals their certificates.
    proposals: Vec<(AccountId, Arc<Bundle>)>,
    /// A bundle that the honest members cannot certify alone, until the ledger is shown it.
    ledger_only_bundle: Option<Arc<Bundle>>,
}

impl Adversary {
    pub(super) fn observe_message(
        &mut self,
        message: &PeerMessage,
        owned: &MemberSet,
        to: AccountId,
    ) {
        // A bundle reaches all of them, and is kept once.
        let is_first = matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_)))
            || owned.iter().next() == Some(to);
        if owned.contains(to) && is_first {
            self.observations.add_message(message);
        }
    }
}

impl Simulation {
    pub fn run_adversary(&mut self) -> Outcome {
        let Some(member) = self.checker.byzantine.iter().choose(&mut self.rng) else {
            return Ok(());
        };
        self.schedule_with_jitter(MEAN_ATTACK_INTERVAL_MS, Event::RunAdversary);
        self.reveal_random_certificate();
        if let Some(bundle) = self.adversary.ledger_only_bundle.clone()
            && self.show_certificate_to_ledger(&bundle)
        {
            self.adversary.ledger_only_bundle = None;
            self.report.increment("attack: certificate shown only to the ledger");
        }
        let behaviors = &self.config.members[member.index()].behaviors;
        let behavior = *behaviors.choose(&mut self.rng).expect("a Byzantine member has one");
        // Slashing and closing end a payer's chain, so most runs should not start with them.
        let is_rare_attack_due = self.rng.random_bool(0.1);
        let name = match behavior {
            Behavior::Flood if self.rng.random() => self.propose_seen_chain(member),
            Behavior::Flood => self.propose_seen_batches(member),
            // Balances must come to rest for the run to end.
            _ if self.is_healed => return Ok(()),
            Behavior::FillWindow => self.propose_window(member, is_rare_attack_due),
            Behavior::AbuseSeals => self.abuse_seals(member, is_rare_attack_due),
            Behavior::Equivocate if is_rare_attack_due => self.equivocate(member),
            Behavior::Overdraw if is_rare_attack_due => {
                let batch = self.create_random_batch(member, self.get_balance(member) + 1);
                self.propose_to_random_members(member, vec![batch], 1.0);
                "attack: overdraft"
            }
            Behavior::HideCertificates if is_rare_attack_due => self.pay_for_ledger_only(member),
            Behavior::HideCertificates => {
                let amount = self.get_balance(member).min(3 * AMOUNT_UNIT);
                let batch = self.create_random_batch(member, amount);
                self.propose_to_random_members(member, vec![batch], 0.8);
                "attack: hidden certificate"
            }
            Behavior::CloseAccount if is_rare_attack_due => {
                self.submit_as_member(member, Transaction::CloseAccount);
                let amount = *[1, u64::MAX / 2].choose(&mut self.rng).expect("two options");
                let batch = self.create_random_batch(member, amount);
                self.submit_locks(member, vec![batch]);
                "attack: closing with a false lock"
            }
            _ => return Ok(()),
        };
        tracing::info!(%member, name);
        self.report.increment(name);
        Ok(())
    }

    /// Gives the ledger a chain of `batches`, as the Byzantine member `sender`.
    pub fn submit_locks(&mut self, sender: AccountId, batches: Vec<Arc<Batch>>) {
        let payer = batches[0].header().payer;
        self.submit_as_member(sender, Transaction::SubmitLocks { payer, head: None, batches });
    }

    /// Returns what `member` could spend if every certified payment were known.
    pub fn get_balance(&self, member: AccountId) -> u64 {
        let (cut, account) = (self.checker.chains.cut(), self.ledger.view().get_account(member));
        let limit = account.compute_outflow_limit(cut.get_inflow(member));
        limit.saturating_sub(cut.get_outflow(member)) as u64
    }

    /// Signs `header` with the key of its payer, who must be Byzantine.
    pub fn sign_batch(&self, header: Header, payments: PaymentList) -> Arc<Batch> {
        assert!(!self.checker.is_honest(header.payer), "the adversary has no honest key");
        let signer = RecordingSigner::new(header.payer);
        Arc::new(Batch::new(header.sign(&self.membership, signer.as_ref()), payments))
    }

    /// Signs the batch of `payer` that follows `cut`: a skip if `payments` is empty.
    pub fn create_batch(
        &mut self,
        cut: &Cut,
        payer: AccountId,
        payments: &[(AccountId, u64)],
    ) -> Arc<Batch> {
        let list = PaymentList::new(payments.iter().copied());
        let header = match payments {
            [] => cut.create_skip_header(payer, 0, self.rng.random()),
            _ => cut.create_payment_header(payer, &list, Digest::default()).expect("valid totals"),
        };
        self.sign_batch(header, list)
    }

    /// Pays `amount` to a random payee, who may be the payer itself.
    fn create_random_batch(&mut self, payer: AccountId, amount: u64) -> Arc<Batch> {
        let cut = self.checker.chains.cut().clone();
        let payments = [(self.choose_member(), amount)];
        let is_skip = amount == 0 || cut.get_head(payer).is_none_or(|head| head.header().is_seal());
        self.create_batch(&cut, payer, if is_skip { &[] } else { &payments })
    }

    fn equivocate(&mut self, payer: AccountId) -> &'static str {
        let amount = self.get_balance(payer);
        // A skip is not evidence, so with one as the conflicting header the payer is not slashed.
        for amount in [amount, if self.rng.random() { amount } else { 0 }] {
            let batch = self.create_random_batch(payer, amount);
            let aggregator = self.checker.byzantine.iter().choose(&mut self.rng).unwrap_or(payer);
            self.propose_to_random_members(aggregator, vec![batch], 0.7);
        }
        "attack: equivocation"
    }

    fn pay_for_ledger_only(&mut self, payer: AccountId) -> &'static str {
        let batch = self.create_random_batch(payer, self.get_balance(payer).min(AMOUNT_UNIT));
        let endorser_count = self.membership.committee.quorum_size() - self.checker.byzantine.len();
        let honest_members: Vec<_> = self.iter_honest_members().collect();
        let endorsers: Vec<_> =
            honest_members.sample(&mut self.rng, endorser_count).copied().collect();
        self.adversary.ledger_only_bundle = Some(self.split_locks(batch, &endorsers));
        "attack: split locks"
    }

    /// Proposes `batch` to `endorsers`, and a skip at its index to every other honest member. Its
    /// certificate may then need Byzantine shares, and the two headers are no evidence.
    pub fn split_locks(&mut self, batch: Arc<Batch>, endorsers: &[AccountId]) -> Arc<Bundle> {
        let payer = batch.header().payer;
        let others: Vec<_> =
            self.iter_honest_members().filter(|member| !endorsers.contains(member)).collect();
        let skip = self.create_batch(&self.checker.chains.cut().clone(), payer, &[]);
        self.propose_bundle(payer, vec![skip], &others);
        self.propose_bundle(payer, vec![batch], endorsers)
    }

    /// Submits the first batch of `bundle` as a checkpoint, if it is its payer's latest certified
    /// one. Returns whether it is.
    pub fn show_certificate_to_ledger(&mut self, bundle: &Bundle) -> bool {
        let (batch, sender) = (&bundle.batches[0], self.checker.byzantine.iter().next());
        let entry = self.checker.chains.cut().get_entry(batch.header().payer);
        let entry = entry.filter(|entry| entry.head.header() == batch.header());
        let (Some(entry), Some(certificate), Some(sender)) =
            (entry, self.create_certificate(bundle), sender)
        else {
            return false;
        };
        let head = Head::new(batch, &certificate, &bundle.build_tree(), 0).into();
        let entries = vec![CutEntry { head, ..entry }];
        self.submit_as_member(sender, Transaction::SubmitCheckpoint { entries, locks: Vec::new() });
        true
    }

    fn propose_seen_batches(&mut self, aggregator: AccountId) -> &'static str {
        let seen = &self.adversary.observations.batches;
        let window = *[4, 30, usize::MAX].choose(&mut self.rng).expect("three options");
        let recent = &seen[seen.len().saturating_sub(window)..];
        let count = self.rng.random_range(1..=3);
        let mut batches: Vec<_> = recent.sample(&mut self.rng, count).cloned().collect();
        batches.sort_by_key(|batch| batch.header().payer);
        batches.dedup_by_key(|batch| batch.header().payer);
        if !batches.is_empty() {
            self.propose_to_random_members(aggregator, batches, 0.8);
        }
        "attack: replayed batches"
    }

    /// Has a payer's uncertified batches locked in two bundles, so that only the second may get a certificate.
    fn propose_seen_chain(&mut self, aggregator: AccountId) -> &'static str {
        let (seen, chains) = (&self.adversary.observations.batches, &self.checker.chains);
        let find_uncertified = |digest: &Digest| {
            let mut recent = seen.iter().rev().take(MAX_CHAIN_SEARCH_COUNT);
            recent
                .find(|batch| batch.digest() == digest && !chains.is_certified(batch.header()))
                .cloned()
        };
        let tip = seen.iter().rev().take(4).choose(&mut self.rng).cloned();
        let ancestry =
            std::iter::successors(tip, |child| find_uncertified(&child.header().previous));
        let mut batches = Vec::from_iter(ancestry.take(MAX_LOCKED_HEADERS));
        batches.reverse();
        if batches.len() < 2 {
            return "attack: replayed batches";
        }
        let descendants = batches.split_off(self.rng.random_range(1..batches.len()));
        let members = Vec::from_iter(self.membership.registry.accounts());
        self.propose_bundle(aggregator, batches, &members);
        self.propose_to_random_members(aggregator, descendants, 0.95);
        "attack: certificate of a descendant"
    }

    pub(super) fn propose_to_random_members(
        &mut self,
        from: AccountId,
        batches: Vec<Arc<Batch>>,
        share: f64,
    ) {
        let members = self.membership.registry.accounts();
        let recipients: Vec<_> = members.filter(|_| self.rng.random_bool(share)).collect();
        let bundle = self.propose_bundle(from, batches, &recipients);
        if self.adversary.proposals.len() == MAX_PROPOSAL_COUNT {
            self.adversary.proposals.remove(0);
        }
        self.adversary.proposals.push((from, bundle));
    }

    /// Sends `message` on the links of the Byzantine member `from`.
    pub fn send_as_member(
        &mut self,
        from: AccountId,
        recipients: &[AccountId],
        message: PeerMessage,
    ) {
        self.checker.observe_message(&message);
        for &to in recipients {
            self.send_on_link(self.groups[from.index()].hosts[0], to, message.clone(), 0);
        }
    }

    /// Asks `recipients` to endorse `batches`.
    pub fn propose_bundle(
        &mut self,
        aggregator: AccountId,
        batches: Vec<Arc<Batch>>,
        recipients: &[AccountId],
    ) -> Arc<Bundle> {
        let bundle = Arc::new(Bundle { batches });
        self.send_as_member(
            aggregator,
            recipients,
            PeerMessage::Aggregation(AggregationMessage::Bundle(bundle.clone())),
        );
        bundle
    }

    /// Adds the Byzantine shares to the honest ones, if the result passes the real verification.
    pub fn create_certificate(&self, bundle: &Bundle) -> Option<Arc<Certificate>> {
        let root = bundle.build_tree().root();
        let message = Certificate::get_endorsed_message(&self.membership, &root);
        let honest_endorsers = self.checker.get_honest_endorsers(&root);
        let signers: MemberSet =
            honest_endorsers.iter().chain(self.checker.byzantine.iter()).collect();
        let create_share = |signer| {
            let key_version =
                self.membership.roster().find_epoch_key_version(signer, self.membership.epoch());
            RecordingSigner::from_version(signer, key_version.unwrap_or(0)).endorse(&message)
        };
        let shares = Vec::from_iter(signers.iter().map(create_share));
        let aggregate = self.membership.registry.verifier().aggregate_endorsements(&shares)?;
        let certificate = Certificate {
            epoch: self.membership.epoch(),
            ..Certificate::new(root, signers, aggregate)
        };
        certificate.verify(&self.membership).is_ok().then(|| Arc::new(certificate))
    }

    fn reveal_random_certificate(&mut self) {
        let Some(index) = (0..self.adversary.proposals.len()).choose(&mut self.rng) else { return };
        let (aggregator, bundle) = self.adversary.proposals[index].clone();
        let Some(certificate) = self.create_certificate(&bundle) else { return };
        self.adversary.proposals.remove(index);
        let recipients = [self.choose_member()];
        let head = Head::new(&bundle.batches[0], &certificate, &bundle.build_tree(), 0);
        match self.rng.random_range(0..4) {
            0 => {
                let message = PeerMessage::Aggregation(AggregationMessage::Certificate {
                    certificate,
                    time_ms: self.rng.random(),
                });
                self.send_as_member(aggregator, &recipients, message);
            }
            1 => {
                let message = PeerMessage::Chain(ChainMessage::Certified(Box::new(head.certified)));
                self.send_as_member(aggregator, &recipients, message);
            }
            2 => drop(self.show_certificate_to_ledger(&bundle)),
            _ => {}
        }
    }
}
