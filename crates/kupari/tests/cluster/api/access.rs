//! Replicated tokens, their limits, approvals and the audit log.

use std::time::Duration;

use futures_util::future::join_all;
use kupari_client::api::{
    AuditQuery, ErrorCode, NewPayment, NewToken, Payment, PaymentStatus, Permission, WaitingOn,
};
use kupari_client::{MemberClient, NodeClient};

use super::{LONG_WAIT, expect_problem, kill_leader};
use crate::harness::{Cluster, TIMEOUT, expect_failure, expect_success, run_kupari};
use crate::scenario::MEMBER;

fn create_rules(name: &str, permissions: &[Permission]) -> NewToken {
    let permissions = permissions.iter().copied().collect();
    NewToken { name: name.to_owned(), permissions, ..NewToken::default() }
}

/// Returns a client of all nodes of [`MEMBER`] with a new token.
async fn create_token(cluster: &Cluster, rules: NewToken) -> MemberClient {
    let admin = cluster.create_client(MEMBER);
    let secret = admin.call(|node| node.create_token(&rules)).await.unwrap().token.unwrap();
    let nodes = admin.nodes().iter().map(|node| NodeClient::new(node.url(), &secret).unwrap());
    MemberClient::new(nodes.collect(), TIMEOUT)
}

async fn submit_payment(client: &MemberClient, request: &NewPayment, wait: Duration) -> Payment {
    client.call(|node| node.submit_payment(request, wait)).await.unwrap().payment
}

async fn assert_refused_by_each_node(client: &MemberClient, request: &NewPayment) {
    for node in client.nodes() {
        let client = MemberClient::new(vec![node.clone()], TIMEOUT);
        let result = client.call(|node| node.submit_payment(request, Duration::ZERO)).await;
        assert_eq!(expect_problem(result).0, ErrorCode::Unauthenticated);
        let result = client.call(NodeClient::list_members).await;
        assert_eq!(expect_problem(result).0, ErrorCode::Unauthenticated);
    }
}

/// Returns the audit log as lines of actor, action and subject, in alphabetical order.
async fn list_audit_lines(cluster: &Cluster) -> Vec<String> {
    let (client, mut lines) = (cluster.create_client(MEMBER), Vec::new());
    let mut query = AuditQuery { cursor: None, limit: Some(1) };
    loop {
        let page = client.call(|node| node.list_audit_entries(&query)).await.unwrap();
        lines.extend(page.data.into_iter().map(|entry| {
            let [actor, subject] = [entry.actor, entry.subject].map(Option::unwrap_or_default);
            format!("{actor} {} {subject}", entry.action)
        }));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            lines.sort();
            return lines;
        }
    }
}

#[tokio::test]
async fn limits_hold_under_concurrent_calls_to_all_nodes_and_across_a_failover() {
    let cluster = Cluster::start_uniform(3).await;
    let rules = NewToken {
        max_payment_minor: Some(10),
        max_daily_minor: Some(100),
        payees: Some(vec!["member-2".into()]),
        ..create_rules("erp", &[Permission::Pay])
    };
    let client = create_token(&cluster, rules.clone()).await;
    let node = &client.nodes()[0];
    for (payee, amount, field) in [(2, 11, "amount_minor"), (3, 1, "payee")] {
        let result =
            node.submit_payment(&cluster.create_payment("a", payee, amount), LONG_WAIT).await;
        assert_eq!(expect_problem(result), (ErrorCode::LimitExceeded, field.to_owned()));
    }
    assert_eq!(expect_problem(node.get_balance().await).0, ErrorCode::InsufficientScope);
    assert_eq!(expect_problem(node.create_token(&rules).await).0, ErrorCode::InsufficientScope);
    let process_after = Some("2999-01-01T00:00Z".parse().unwrap());
    let scheduled = NewPayment { process_after, ..cluster.create_payment("scheduled", 2, 10) };
    submit_payment(&client, &scheduled, Duration::ZERO).await;

    let count_accepted = async |prefix: &str| {
        let calls = (0..30).map(async |index| {
            let mut nodes = client.nodes().to_vec();
            nodes.rotate_left(index % 3);
            let request = cluster.create_payment(&format!("{prefix}-{index}"), 2, 10);
            let client = MemberClient::new(nodes, TIMEOUT);
            match client.call(|node| node.submit_payment(&request, LONG_WAIT)).await {
                Ok(submission) => assert_eq!(submission.payment.private.created_by.unwrap(), "erp"),
                result => return usize::from(expect_problem(result).0 != ErrorCode::LimitExceeded),
            }
            1
        });
        join_all(calls).await.into_iter().sum::<usize>()
    };
    assert_eq!(count_accepted("first").await, 9);
    kill_leader(&cluster, MEMBER).await;
    assert_eq!(count_accepted("first").await, 9, "a repeat is exempt from the limit");
    assert_eq!(count_accepted("second").await, 0);
    client.call(|node| node.cancel_payment("scheduled")).await.unwrap();
    assert_eq!(count_accepted("third").await, 1);
    let tokens = cluster.create_client(MEMBER).call(NodeClient::list_tokens).await.unwrap();
    assert_eq!((tokens[0].used_daily_minor, &tokens[0].token), (Some(100), &None));
}

