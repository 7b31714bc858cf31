//! The calls for tokens, approvals, holds and the audit log.

use reqwest::Method;

use super::{NodeClient, NodeError, fetch_json, send};
use crate::api::{
    ActionQuery, ApprovalRequest, AuditPage, AuditQuery, NewToken, Payment, Token, TokenList,
};

impl NodeClient {
    /// Creates a token for all of the member's nodes. A repeat fails with `name_conflict`, because no
    /// node stores the secret.
    pub async fn create_token(&self, token: &NewToken) -> Result<Token, NodeError> {
        fetch_json(self.create_request(Method::POST, &["v1", "tokens"]).json(token)).await
    }

    /// Returns the tokens that [`Self::create_token`] has created, and that are not revoked.
    pub async fn list_tokens(&self) -> Result<Vec<Token>, NodeError> {
        Ok(fetch_json::<TokenList>(self.create_request(Method::GET, &["v1", "tokens"])).await?.data)
    }

    /// Revokes the token `name` on all of the member's nodes, and holds its queued payments.
    pub async fn revoke_token(&self, name: &str) -> Result<(), NodeError> {
        send(self.create_request(Method::DELETE, &["v1", "tokens", name])).await.map(drop)
    }

    /// Approves the payment `id` if it waits on `approval`, and returns it in any status. Fails with
    /// `atomic_mismatch` if that would approve other payments too.
    pub async fn approve_payment(&self, id: &str) -> Result<Payment, NodeError> {
        self.send_action(id, "approve", None).await
    }

    /// Approves the whole atomic request of the payment `id`, if its sum is `total_minor`.
    pub async fn approve_atomic_request(
        &self,
        id: &str,
        total_minor: u64,
    ) -> Result<Payment, NodeError> {
        self.send_action(id, "approve", Some(total_minor)).await
    }

    /// Approves all of up to 10,000 payments that wait on `approval`, or none of them. `ids` must have
    /// all or none of the ids of each atomic request.
    pub async fn approve_payments(&self, ids: &[String]) -> Result<(), NodeError> {
        let request = self.create_request(Method::POST, &["v1", "approvals"]);
        send(request.json(&ApprovalRequest { ids: ids.to_vec() })).await.map(drop)
    }

    /// Releases the hold `id`, and returns the payment in any status. Fails with `atomic_mismatch` if
    /// that would release other payments too.
    pub async fn release_payment(&self, id: &str) -> Result<Payment, NodeError> {
        self.send_action(id, "release", None).await
    }

    /// Releases the whole atomic request of the hold `id`, if its sum is `total_minor`.
    pub async fn release_atomic_request(
        &self,
        id: &str,
        total_minor: u64,
    ) -> Result<Payment, NodeError> {
        self.send_action(id, "release", Some(total_minor)).await
    }

    async fn send_action(
        &self,
        id: &str,
        action: &str,
        atomic_total_minor: Option<u64>,
    ) -> Result<Payment, NodeError> {
        let request = self.create_request(Method::POST, &["v1", "payments", id, action]);
        fetch_json(request.query(&ActionQuery { atomic_total_minor })).await
    }

    /// Returns one page of the audit log.
    pub async fn list_audit_entries(&self, query: &AuditQuery) -> Result<AuditPage, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "audit"]).query(query)).await
    }
}
