//! `kupari member status`.

use anyhow::Result;
use kupari_node::Setup;
use kupari_types::ledger::LedgerView;
use kupari_types::{AccountId, Committee, Epoch, Membership};
use serde::Serialize;

use super::admission::describe_terms;
use super::request_file::describe_motion;
use crate::ledger_session::{LedgerArgs, LedgerSession};

#[derive(Serialize)]
struct Status {
    height: u64,
    epoch: Epoch,
    committee: CommitteeStatus,
    /// The committee of the handover that runs or waits.
    next_committee: Option<CommitteeStatus>,
    waiting_on: Option<String>,
    /// The admitted members that are not in a committee yet.
    arrivals: Vec<String>,
    /// The members whose node key is frozen, and not yet replaced.
    frozen_members: Vec<String>,
    applications: Vec<String>,
    votes: Vec<VoteStatus>,
    /// Absent while it is the node key.
    owner_key: Option<String>,
    is_bond_returned: bool,
    is_dissolved: bool,
}

#[derive(Serialize)]
struct CommitteeStatus {
    members: Vec<String>,
    fault_tolerance: usize,
    quorum_size: usize,
}

#[derive(Serialize)]
struct VoteStatus {
    motion: String,
    voters: Vec<String>,
}

pub(super) async fn print_status(setup: &Setup, ledger: &LedgerArgs) -> Result<()> {
    super::require_member(setup)?;
    let view = LedgerSession::for_member(ledger, setup)?.get_view().await?;
    let membership = setup.membership.with_roster(&view.governance.roster);
    let status = collect_status(&membership, &view, setup.member);
    if ledger.json {
        println!("{}", serde_json::to_string(&status)?);
        return Ok(());
    }
    println!("block {}, epoch {}", status.height, status.epoch);
    print_committee("committee", &status.committee);
    status.next_committee.iter().for_each(|next| print_committee("next committee", next));
    status.waiting_on.iter().for_each(|reason| println!("the handover waits for {reason}"));
    status
        .arrivals
        .iter()
        .for_each(|name| println!("{name} joins the committee once its nodes are ready"));
    status.frozen_members.iter().for_each(|name| println!("the node key of {name} is frozen"));
    status.applications.iter().for_each(|terms| println!("{terms}"));
    for VoteStatus { motion, voters } in &status.votes {
        let (count, needed) = (voters.len(), status.committee.quorum_size);
        println!("vote to {motion}: {count} of {needed} ({})", voters.join(", "));
    }
    println!("owner key: {}", status.owner_key.as_deref().unwrap_or("the node key"));
    if status.is_dissolved {
        println!("the network is dissolved");
    }
    if status.is_bond_returned {
        println!("the bond has returned to the wallet");
    }
    Ok(())
}

fn print_committee(title: &str, committee: &CommitteeStatus) {
    let CommitteeStatus { members, fault_tolerance, quorum_size } = committee;
    let absent_count = members.len() - quorum_size;
    println!("{title}: {}", members.join(", "));
    println!(
        "  a quorum is {quorum_size}; tolerates {fault_tolerance} Byzantine and {absent_count} absent members"
    );
    if absent_count < *fault_tolerance {
        println!("  warning: departures do not lower f; see kupari member set-fault-tolerance");
    }
}

fn collect_status(membership: &Membership, view: &LedgerView, member: AccountId) -> Status {
    let governance = &view.governance;
    let list_names = |accounts: &mut dyn Iterator<Item = AccountId>| {
        Vec::from_iter(accounts.map(|account| membership.registry.get_name(account).to_owned()))
    };
    let describe_committee = |committee: &Committee| CommitteeStatus {
        members: list_names(&mut committee.members()),
        fault_tolerance: committee.fault_tolerance(),
        quorum_size: committee.quorum_size(),
    };
    let [current, latest] = membership.get_latest_committees();
    let (next, waiting_on) = if governance.roster.is_joint() {
        let mut missing = current.members().filter(|&it| !governance.reporters.contains(it));
        let names = list_names(&mut missing).join(", ");
        (Some(latest.clone()), Some(format!("a quorum of reports; missing: {names}")))
    } else {
        let next = governance.find_next_committee(membership);
        let waiting_on = next.as_ref().map(|next| {
            let mut missing = membership.registry.accounts().filter(|&it| {
                (current.contains(it) || next.contains(it))
                    && !governance.ready_heights.contains_key(&it)
            });
            format!(
                "a ready quorum of both committees; not ready: {}",
                list_names(&mut missing).join(", ")
            )
        });
        (next, waiting_on)
    };
    let votes = governance.votes.iter().map(|(&motion, tally)| VoteStatus {
        motion: describe_motion(membership, motion),
        voters: list_names(&mut tally.voters.iter()),
    });
    Status {
        height: view.height,
        epoch: membership.epoch(),
        committee: describe_committee(current),
        next_committee: next.as_ref().map(describe_committee),
        waiting_on,
        arrivals: list_names(&mut governance.arrivals.iter()),
        frozen_members: list_names(
            &mut membership.registry.accounts().filter(|&it| membership.registry.is_key_frozen(it)),
        ),
        applications: governance
            .applications
            .values()
            .map(|(terms, _)| describe_terms(membership, terms))
            .collect(),
        votes: votes.collect(),
        owner_key: governance.get_owner(member).key.map(|key| hex::encode(key.0)),
        is_bond_returned: governance.roster.is_unbonded(member),
        is_dissolved: governance.is_dissolved,
    }
}