#[tokio::test]
async fn payment_waits_for_another_token_and_a_revocation_holds_the_queue() {
    use Permission::{Approve, Pay, Read};
    let cluster = Cluster::start_uniform(3).await;
    let admin = cluster.create_client(MEMBER);
    let rules =
        NewToken { approval_above_minor: Some(10), ..create_rules("clerk", &[Pay, Approve]) };
    let clerk = create_token(&cluster, rules).await;
    let rules = NewToken { max_payment_minor: Some(20), ..create_rules("cfo", &[Read, Approve]) };
    let approver = create_token(&cluster, rules).await;
    let [small, large, huge] =
        [10, 11, 21].map(|it| cluster.create_payment(&format!("p{it}"), 2, it));
    for request in [&large, &huge] {
        let payment = submit_payment(&clerk, request, Duration::ZERO).await;
        assert_eq!(payment.waiting_on, Some(WaitingOn::Approval));
    }
    assert!(submit_payment(&clerk, &small, LONG_WAIT).await.status.is_saved());
    let result = clerk.call(|node| node.approve_payment("p11")).await;
    assert_eq!(expect_problem(result).0, ErrorCode::SelfApproval);
    let ids = ["p11", "p21"].map(str::to_owned);
    let result = approver.call(|node| node.approve_payments(&ids)).await;
    assert_eq!(expect_problem(result).0, ErrorCode::LimitExceeded);
    let confirmed = clerk.call(|node| node.confirm_payment("p11")).await.unwrap();
    assert_eq!(confirmed.waiting_on, Some(WaitingOn::Approval));
    approver.call(|node| node.approve_payment("p11")).await.unwrap();
    let payment = submit_payment(&clerk, &large, LONG_WAIT).await;
    assert_eq!(payment.private.approved_by.filter(|_| payment.status.is_saved()).unwrap(), "cfo");
    let payment = clerk.call(|node| node.cancel_payment("p21")).await.unwrap();
    assert_eq!(payment.private.cancelled_by.unwrap(), "clerk");

    let process_after = Some("2999-01-01T00:00Z".parse().unwrap());
    let scheduled = NewPayment { process_after, ..cluster.create_payment("later", 2, 1) };
    submit_payment(&clerk, &scheduled, Duration::ZERO).await;
    for _ in 0..2 {
        admin.call(|node| node.revoke_token("clerk")).await.unwrap();
    }
    assert_refused_by_each_node(&clerk, &small).await;
    assert_eq!(
        expect_problem(admin.call(|node| node.revoke_token("clark")).await).0,
        ErrorCode::NotFound
    );
    let payment = admin.call(|node| node.get_payment("later")).await.unwrap();
    assert_eq!(
        (payment.status, payment.waiting_on),
        (PaymentStatus::Queued, Some(WaitingOn::Approval))
    );
    let expected = [
        "cfo payment.approved p11",
        "clerk payment.cancelled p21",
        "clerk payment.submitted later",
        "clerk payment.submitted p10",
        "clerk payment.submitted p11",
        "clerk payment.submitted p21",
        "devnet payment.suspended later",
        "devnet token.created cfo",
        "devnet token.created clerk",
        "devnet token.revoked clerk",
    ];
    assert_eq!(list_audit_lines(&cluster).await, expected);
}

