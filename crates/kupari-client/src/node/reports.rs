//! The calls for search and statements.

use std::time::Duration;

use reqwest::{Method, Response};

use super::{NodeClient, NodeError, fetch_json, send};
use crate::api::{
    DailyStatementPage, DailyStatementQuery, ExportQuery, PaymentPage, PaymentQuery, Statement,
    StatementPage, StatementQuery,
};

/// How long the whole of one export may take.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// The body of a statement, which arrives in chunks.
#[derive(Debug)]
pub struct StatementDownload(Response);

impl StatementDownload {
    /// Returns the next chunk, or `None` after the last. A truncated body is an error.
    pub async fn read_chunk(&mut self) -> Result<Option<impl AsRef<[u8]> + use<>>, NodeError> {
        Ok(self.0.chunk().await?)
    }
}

impl NodeClient {
    /// Returns one page of the payments that satisfy `query`.
    pub async fn list_payments(&self, query: &PaymentQuery) -> Result<PaymentPage, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "payments"]).query(query)).await
    }

    /// Returns one page of statements, newest first.
    pub async fn list_statements(
        &self,
        query: &StatementQuery,
    ) -> Result<StatementPage, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "statements"]).query(query)).await
    }

    /// Returns one page of daily roll-ups, newest first.
    pub async fn list_daily_statements(
        &self,
        query: &DailyStatementQuery,
    ) -> Result<DailyStatementPage, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "daily-statements"]).query(query)).await
    }

    /// Returns statement `number` with all of its entries in memory.
    pub async fn get_statement(&self, number: u64) -> Result<Statement, NodeError> {
        super::read_json(self.export_statement(number, &ExportQuery::default()).await?.0).await
    }

    /// Starts the download of statement `number`.
    pub async fn export_statement(
        &self,
        number: u64,
        query: &ExportQuery,
    ) -> Result<StatementDownload, NodeError> {
        let request = self.create_request(Method::GET, &["v1", "statements", &number.to_string()]);
        send(request.query(query).timeout(EXPORT_TIMEOUT)).await.map(StatementDownload)
    }
}
