//! `/readyz`, and the named checks that decide it.

use axum::Json;
use axum::response::{IntoResponse, Response};
use kupari_client::api::{
    CheckName, ErrorCode, Health, MemberStatus, Problem, ReadinessCheck, Status, UnreadyProblem,
};
use kupari_protocol::watcher::SettlementStall;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::ApiState;
use super::error::create_problem_response;
use super::extract::Query;
use super::health::get_shared_status;
use super::request_log::get_request_id;
use crate::handle::{LocalStatus, REQUEUE_REASON};

/// Why a leader with damaged history is unready while no sibling repairs it.
const UNREPAIRABLE_REASON: &str = "an intact copy of this node's damaged history";
const UNDECODABLE_REASON: &str = "an answer of the ledger that this program can decode; check ledger_url and the releases of both";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadinessParameters {
    /// If present, with any value or none, the response lists each check.
    verbose: Option<String>,
    /// The default is `member`.
    #[serde(default)]
    #[param(inline)]
    scope: ReadinessScope,
}

/// `member`: the member can pay. `node`: this node can serve requests, even if the network has no
/// quorum. Load balancers need `node`.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ReadinessScope {
    #[default]
    Member,
    Node,
}

impl ReadinessScope {
    fn includes_check(self, check: &ReadinessCheck) -> bool {
        match (self, check.name) {
            (Self::Member, _) | (_, CheckName::Replication | CheckName::Leader) => true,
            // A load balancer may have no other node.
            (_, CheckName::Storage) => check.waiting_on.as_deref() != Some(UNREPAIRABLE_REASON),
            _ => false,
        }
    }
}

/// Check that this node is in sync and the member can pay
#[utoipa::path(
    get, path = "/readyz", tag = "operations", security(()), params(ReadinessParameters),
    responses(
        (status = 200, description = "The node is ready.", body = Health),
        (status = 503, description = "`detail` says what the node waits for.",
            body = UnreadyProblem, content_type = "application/problem+json"),
    ),
)]
pub(super) async fn check_readiness(
    api: ApiState,
    Query(parameters): Query<ReadinessParameters>,
) -> Response {
    let mut checks = get_shared_status(&api).await.checks;
    checks.retain(|check| parameters.scope.includes_check(check));
    let waiting_on = checks.iter().find_map(|check| check.waiting_on.clone());
    let checks = if parameters.verbose.is_some() { checks } else { Vec::new() };
    let Some(reason) = waiting_on else {
        return Json(Health { healthy: true, checks }).into_response();
    };
    // This is not logged as an error, because a load balancer polls it.
    let problem = Problem::new(ErrorCode::NotReady, format!("waiting on: {reason}"));
    let body =
        UnreadyProblem { problem: Problem { request_id: get_request_id(), ..problem }, checks };
    create_problem_response(&body.problem, &body)
}

/// A node that lacks history cannot replace its siblings, one of which may hold the only intact copy.
fn describe_repair(local: &LocalStatus, is_leading: bool) -> Option<&'static str> {
    let is_repairable = !local.is_history_repair_stalled
        && local.sibling_links.values().any(|&is_connected| is_connected);
    local.needs_history_repair.then_some(if is_repairable || !is_leading {
        "this node to repair its history from a sibling"
    } else {
        UNREPAIRABLE_REASON
    })
}

/// Returns every check, in the order in which a starting node passes them. `member_waiting_on` is
/// why the member cannot pay or, without `member`, why no leader answered.
pub(super) fn run_checks(
    local: &LocalStatus,
    member: Option<&MemberStatus>,
    member_waiting_on: Option<&str>,
    quorum_size: usize,
) -> Vec<ReadinessCheck> {
    let unopened = local.node.is_none().then_some("this node to open its data directory");
    let is_leading = local.node.as_ref().is_some_and(|node| node.is_leading);
    let repair = describe_repair(local, is_leading);
    let storage = local.fault.as_deref().or(unopened).or(repair);
    let replication =
        local.node.as_ref().map_or(storage, |node| node.replication.waiting_on.as_deref());
    let has_quorum =
        member.is_some_and(|member| usize::from(member.connected_member_count) >= quorum_size);
    let hold = member.filter(|member| member.holding_payments).map(|_| Status::HOLD_REASON);
    let requeue = local.is_requeueing.then_some(REQUEUE_REASON);
    // An outage of the ledger ends by itself, but this does not. So a rolling upgrade must stop at this node.
    let stall = local.node.as_ref().and_then(|node| node.settlement_stall.as_ref());
    let undecodable =
        matches!(stall, Some(SettlementStall::AnswerUndecodable(_))).then_some(UNDECODABLE_REASON);
    let checks = [
        (CheckName::Storage, storage),
        (CheckName::Replication, replication),
        (CheckName::Leader, member_waiting_on.filter(|_| member.is_none())),
        (CheckName::Quorum, member_waiting_on.filter(|_| !has_quorum)),
        (CheckName::Payments, undecodable.or(member_waiting_on).or(requeue).or(hold)),
    ];
    let create_check = |(name, waiting_on): (_, Option<&str>)| ReadinessCheck {
        name,
        passed: waiting_on.is_none(),
        waiting_on: waiting_on.map(str::to_owned),
    };
    checks.map(create_check).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unrepairable_leader_is_ready_with_damaged_history_and_only_as_a_node() {
        for (is_connected, is_stalled, expected) in
            [(true, false, true), (true, true, false), (false, false, false)]
        {
            let local = LocalStatus {
                needs_history_repair: true,
                is_history_repair_stalled: is_stalled,
                sibling_links: [(1, is_connected)].into(),
                ..LocalStatus::default()
            };
            let is_unready = |scope: ReadinessScope, is_leading| {
                let waiting_on = describe_repair(&local, is_leading).map(str::to_owned);
                let passed = waiting_on.is_none();
                let check = ReadinessCheck { name: CheckName::Storage, passed, waiting_on };
                !passed && scope.includes_check(&check)
            };
            assert!(is_unready(ReadinessScope::Node, false));
            assert!(is_unready(ReadinessScope::Member, true));
            assert_eq!(is_unready(ReadinessScope::Node, true), expected);
        }
    }
}
