//! Replaces the dishonest member's node key, which then signs with any key that it has had.

use kupari_types::crypto::{SecretKeys, Signature};
use kupari_types::ledger::{OwnerAction, OwnerRequest, SignedTransaction, Transaction};
use kupari_types::{Header, KeyProof, KeyVersion, NodeKeys};
use rand::RngExt;

use super::{Attacker, DISHONEST};
use crate::crypto::{RecordingSigner, create_key_record};
use crate::report::Outcome;

/// Less than half of the closing window, within which every member must reach the ledger.
const LEDGER_OUTAGE_MS: u64 = 10_000;

impl Attacker {
    pub(super) fn count_keys(&self) -> KeyVersion {
        self.simulation.membership.registry.iter_signing_keys(DISHONEST).count() as KeyVersion
    }

    /// Signs `header` with the member's latest key, or with `probability` with any of its keys.
    pub(super) fn sign_header(&mut self, header: &Header, probability: f64) -> Signature {
        let (key_count, is_any) = (self.count_keys(), self.rng.random_bool(probability));
        let key_version = if is_any { self.rng.random_range(0..key_count) } else { key_count - 1 };
        let signer = RecordingSigner::from_version(DISHONEST, key_version);
        header.clone().sign(&self.simulation.membership, signer.as_ref()).signature
    }

    /// Replaces the key, usually while an honest member is cut off from the ledger.
    pub(super) fn replace_key(&mut self) -> Outcome {
        let (key_version, member) = (self.count_keys(), self.choose_honest_member());
        let simulation = &mut self.simulation;
        if self.rng.random_ratio(3, 4) && simulation.ledger.disconnected_hosts.is_empty() {
            let hosts = simulation.groups[member.index()].hosts.iter();
            simulation.ledger.disconnected_hosts.extend(hosts);
            self.reconnection_ms = simulation.queue.now_ms() + LEDGER_OUTAGE_MS;
        }
        let (membership, view) = (&simulation.membership, simulation.ledger.view());
        let (owner, signer) = (
            SecretKeys::from_seed(&[1; 32]),
            RecordingSigner::from_version(DISHONEST, key_version),
        );
        let keys =
            NodeKeys::new(&create_key_record(DISHONEST, key_version), signer.as_ref(), Vec::new());
        let key_proof = Some(KeyProof::new(membership, DISHONEST, &keys, signer.as_ref()));
        let action = OwnerAction::ChangeNodeKey {
            owner_key: Some(owner.get_public_key()),
            node_keys: Some(keys.into()),
        };
        let request = OwnerRequest::new(membership, view, DISHONEST, action);
        let request = match view.governance.get_owner(DISHONEST).key {
            Some(_) => request.sign(membership, &owner),
            None => request.sign(membership, RecordingSigner::new(DISHONEST).as_ref()),
        };
        let version = view.governance.upgrade.active_version;
        let transaction = Transaction::create_owner_request(request, key_proof, version);
        let signed =
            SignedTransaction { reference_height: view.height, transaction, authorization: None };
        simulation.admit_transaction(signed)?;
        simulation.run_for(3_000)?;
        if self.count_keys() == key_version {
            return Ok(());
        }
        self.simulation.report.increment("fuzz: replaced key");
        // With the old key, its node keeps the link to the member that has missed the block.
        if self.rng.random_ratio(1, 3) {
            let host = self.simulation.groups[DISHONEST.index()].hosts[0];
            self.simulation.crash_process(host);
            self.simulation.hosts[host].key_version = key_version;
            self.simulation.start_process(host)?;
        }
        Ok(())
    }
}
