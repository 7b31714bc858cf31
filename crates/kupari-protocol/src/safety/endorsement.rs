//! When the member may endorse a bundle.
//!
//! The first certificate of a header includes an honest member whose solvent cut funded it. That
//! member keeps the batch and the cut until it has applied them, so the header can always settle.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;

use kupari_types::ledger::{AccountStatus, LIGHT_WINDOW};
use kupari_types::legacy::RemittanceLayout;
use kupari_types::{
    AccountId, Batch, Digest, Epoch, Head, Header, MAX_LOCKED_HEADERS, MAX_LOCKED_PAYMENTS,
    MerkleTree, SignedHeader,
};

use super::Voter;
use super::chains::{are_ordered_chains, iter_chains};

/// What the member may do with a batch whose signature is yet to be checked.
#[derive(Debug, PartialEq)]
pub(crate) enum Validation {
    /// Lock it, then endorse it.
    Fresh,
    /// Endorse it: it is locked or certified already.
    Known,
    /// Decide later: the member lacks a certificate, a ledger block or the funds that it needs.
    Behind,
    /// Refuse: the payer signed this other header at the same index or sequence number. Without that
    /// evidence the aggregator would keep the batch in its bundles, and they would all fail.
    Conflict(Box<SignedHeader>),
    /// Refuse: the head is at or past its index, and the member's record does not confirm it.
    Stale,
    /// Refuse: a seal of its generation has started, or the account is closed.
    Sealed,
    /// No honest member would forward it.
    Invalid,
}

/// What the member may do with consecutive batches of one payer.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct ChainValidation {
    /// The length of the prefix that is [`Validation::Known`].
    pub known_count: usize,
    /// The length of the prefix that is [`Validation::Known`] or [`Validation::Fresh`].
    pub valid_count: usize,
    /// The result for the batch after that prefix, if there is one.
    pub obstacle: Option<Validation>,
}

/// Why the member does not endorse a bundle.
#[derive(Debug, PartialEq)]
pub(crate) enum Refusal {
    /// The bundle may become endorsable.
    Behind,
    /// The index of each payer's first refused batch, with the header that it conflicts with, if any.
    Objections(Vec<(usize, Option<SignedHeader>)>),
    InvalidBatch,
    InvalidSignature,
}

/// The right to endorse a bundle, once its new locks are committed.
#[derive(Debug, PartialEq)]
pub(crate) struct EndorsementPermit {
    root: Digest,
    epochs: Option<RangeInclusive<Epoch>>,
    new_locks: Vec<Arc<Batch>>,
}

impl EndorsementPermit {
    pub fn root(&self) -> Digest {
        self.root
    }

    /// Iterates over the epochs in which the bundle may be endorsed, in increasing order.
    pub fn iter_epochs(&self) -> impl Iterator<Item = Epoch> + use<> {
        self.epochs.clone().into_iter().flatten()
    }

    pub fn new_locks(&self) -> &[Arc<Batch>] {
        &self.new_locks
    }
}