#[tokio::test]
async fn restore_revives_no_revoked_token() {
    let cluster = Cluster::start_uniform(2).await;
    let (admin, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let stolen = create_token(&cluster, create_rules("stolen", &[Permission::Pay])).await;
    let kept = create_token(&cluster, create_rules("kept", &[Permission::Pay])).await;
    cluster.wait_until_in_sync(MEMBER).await;
    cluster.copy_disks(&nodes);
    admin.call(|node| node.revoke_token("stolen")).await.unwrap();
    cluster.roll_back_disks(&nodes);
    cluster.restart_and_wait(&nodes).await;
    let request = cluster.create_payment("a", 2, 1);
    assert_refused_by_each_node(&stolen, &request).await;
    assert!(submit_payment(&kept, &request, LONG_WAIT).await.status.is_saved());
    assert_eq!(list_audit_lines(&cluster).await[0], " token.revoked stolen");
}

#[tokio::test]
async fn token_of_a_configuration_file_is_revoked_on_every_node() {
    let cluster = Cluster::start_uniform(2).await;
    let configured = cluster.create_client(MEMBER);
    let admin = create_token(&cluster, create_rules("root", &[Permission::Admin])).await;
    admin.nodes()[0].revoke_token("devnet").await.unwrap();
    for node in configured.nodes() {
        let result = node.submit_payment(&cluster.create_payment("a", 2, 1), Duration::ZERO).await;
        assert_eq!(expect_problem(result).0, ErrorCode::Unauthenticated);
    }
}

#[tokio::test]
async fn run_is_approved_as_a_whole_on_the_command_line() {
    let cluster = Cluster::start(4).await;
    let get_path = |name: &str| cluster.directory().join(name).display().to_string();
    let create =
        "tokens create --name erp --permissions read,pay --approval-above 0 --max-daily 10";
    std::fs::write(get_path("token"), expect_success(cluster.run_as_member(0, create).await))
        .unwrap();
    let rows = "id;payee;amount;invoice\na;member-1;1;A-1\nb;member-2;2;A-2\n";
    std::fs::write(get_path("run.csv"), rows).unwrap();
    let pay_file = async || {
        let (url, token_file, file) =
            (cluster.get_url(super::FIRST_NODE), get_path("token"), get_path("run.csv"));
        run_kupari(["pay", "--yes", "--file", &file, "--url", url, "--token-file", &token_file])
            .await
    };
    let error = expect_failure(pay_file().await);
    assert!(error.contains("2 payments wait until another token runs kupari approve"), "{error}");
    let approve =
        format!("approve --yes --result-file {} --control-total", get_path("run.result.csv"));
    let error = expect_failure(cluster.run_as_member(0, &format!("{approve} 4")).await);
    assert!(error.contains("2 payments, total 3.00, but --control-total is 4.00"), "{error}");
    expect_success(cluster.run_as_member(0, &format!("{approve} 3")).await);
    assert!(expect_success(pay_file().await).starts_with("2 saved (total 3.00)"));
    let list = expect_success(cluster.run_as_member(0, "tokens list").await);
    assert_eq!(list, "erp\tread,pay\tmax daily 10.00; used 3.00; approval above 0.00\n");
    expect_success(cluster.run_as_member(0, "tokens revoke --name erp").await);
    let audit = expect_success(cluster.run_as_member(0, "audit --actor devnet").await);
    let actions = Vec::from_iter(audit.lines().map(|line| line.split(',').nth(2).unwrap()));
    assert_eq!(
        actions,
        ["action", "token.created", "payment.approved", "payment.approved", "token.revoked"]
    );
}

#[tokio::test]
async fn revoked_token_of_a_configuration_file_reads_on_no_node() {
    let cluster = Cluster::start_uniform(2).await;
    let (configured, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let admin = create_token(&cluster, create_rules("root", &[Permission::Admin])).await;
    cluster.wait_until_in_sync(MEMBER).await;
    cluster.copy_disks(&nodes);
    let assert_refused = async || {
        for node in configured.nodes() {
            // After a restart, this returns once the member has recovered.
            _ = MemberClient::new(vec![node.clone()], TIMEOUT).call(NodeClient::get_balance).await;
            for (code, _) in [
                expect_problem(node.get_balance().await),
                expect_problem(node.list_members().await),
                expect_problem(node.get_status().await),
            ] {
                assert_eq!(code, ErrorCode::Unauthenticated);
            }
        }
    };
    // Each node has a valid lease at the revocation.
    join_all(configured.nodes().iter().map(NodeClient::list_members)).await;
    admin.call(|node| node.revoke_token("devnet")).await.unwrap();
    assert_refused().await;
    cluster.roll_back_disks(&nodes);
    cluster.restart(&nodes).await.unwrap();
    assert_refused().await;
}

#[tokio::test]
async fn rollback_keeps_the_daily_usage_of_saved_payments() {
    let cluster = Cluster::start_uniform(2).await;
    let (admin, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let rules = NewToken { max_daily_minor: Some(10), ..create_rules("erp", &[Permission::Pay]) };
    let client = create_token(&cluster, rules).await;
    cluster.wait_until_in_sync(MEMBER).await;
    cluster.copy_disks(&nodes);
    let request = cluster.create_payment("a", 2, 10);
    assert!(submit_payment(&client, &request, LONG_WAIT).await.status.is_saved());
    cluster.roll_back_disks(&nodes);
    cluster.restart_and_wait(&nodes).await;
    assert!(admin.call(|node| node.get_payment("a")).await.unwrap().status.is_saved());
    let tokens = admin.call(NodeClient::list_tokens).await.unwrap();
    assert_eq!(tokens[0].used_daily_minor, Some(10));
    assert!(submit_payment(&client, &request, LONG_WAIT).await.status.is_saved());
    let request = cluster.create_payment("b", 2, 1);
    let result = client.call(|node| node.submit_payment(&request, Duration::ZERO)).await;
    assert_eq!(expect_problem(result).0, ErrorCode::LimitExceeded);
}

#[tokio::test]
async fn check_reports_a_payment_above_the_limit_of_its_token() {
    let cluster = Cluster::start(4).await;
    let rules = create_rules("erp", &[Permission::Read, Permission::Pay]);
    let rules = NewToken { max_payment_minor: Some(10), max_daily_minor: Some(25), ..rules };
    let client = create_token(&cluster, rules).await;
    let requests = [("a", 10), ("b", 11), ("c", 10), ("c", 10), ("d", 6), ("e", 5)]
        .map(|(id, amount)| cluster.create_payment(id, 2, amount));
    submit_payment(&client, &requests[0], LONG_WAIT).await;
    let checks = client.call(|node| node.check_payments(&requests)).await.unwrap();
    let codes = Vec::from_iter(checks.iter().map(|check| Some(check.error.as_ref()?.code)));
    let exceeded = Some(ErrorCode::LimitExceeded);
    assert_eq!(codes, [None, exceeded, None, None, exceeded, None]);
    for (request, code) in requests.iter().zip(codes) {
        let result = client.call(|node| node.submit_payment(request, Duration::ZERO)).await;
        assert_eq!(result.is_err().then(|| expect_problem(result).0), code);
    }
}

#[tokio::test]
async fn approval_and_release_cover_no_more_than_their_caller_names() {
    let cluster = Cluster::start(4).await;
    let rules = create_rules("erp", &[Permission::Pay]);
    let clerk = create_token(&cluster, NewToken { approval_above_minor: Some(0), ..rules }).await;
    let admin = cluster.create_client(MEMBER);
    let holds = [("small", 2, 1), ("large", 3, 900)].map(|(id, payee, amount)| NewPayment {
        hold: true,
        ..cluster.create_payment(id, payee, amount)
    });
    clerk.call(|node| node.submit_atomically(&holds, Duration::ZERO)).await.unwrap();
    let part = ["small".to_owned()];
    for (code, _) in [
        expect_problem(admin.call(|node| node.approve_payment("small")).await),
        expect_problem(admin.call(|node| node.approve_atomic_request("small", 1)).await),
        expect_problem(admin.call(|node| node.approve_payments(&part)).await),
        expect_problem(admin.call(|node| node.release_payment("small")).await),
        expect_problem(admin.call(|node| node.release_atomic_request("small", 1)).await),
    ] {
        assert_eq!(code, ErrorCode::AtomicMismatch);
    }
    for command in ["approve", "approve --yes", "approve --control-total 0.01", "release"] {
        let command = format!("{command} --id small");
        let error = expect_failure(cluster.run_as_member(MEMBER, &command).await);
        assert!(error.contains("9.00 EUR to member-3, id \"large\""), "{error}");
        assert!(error.contains("2 payments, total 9.01 EUR"), "{error}");
    }
    let large = admin.call(|node| node.get_payment("large")).await.unwrap();
    assert_eq!((large.waiting_on, large.private.released_by), (Some(WaitingOn::Approval), None));
    for command in ["approve", "release"] {
        let command = format!("{command} --id small --control-total 9.01");
        expect_success(cluster.run_as_member(MEMBER, &command).await);
    }
    assert!(submit_payment(&clerk, &holds[1], LONG_WAIT).await.status.is_saved());
}
