//! `kupari tokens`: manages the tokens that all of the member's nodes accept.

use anyhow::{Context, Result};
use kupari_client::EarlierAttempts;
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::{NewToken, Permission, Timestamp, Token, TokenList};
use kupari_client::time::parse_timestamp;

use crate::connection::ConnectionArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token, and print it once.
    Create {
        #[command(flatten)]
        rules: Rules,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Revoke a token on every node, and make its queued payments wait for an approval.
    Revoke {
        /// The name of the token.
        #[arg(long)]
        name: String,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Print the name, permissions and limits of each token.
    List {
        #[command(flatten)]
        connection: ConnectionArgs,
    },
}

#[derive(clap::Args)]
struct Rules {
    /// What payments and the audit log record, such as the name of a person or a system.
    #[arg(long)]
    name: String,
    /// Any of read, pay, approve, withdraw and admin, separated by commas.
    #[arg(long, value_name = "LIST", value_delimiter = ',', required = true)]
    permissions: Vec<Permission>,
    /// The largest decimal amount of one payment.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal)]
    max_payment: Option<u64>,
    /// The largest sum of its payments within any 24 hours.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal)]
    max_daily: Option<u64>,
    /// A larger payment waits until another token approves it. With 0, every payment does.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_threshold)]
    approval_above: Option<u64>,
    /// The only members that it may pay, separated by commas.
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    payees: Option<Vec<String>>,
    /// When it stops working, in RFC 3339.
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    expires_at: Option<Timestamp>,
}

fn parse_threshold(text: &str) -> Result<u64> {
    if matches!(text, "0" | "0.00") { Ok(0) } else { Ok(parse_decimal(text)?) }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Create { rules, connection } => {
            let request = NewToken {
                name: rules.name,
                permissions: rules.permissions.into_iter().collect(),
                max_payment_minor: rules.max_payment,
                max_daily_minor: rules.max_daily,
                approval_above_minor: rules.approval_above,
                payees: rules.payees,
                expires_at: rules.expires_at,
            };
            let client = connection.create_client()?;
            let token = match client.call_traced(|node| node.create_token(&request)).await {
                (result, EarlierAttempts::PossiblyExecuted) => result.context(
                    "an interrupted attempt may have created the token; revoke it, and create it again",
                )?,
                (result, _) => result?,
            };
            match args.json {
                true => println!("{}", serde_json::to_string(&token)?),
                false => println!("{}", token.token.context("the response has no token")?),
            }
        }
        Action::Revoke { name, connection } => {
            connection.create_client()?.call(|node| node.revoke_token(&name)).await?;
        }
        Action::List { connection } => {
            let data = connection.create_client()?.call(|node| node.list_tokens()).await?;
            match args.json {
                true => println!("{}", serde_json::to_string(&TokenList { data })?),
                false => data.iter().for_each(|token| println!("{}", describe_token(token))),
            }
        }
    }
    Ok(())
}

fn describe_token(token: &Token) -> String {
    let permissions = Vec::from_iter(token.permissions.iter().map(Permission::to_string));
    let amounts = [
        ("max payment", token.max_payment_minor),
        ("max daily", token.max_daily_minor),
        ("used", token.used_daily_minor),
        ("approval above", token.approval_above_minor),
    ];
    let amounts = amounts
        .into_iter()
        .filter_map(|(label, it)| Some(format!("{label} {}", format_decimal(it?))));
    let payees = token.payees.as_ref().map(|names| format!("payees {}", names.join(",")));
    let expiry = token.expires_at.map(|time| format!("expires {time}"));
    let limits = Vec::from_iter(amounts.chain(payees).chain(expiry));
    format!("{}\t{}\t{}", token.name, permissions.join(","), limits.join("; "))
}