impl<'a> Voter<'a> {
    /// Returns the permit for the bundle of `batches`.
    ///
    /// `find_applied` returns the certified header at the index of a header below the head, if the
    /// member still has it. `verify_signatures` checks the payers' signatures of the new locks.
    pub fn permit_endorsement(
        &self,
        batches: &[Arc<Batch>],
        find_applied: impl Fn(&Header) -> Option<&'a Head>,
        verify_signatures: impl FnOnce(&[Arc<Batch>]) -> bool,
    ) -> Result<EndorsementPermit, Refusal> {
        if !are_ordered_chains(self.membership, batches) {
            return Err(Refusal::InvalidBatch);
        }
        if batches.iter().any(|batch| self.awaits_audit(batch.header().payer)) {
            return Err(Refusal::Behind);
        }
        let (mut new_locks, mut objections) = (Vec::new(), Vec::new());
        let mut is_behind = self.get_blocker().is_some();
        let mut first_index = 0;
        for chain in iter_chains(batches) {
            let ChainValidation { known_count, valid_count, obstacle } =
                self.validate_chain(chain, &find_applied);
            let index = first_index + valid_count;
            match obstacle {
                Some(Validation::Invalid) => return Err(Refusal::InvalidBatch),
                Some(Validation::Conflict(other)) => objections.push((index, Some(*other))),
                _ if self.abstains_on(chain[0].header().payer) => {
                    objections.push((first_index, None))
                }
                Some(Validation::Stale | Validation::Sealed) => objections.push((index, None)),
                Some(_) => is_behind = true,
                None => new_locks.extend_from_slice(&chain[known_count..]),
            }
            first_index += chain.len();
        }
        let obsolete = batches.iter().enumerate().filter(|(_, batch)| {
            self.has_obsolete_layout(batch.header()) && new_locks.contains(batch)
        });
        let mut layout_objections = Vec::from_iter(obsolete.map(|(index, _)| (index, None)));
        layout_objections.dedup_by_key(|(index, _)| batches[*index].header().payer);
        if !objections.is_empty() {
            Err(Refusal::Objections(objections))
        } else if is_behind {
            Err(Refusal::Behind)
        } else if !verify_signatures(&new_locks) {
            Err(Refusal::InvalidSignature)
        } else if !layout_objections.is_empty() {
            Err(Refusal::Objections(layout_objections))
        } else {
            let root = MerkleTree::compute_root(batches.iter().map(|batch| *batch.digest()));
            let key_epochs = batches.iter().filter_map(|it| self.find_first_epoch(it.header()));
            let epochs = (self.list_signed_epochs())
                .map(|epochs| key_epochs.fold(*epochs.start(), Epoch::max)..=*epochs.end());
            Ok(EndorsementPermit { root, epochs, new_locks })
        }
    }

    /// Returns the first epoch whose roster is certain to have the key of `header`.
    fn find_first_epoch(&self, header: &Header) -> Option<Epoch> {
        self.membership.registry.find_first_epoch(header.payer, header.generation())
    }

    /// Returns whether no batch of `payer` may be locked yet. It could otherwise fill the history with
    /// evicted headers while a partition keeps the member from showing them.
    fn awaits_audit(&self, payer: AccountId) -> bool {
        let lock_count = self.locks[payer].batches.len();
        !self.has_quorum_connected
            && self.released_headers.has_audit_backlog(self.membership, payer, lock_count)
    }

    /// Returns whether `header` could have two receipts for one payment, and was signed after the upgrade
    /// to the layout that prevents that.
    fn has_obsolete_layout(&self, header: &Header) -> bool {
        has_sorted_layout(header)
            && self
                .sorted_layout_limits
                .get(&header.payer)
                .is_some_and(|&limit| limit < header.index)
    }

    /// Returns the entries of `sorted_layout_limits` for the payers that `permit` locks for the first time.
    pub fn list_new_layout_limits(&self, permit: &EndorsementPermit) -> Vec<(AccountId, u64)> {
        let headers = iter_chains(&permit.new_locks).map(|chain| chain[0].header());
        // A sorted batch may have been certified before the upgrade, and its successor signed.
        let get_limit =
            |header: &Header| header.index.saturating_add(has_sorted_layout(header).into());
        headers
            .filter(|header| {
                !header.payer.is_light() && !self.sorted_layout_limits.contains_key(&header.payer)
            })
            .map(|header| (header.payer, get_limit(header)))
            .collect()
    }

    /// Decides whether an aggregator bundles `batch`, if it extends the head or the locks.
    pub fn validate_submission(
        &self,
        batch: &Arc<Batch>,
        find_applied: impl Fn(&Header) -> Option<&'a Head>,
    ) -> Validation {
        match self.validate_submissions(std::slice::from_ref(batch), find_applied) {
            ChainValidation { obstacle: Some(obstacle), .. } => obstacle,
            ChainValidation { known_count: 0, .. } => Validation::Fresh,
            _ => Validation::Known,
        }
    }

