//! `kupari audit`.

use std::io::Write;

use anyhow::Result;
use kupari_client::amount::format_decimal;
use kupari_client::api::{AuditEntry, AuditQuery, Timestamp};
use kupari_client::spreadsheet::escape_formulas;
use kupari_client::time::{format_timestamp, parse_timestamp};

use crate::connection::ConnectionArgs;

const PAGE_LIMIT: u32 = 1_000;
const HEADER: [&str; 7] = ["timestamp", "actor", "action", "subject", "payee", "amount", "rules"];

#[derive(clap::Args)]
pub struct Args {
    /// Omit the entries before this time, in RFC 3339.
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    since: Option<Timestamp>,
    /// Omit the entries from this time on.
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    until: Option<Timestamp>,
    /// Only the entries of the token with this name.
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// Print one JSON object per line, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.create_client()?;
    let is_selected = |entry: &AuditEntry| {
        args.since.is_none_or(|since| since <= entry.timestamp)
            && args.until.is_none_or(|until| entry.timestamp < until)
            && (args.actor.is_none() || args.actor == entry.actor)
    };
    let (mut query, mut entries) =
        (AuditQuery { cursor: None, limit: Some(PAGE_LIMIT) }, Vec::new());
    loop {
        let page = client.call(|node| node.list_audit_entries(&query)).await?;
        entries.extend(page.data.into_iter().filter(is_selected));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            break;
        }
    }
    // Oldest first. Entries with one time and subject keep their order, and a repeated one is adjacent.
    entries.reverse();
    entries.sort_by(|left, right| {
        (left.timestamp, &left.subject).cmp(&(right.timestamp, &right.subject))
    });
    entries.dedup();
    let mut output = std::io::BufWriter::new(std::io::stdout().lock());
    if args.json {
        for entry in &entries {
            writeln!(output, "{}", serde_json::to_string(entry)?)?;
        }
        return Ok(output.flush()?);
    }
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(HEADER)?;
    for AuditEntry { timestamp, actor, action, subject, payee, amount_minor, token } in &entries {
        let [actor, subject, payee] =
            [actor, subject, payee].map(|text| text.as_deref().map(escape_formulas));
        let (timestamp, amount) =
            (format_timestamp(*timestamp).to_string(), amount_minor.map(format_decimal));
        let rules = token.as_ref().map(serde_json::to_string).transpose()?;
        writer.serialize((timestamp, actor, action, subject, payee, amount, rules))?;
    }
    Ok(writer.flush()?)
}
