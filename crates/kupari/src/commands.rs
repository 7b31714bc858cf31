//! One module per command, each with an `Args` struct and a `run` function.
//!
//! `run` is synchronous. An asynchronous command puts `#[tokio::main]` on its `run`.

mod account;
mod approve;
mod audit;
mod backup;
mod balance;
mod bench;
mod bench_worker;
mod cancel;
mod challenge;
mod close;
mod config;
mod confirm;
mod demo;
mod deposit;
mod devnet;
mod end_abstention;
mod fault_test;
mod genesis;
mod keys;
mod ledger;
mod member;
mod node;
mod pay;
mod payments;
mod receipt;
mod reconcile;
mod reference;
mod release;
mod restore;
mod settle;
mod soak;
mod statement;
mod status;
mod token;
mod tokens;
mod top_up;
mod verify;
mod withdraw;

pub use devnet::create_launcher;

/// The top-level commands.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small network, pay, kill a node, attempt a double spend, settle, and stop.
    Demo(demo::Args),
    /// Run a whole network on this machine, and inject faults into it.
    Devnet(devnet::Args),
    /// Offer payments to a devnet, measure their finality and check the promises.
    Bench(bench::Args),
    /// Run the clients of some members for a `kupari bench` on another machine.
    BenchWorker(bench_worker::Args),
    /// Load a devnet for an hour with members offline, then have one node settle alone.
    Soak(soak::Args),
    /// Race clients against node failures on a new devnet, and check every answer against the promises.
    FaultTest(fault_test::Args),
    /// Pay another member, or every row of a CSV or pain.001 file.
    Pay(pay::Args),
    /// Cancel a payment that is still queued.
    Cancel(cancel::Args),
    /// Release a payment that a rollback holds, if it was neither cancelled nor paid before.
    Confirm(confirm::Args),
    /// Approve a payment, or every waiting payment of a run, that another token has submitted.
    Approve(approve::Args),
    /// Pay a payment that was submitted with --hold, from its reserved funds.
    Release(release::Args),
    /// Export what each token has done, as CSV.
    Audit(audit::Args),
    /// Withdraw funds to the ledger, which pays them out after the next settlement.
    Withdraw(withdraw::Args),
    /// Print the member's funds.
    Balance(balance::Args),
    /// List and search the payments that the member sent or received.
    Payments(payments::Args),
    /// Export the statement of a settlement, or list the statements.
    Statement(statement::Args),
    /// Print whether the member can pay, and the state of its nodes. Fails if it cannot pay.
    Status(status::Args),
    /// Manage the API tokens in a node's configuration file.
    Token(token::Args),
    /// Manage the API tokens that all of the member's nodes accept, with their limits.
    Tokens(tokens::Args),
    /// Submit a checkpoint now, through a node or from a stopped node's data directory.
    Settle(settle::Args),
    /// Submit fraud proofs, and a checkpoint that answers a stale one or a closing payer.
    Challenge(challenge::Args),
    /// Move funds from the member's wallet on the ledger to its deposit.
    Deposit(deposit::Args),
    /// Deposit through a node, with a token instead of the member's key.
    TopUp(top_up::Args),
    /// Close the member's account, which takes its funds out with nobody's help.
    Close(close::Args),
    /// Leave the network, vote on its members, or manage the owner key.
    #[command(subcommand)]
    Member(member::Args),
    /// Open a light account, which pays and is paid through one small node.
    #[command(subcommand)]
    Account(account::Args),
    /// Export, verify or import the receipt of a payment.
    Receipt(receipt::Args),
    /// Run one of a member's nodes, or the node of a light account.
    #[command(subcommand)]
    Node(node::Args),
    /// Run or restore the ledger, credit a wallet, or list the accounts.
    #[command(subcommand)]
    Ledger(ledger::Args),
    /// Manage a member's or the ledger's key file.
    Keys(keys::Args),
    /// Found a network from its members' signed records.
    #[command(subcommand)]
    Genesis(genesis::Args),
    /// Check a node's configuration.
    #[command(subcommand)]
    Config(config::Args),
    /// Copy a node's data to a new directory. The node may be running.
    Backup(backup::Args),
    /// Check every checksum of a data directory or a backup. Changes nothing; the node may be running.
    Verify(verify::Args),
    /// Install a backup in a stopped node's data directory.
    #[command(visible_alias = "recover")]
    Restore(restore::Args),
    /// Resume payments after a loss of all disks left some payments to a payee unrecovered.
    Reconcile(reconcile::Args),
    /// Endorse again at once after a rollback, because too few other members do.
    EndAbstention(end_abstention::Args),
    /// Print the help of every command, as Markdown.
    Reference,
}

impl Command {
    /// Runs the command to completion.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Account(args) => account::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Devnet(args) => devnet::run(args),
            Self::Bench(args) => bench::run(args),
            Self::BenchWorker(args) => bench_worker::run(args),
            Self::Soak(args) => soak::run(args),
            Self::FaultTest(args) => fault_test::run(args),
            Self::Pay(args) => pay::run(args),
            Self::Confirm(args) => confirm::run(args),
            Self::Cancel(args) => cancel::run(args),
            Self::Approve(args) => approve::run(args),
            Self::Release(args) => release::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Tokens(args) => tokens::run(args),
            Self::Withdraw(args) => withdraw::run(args),
            Self::Balance(args) => balance::run(args),
            Self::Payments(args) => payments::run(args),
            Self::Statement(args) => statement::run(args),
            Self::Status(args) => status::run(args),
            Self::Token(args) => token::run(args),
            Self::Settle(args) => settle::run(args),
            Self::Challenge(args) => challenge::run(args),
            Self::Deposit(args) => deposit::run(args),
            Self::TopUp(args) => top_up::run(args),
            Self::Close(args) => close::run(args),
            Self::Member(args) => member::run(args),
            Self::Receipt(args) => receipt::run(args),
            Self::Node(args) => node::run(args),
            Self::Ledger(args) => ledger::run(args),
            Self::Keys(args) => keys::run(args),
            Self::Genesis(args) => genesis::run(args),
            Self::Config(args) => config::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Restore(args) => restore::run(args),
            Self::EndAbstention(args) => end_abstention::run(args),
            Self::Reference => {
                print!("{}", reference::format_reference());
                Ok(())
            }
            Self::Reconcile(args) => reconcile::run(args),
        }
    }
}