    /// Decides how much of `chain` an aggregator bundles.
    pub fn validate_submissions(
        &self,
        chain: &[Arc<Batch>],
        find_applied: impl Fn(&Header) -> Option<&'a Head>,
    ) -> ChainValidation {
        let validation = self.validate_chain(chain, find_applied);
        let fresh = &chain[validation.known_count..validation.valid_count];
        match fresh.iter().position(|batch| self.has_obsolete_layout(batch.header())) {
            Some(offset) => ChainValidation {
                valid_count: validation.known_count + offset,
                obstacle: Some(Validation::Stale),
                ..validation
            },
            None => validation,
        }
    }

    /// Validates one payer's consecutive batches as a member that does not abstain would.
    fn validate_chain(
        &self,
        chain: &[Arc<Batch>],
        find_applied: impl Fn(&Header) -> Option<&'a Head>,
    ) -> ChainValidation {
        let mut result = ChainValidation::default();
        let Some(payer) = chain.first().map(|batch| batch.header().payer) else { return result };
        if !self.membership.registry.is_valid_id(payer) {
            return ChainValidation { obstacle: Some(Validation::Invalid), ..result };
        }
        let (locks, mut tip) = (&self.locks[payer].batches, None);
        for batch in chain {
            let is_applied = batch.header().index <= self.cut.get_index(payer);
            let validation = match is_applied {
                true => self.validate_applied_header(batch.header(), &find_applied),
                false => {
                    self.validate_new_header(&chain[result.known_count..result.valid_count], batch)
                }
            };
            let has_valid_contents = match validation {
                Validation::Fresh => {
                    let parent = tip.take().unwrap_or_else(|| {
                        self.cut.get_tip(payer).append_checked(locks.iter().map(Arc::as_ref))
                    });
                    tip = parent.check_extension(batch).ok();
                    tip.as_ref().is_some_and(|tip| {
                        let (config, light) = (&self.membership.config, self.view.light.get(payer));
                        light.is_none_or(|it| {
                            it.record.allows_header(config, batch.header(), tip.totals())
                        })
                    })
                }
                // The digest covers only the header. An aggregator that took other payments for the
                // locked ones would send them to members without the lock, and be banned by them.
                Validation::Known => {
                    let is_lock = |lock: &Arc<Batch>| {
                        lock.digest() == batch.digest() && lock.payments() == batch.payments()
                    };
                    result.known_count == result.valid_count
                        && (is_applied || locks.iter().any(is_lock))
                }
                _ => return ChainValidation { obstacle: Some(validation), ..result },
            };
            if !has_valid_contents {
                return ChainValidation { obstacle: Some(Validation::Invalid), ..result };
            }
            result.known_count += usize::from(validation == Validation::Known);
            result.valid_count += 1;
        }
        result
    }

    /// Returns whether the first obstacle in `chain` is [`Validation::Behind`], without reading its payments.
    /// Its batches are consecutive ones of a member.
    pub fn is_chain_ahead(&self, chain: &[Arc<Batch>]) -> bool {
        let mut known_count = 0;
        for (offset, batch) in chain.iter().enumerate() {
            let validation = match batch.header().index <= self.cut.get_index(batch.header().payer)
            {
                true if self.is_head_conflict(batch) => return false,
                true => Validation::Known,
                false => self.validate_new_header(&chain[known_count..offset], batch),
            };
            match validation {
                Validation::Known => known_count = offset + 1,
                Validation::Fresh => {}
                obstacle => return obstacle == Validation::Behind,
            }
        }
        false
    }

    fn is_head_conflict(&self, batch: &Batch) -> bool {
        let Header { payer, index, .. } = *batch.header();
        index == self.cut.get_index(payer) && batch.digest() != self.cut.get_head_digest(payer)
    }

