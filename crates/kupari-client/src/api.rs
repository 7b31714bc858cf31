//! The JSON bodies of the node API. The node, its OpenAPI document and the client all use these.

mod access;
mod account;
mod check;
mod deposit;
mod event;
mod flatten;
mod payment;
mod problem;
mod receipt;
mod remittance;
mod search;
mod statement;
mod status;

pub use access::{
    ActionQuery, ApprovalRequest, AuditEntry, AuditPage, AuditQuery, NewToken, Permission, Token,
    TokenList,
};
pub use account::{
    Account, AccountPage, AccountQuery, Acknowledgement, Balance, BalanceAlert, Member, MemberList,
    NewBalanceAlert,
};
pub use check::{DuplicateCriterion, DuplicateQuery, PaymentCheck, PaymentCheckList};
pub use deposit::{Deposit, NewDeposit};
pub use event::{
    AccountChange, BalanceCrossing, DiscardedStatements, Event, EventData, EventPage,
    FeedCorrection, LATEST_CURSOR, MissingRange, ReceivedPayment, Restart, Rollback, WithTotal,
};
pub use jiff::Timestamp;
pub use jiff::civil::Date;
pub use kupari_types::Currency;
pub use payment::{
    BulkRequest, BulkResponse, BulkResult, FundsPolicy, IDEMPOTENCY_KEY_HEADER, NewPayment,
    Payment, PaymentStatus, Priority, PrivateFields, REPLAYED_HEADER, RefusalReason, Submission,
    WaitingOn,
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
pub use problem::{ErrorCode, Problem, REQUEST_ID_HEADER};
pub use receipt::{ReceiptDocument, ReceiptDocumentError, ReceiptSettlement};
pub use remittance::{PaymentKey, RemittanceDetails};
pub use search::{Direction, ListedPayment, Order, PaymentPage, PaymentQuery, TextMatch};
pub use statement::{
    DailyStatement, DailyStatementPage, DailyStatementQuery, EntryKind, ExportQuery, PeriodQuery,
    PeriodStatement, Statement, StatementEntry, StatementFormat, StatementPage, StatementQuery,
    StatementSummary,
};
pub use status::{
    CheckName, Health, LinkQuality, MemberStatus, NodeStatus, ReadinessCheck, SiblingStatus,
    Status, UnreadyProblem,
};

/// Percent-encodes all but the unreserved characters of RFC 3986. The `url` crate would drop tabs
/// and line breaks instead, and so name another payment.
pub fn encode_path_segment(text: &str) -> impl std::fmt::Display {
    const ESCAPED: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
    utf8_percent_encode(text, ESCAPED)
}
