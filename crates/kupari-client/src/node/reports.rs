//! The calls for search and statements.

use std::time::Duration;

use reqwest::{Method, RequestBuilder};

use super::download::SILENCE_TIMEOUT;
use super::{
    DOWNLOAD_TIMEOUT, NodeClient, NodeError, StatementDownload, fetch_json, limit_silence,
    read_json, send,
};
use crate::api::{
    BulkRequest, DailyStatementPage, DailyStatementQuery, Date, DuplicateQuery, ExportQuery,
    NewPayment, PaymentCheck, PaymentCheckList, PaymentPage, PaymentQuery, PeriodQuery, Statement,
    StatementPage, StatementQuery,
};

/// How long a check may take. It reads a part of the whole history's index.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

impl NodeClient {
    /// Returns one page of the payments that satisfy `query`.
    pub async fn list_payments(&self, query: &PaymentQuery) -> Result<PaymentPage, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "payments"]).query(query)).await
    }

    /// Compares up to 10,000 `payments` with the member's earlier ones, and pays nothing. Returns
    /// one result for each, in order.
    pub async fn check_payments(
        &self,
        payments: &[NewPayment],
    ) -> Result<Vec<PaymentCheck>, NodeError> {
        Ok(self.fetch_check_list(payments).await?.data)
    }

    /// Returns the version of every check that starts after this call, for [`Self::submit_checked`].
    pub async fn get_check_version(&self) -> Result<String, NodeError> {
        Ok(self.fetch_check_list(&[]).await?.check_version)
    }

    async fn fetch_check_list(
        &self,
        payments: &[NewPayment],
    ) -> Result<PaymentCheckList, NodeError> {
        let request = self.create_request(Method::POST, &["v1", "payment-checks"]);
        let request = request.json(&BulkRequest { payments: payments.into() });
        fetch_json(request.timeout(CHECK_TIMEOUT)).await
    }

    /// Returns one page of the payments that may be the `duplicate_of` of any of `payments`.
    pub async fn list_duplicates(
        &self,
        payments: &[NewPayment],
        query: &DuplicateQuery,
    ) -> Result<PaymentPage, NodeError> {
        let request = self.create_request(Method::POST, &["v1", "payment-checks", "duplicates"]);
        let request = request.query(query).timeout(CHECK_TIMEOUT);
        fetch_json(request.json(&BulkRequest { payments: payments.into() })).await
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
        read_json(limit_silence(SILENCE_TIMEOUT, send(self.create_export_request(number))).await??)
            .await
    }

    /// Starts the download of statement `number`.
    pub async fn export_statement(
        &self,
        number: u64,
        query: &ExportQuery,
    ) -> Result<StatementDownload, NodeError> {
        start_download(self.create_export_request(number), query).await
    }

    /// Starts the download of the statements of the UTC day `date`, as one.
    pub async fn export_day(
        &self,
        date: Date,
        query: &ExportQuery,
    ) -> Result<StatementDownload, NodeError> {
        let path = ["v1", "daily-statements", &date.to_string()];
        start_download(self.create_request(Method::GET, &path).timeout(DOWNLOAD_TIMEOUT), query)
            .await
    }

    /// Starts the download of the statements of a period, as one.
    pub async fn export_period(&self, query: &PeriodQuery) -> Result<StatementDownload, NodeError> {
        let request =
            self.create_request(Method::GET, &["v1", "period-statement"]).timeout(DOWNLOAD_TIMEOUT);
        let request = request.query(&PeriodQuery { format: None, ..query.clone() });
        start_download(request, &ExportQuery { format: query.format }).await
    }

    fn create_export_request(&self, number: u64) -> RequestBuilder {
        let path = ["v1", "statements", &number.to_string()];
        self.create_request(Method::GET, &path).timeout(DOWNLOAD_TIMEOUT)
    }
}

async fn start_download(
    request: RequestBuilder,
    query: &ExportQuery,
) -> Result<StatementDownload, NodeError> {
    let response = limit_silence(SILENCE_TIMEOUT, send(request.query(query))).await??;
    Ok(StatementDownload::new(response, query.format.unwrap_or_default()))
}