    /// Validates a `batch` above the head of a member, without reading its payments. `fresh` extends the
    /// locked chain, and is locked together with `batch`.
    fn validate_new_header(&self, fresh: &[Arc<Batch>], batch: &Batch) -> Validation {
        let (header, payer) = (batch.header(), batch.header().payer);
        let (chain, account) = (&self.locks[payer], self.view.get_account(payer));
        let depth = usize::try_from(header.index - self.cut.get_index(payer) - 1);
        let locks = Vec::from_iter(chain.batches.iter().chain(fresh).map(Arc::as_ref));
        let Some((ancestors, rest)) = depth.ok().and_then(|at| locks.split_at_checked(at)) else {
            return Validation::Behind;
        };
        // The first lock of a payer sets the limit for the sorted layout.
        if has_sorted_layout(header) && !fresh.is_empty() {
            return Validation::Behind;
        }
        // The sender of a child of another head is honest if conflicting certificates exist.
        let parent = ancestors.last().map_or(self.cut.get_head_digest(payer), |lock| lock.digest());
        if *parent != header.previous {
            return Validation::Behind;
        }
        let lock = rest.first();
        let other = lock.filter(|lock| lock.digest() != batch.digest()).map(|lock| lock.signed());
        if let Some(other) = other.or(chain.contested_by.as_ref().filter(|_| ancestors.is_empty()))
        {
            return Validation::Conflict(Box::new(other.clone()));
        }
        if self.view.find_account(payer).is_none() || !self.view.light.has_payees(batch.payments())
        {
            return Validation::Behind;
        }
        match header.generation().cmp(&account.generation) {
            // A peer has supplied the ledger's header. The unseen block that ended the seal may also
            // have closed the account and released its funds.
            Ordering::Equal if account.seal.is_some() => return Validation::Behind,
            Ordering::Equal if account.status == AccountStatus::Active => {}
            Ordering::Greater => return Validation::Behind,
            _ => return Validation::Sealed,
        }
        // A head that names the block is not enough. The block may freeze this node's key, and the
        // member's new nodes then rely on the old ones to endorse nothing that names it.
        let is_block_seen = header.block_height <= self.view.height;
        let has_key = self.find_first_epoch(header).is_some_and(|it| it <= self.membership.epoch());
        let is_funded = header.outflow <= self.get_outflow_limit(payer);
        let is_in_window =
            ancestors.is_empty() || chain.contested_by.is_none() && fits_window(ancestors, batch);
        if !is_block_seen || !has_key || !is_funded || !is_in_window {
            Validation::Behind
        } else if lock.is_some() {
            Validation::Known
        } else if let Some(other) = chain.voided.first().filter(|_| header.has_payments()) {
            Validation::Conflict(Box::new(other.clone()))
        } else {
            Validation::Fresh
        }
    }

    /// A batch that went to two aggregators reaches members that have applied it already.
    fn validate_applied_header(
        &self,
        header: &Header,
        find_applied: impl Fn(&Header) -> Option<&'a Head>,
    ) -> Validation {
        let head = self.cut.get_head(header.payer).map(Arc::as_ref);
        let head = head.filter(|head| head.header().index == header.index);
        match head.or_else(|| find_applied(header)).filter(|head| !head.is_from_ledger()) {
            Some(head) if head.header() != header => {
                Validation::Conflict(Box::new(head.to_signed()))
            }
            Some(_) if header.index > self.locks[header.payer].floor => Validation::Known,
            _ => Validation::Stale,
        }
    }
}

fn has_sorted_layout(header: &Header) -> bool {
    header.get_remittance_layout() == Some(RemittanceLayout::Sorted)
}

/// Returns whether `batch` may be locked above its uncertified `ancestors`.
fn fits_window(ancestors: &[&Batch], batch: &Batch) -> bool {
    let batches = ancestors.iter().chain([&batch]);
    let payment_count: usize = batches.map(|batch| batch.payments().iter().len()).sum();
    let is_session_certified = !ancestors.iter().any(|ancestor| ancestor.header().is_skip());
    let window = if batch.header().payer.is_light() { LIGHT_WINDOW } else { MAX_LOCKED_HEADERS };
    ancestors.len() < window
        && payment_count <= MAX_LOCKED_PAYMENTS
        && (is_session_certified || batch.header().is_skip())
}
