//! `kupari member status`.

use anyhow::{Result, ensure};
use kupari_types::ledger::LedgerView;
use kupari_types::{AccountId, Committee, Epoch, Membership};
use serde::Serialize;

use super::admission::describe_terms;
use super::owner::{AccountArgs, OwnerArgs};
use super::request_file::describe_motion;

#[derive(Serialize)]
struct Status {
    height: u64,
    epoch: Epoch,
    committee: CommitteeStatus,
    /// The committee of the handover that runs or waits.
    next_committee: Option<CommitteeStatus>,
    /// The members whose node key is frozen, and not yet replaced.
    frozen_members: Vec<String>,
    is_bond_returned: bool,
    /// Absent without a node key that may read the ledger. The other fields are public.
    #[serde(flatten)]
    details: Option<Details>,
}

#[derive(Serialize)]
struct Details {
    waiting_on: Option<String>,
    /// The admitted members that are not in a committee yet.
    arrivals: Vec<String>,
    applications: Vec<String>,
    votes: Vec<VoteStatus>,
    /// Absent while it is the node key.
    owner_key: Option<String>,
    /// The addresses that the member has published.
    addresses: Vec<String>,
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

pub(super) async fn print_status(account: AccountArgs) -> Result<()> {
    let (is_json, owner) = (account.ledger.json, OwnerArgs::from(account));
    let session = owner.connect(None).await?;
    let status = match session.find_view().await? {
        Some(view) => {
            let membership = session.membership.with_roster(&view.governance.roster);
            collect_status(&membership, &view, session.account)
        }
        None => {
            ensure!(
                session.has_latest_roster,
                "the ledger runs an earlier release, and needs a current node key"
            );
            let height = session.ledger.get_owner_status(session.account).await?.0.height;
            collect_public_status(&session.membership, height, session.account)
        }
    };
    if is_json {
        println!("{}", serde_json::to_string(&status)?);
        return Ok(());
    }
    println!("block {}, epoch {}", status.height, status.epoch);
    print_committee("committee", &status.committee);
    status.next_committee.iter().for_each(|next| print_committee("next committee", next));
    status.frozen_members.iter().for_each(|name| println!("the node key of {name} is frozen"));
    match &status.details {
        Some(details) => print_details(details, status.committee.quorum_size),
        None => {
            println!("votes, applications and waiting changes need a current member's node key")
        }
    }
    if status.is_bond_returned {
        println!("the bond has returned to the wallet");
    }
    Ok(())
}

fn print_details(details: &Details, quorum_size: usize) {
    details.waiting_on.iter().for_each(|reason| println!("the handover waits for {reason}"));
    for name in &details.arrivals {
        println!("{name} joins the committee once its nodes are ready");
    }
    details.applications.iter().for_each(|terms| println!("{terms}"));
    for VoteStatus { motion, voters } in &details.votes {
        println!("vote to {motion}: {} of {quorum_size} ({})", voters.len(), voters.join(", "));
    }
    println!("owner key: {}", details.owner_key.as_deref().unwrap_or("the node key"));
    if !details.addresses.is_empty() {
        println!("published addresses: {}", details.addresses.join(", "));
    }
    if details.is_dissolved {
        println!("the network is dissolved");
    }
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

fn list_account_names(
    membership: &Membership,
    accounts: impl Iterator<Item = AccountId>,
) -> Vec<String> {
    accounts.map(|account| membership.registry.get_name(account).to_owned()).collect()
}

fn describe_committee(membership: &Membership, committee: &Committee) -> CommitteeStatus {
    CommitteeStatus {
        members: list_account_names(membership, committee.members()),
        fault_tolerance: committee.fault_tolerance(),
        quorum_size: committee.quorum_size(),
    }
}

/// Returns what the roster of `membership` shows.
fn collect_public_status(membership: &Membership, height: u64, member: AccountId) -> Status {
    let ([current, latest], registry) = (membership.get_latest_committees(), &membership.registry);
    let frozen_members = registry.accounts().filter(|&it| registry.is_key_frozen(it));
    Status {
        height,
        epoch: membership.epoch(),
        committee: describe_committee(membership, current),
        next_committee: membership
            .roster()
            .is_joint()
            .then(|| describe_committee(membership, latest)),
        frozen_members: list_account_names(membership, frozen_members),
        is_bond_returned: membership.roster().is_unbonded(member),
        details: None,
    }
}

fn collect_status(membership: &Membership, view: &LedgerView, member: AccountId) -> Status {
    let governance = &view.governance;
    let list_names =
        |accounts: &mut dyn Iterator<Item = AccountId>| list_account_names(membership, accounts);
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
    let details = Details {
        waiting_on,
        arrivals: list_names(&mut governance.arrivals.iter()),
        applications: governance
            .applications
            .values()
            .map(|(terms, _)| describe_terms(membership, terms))
            .collect(),
        votes: votes.collect(),
        owner_key: governance.get_owner(member).key.map(|key| hex::encode(key.0)),
        addresses: governance
            .addresses
            .get(&member)
            .map(|it| it.addresses.clone())
            .unwrap_or_default(),
        is_dissolved: governance.is_dissolved,
    };
    Status {
        next_committee: next.map(|next| describe_committee(membership, &next)),
        details: Some(details),
        ..collect_public_status(membership, view.height, member)
    }
}
