//! `kupari statement`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use kupari_client::amount::format_decimal;
use kupari_client::api::{
    DailyStatement, DailyStatementQuery, Date, ExportQuery, PeriodQuery, StatementFormat,
    StatementQuery, StatementSummary,
};
use kupari_client::{MemberClient, NodeClient};

use crate::connection::ConnectionArgs;
use crate::download::copy_download;
use crate::output_file::OutputFile;

#[derive(clap::Args)]
pub struct Args {
    /// The number of the statement to export. The default is the latest.
    number: Option<u64>,
    /// Export the statements of this UTC day, such as 2027-01-31, as one.
    #[arg(long, value_name = "DATE", conflicts_with_all = ["number", "list", "daily"])]
    day: Option<Date>,
    /// Export the statements from the start of this day to the end of --to, as one.
    #[arg(long, value_name = "DATE", requires = "to")]
    #[arg(conflicts_with_all = ["number", "day", "list", "daily"])]
    from: Option<Date>,
    /// The last day of the period, which is included.
    #[arg(long, value_name = "DATE", requires = "from")]
    to: Option<Date>,
    /// The IANA time zone of --from and --to, such as Europe/Helsinki. The default is UTC.
    #[arg(long, value_name = "ZONE", requires = "from")]
    time_zone: Option<String>,
    /// List the figures of the latest statements, or of those up to NUMBER, instead.
    #[arg(long, conflicts_with_all = ["format", "output_file"])]
    list: bool,
    /// List the figures of the latest 31 UTC days that have a statement, instead.
    #[arg(long, conflicts_with_all = ["number", "list", "format", "output_file"])]
    daily: bool,
    /// With --daily, the latest day to list, such as 2027-01-31.
    #[arg(long, value_name = "DATE", requires = "daily")]
    last_day: Option<Date>,
    /// The format of the export. camt053 is ISO 20022 camt.053.001.08.
    #[arg(long, default_value = "csv")]
    #[arg(value_parser = PossibleValuesParser::new(["csv", "json", "camt053"])
        .try_map(|name| name.parse::<StatementFormat>()))]
    format: StatementFormat,
    /// Write to this file, which appears only once it is complete, instead of standard output.
    #[arg(long, value_name = "FILE")]
    output_file: Option<PathBuf>,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long, conflicts_with = "format")]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.create_client()?;
    if args.daily {
        let query = DailyStatementQuery { cursor: args.last_day, limit: None };
        let page = client.call(|node| node.list_daily_statements(&query)).await?;
        return Ok(if args.json {
            writeln!(io::stdout(), "{}", serde_json::to_string(&page)?)
        } else {
            print_days(&page.data)
        }?);
    }
    if args.list {
        let query =
            StatementQuery { cursor: args.number.map(|number| number.to_string()), limit: None };
        let page = client.call(|node| node.list_statements(&query)).await?;
        return Ok(if args.json {
            writeln!(io::stdout(), "{}", serde_json::to_string(&page)?)
        } else {
            print_summaries(&page.data)
        }?);
    }
    let format = Some(if args.json { StatementFormat::Json } else { args.format });
    let query = ExportQuery { format };
    let period = args.from.zip(args.to);
    let number = match args.number {
        None if period.is_none() && args.day.is_none() => find_latest_number(&client).await?,
        number => number.unwrap_or_default(),
    };
    let start_download = async |node: &NodeClient| match (period, args.day) {
        (Some((from, to)), _) => {
            let time_zone = args.time_zone.clone();
            node.export_period(&PeriodQuery { from, to, time_zone, format }).await
        }
        (None, Some(date)) => node.export_day(date, &query).await,
        (None, None) => node.export_statement(number, &query).await,
    };
    let Some(path) = &args.output_file else {
        return copy_download(&client, start_download, io::stdout()).await;
    };
    let describe_path = || format!("cannot write {}", path.display());
    let output = OutputFile::create(path).with_context(describe_path)?;
    copy_download(&client, start_download, output.as_file()).await?;
    output.commit().with_context(describe_path)
}

async fn find_latest_number(client: &MemberClient) -> Result<u64> {
    let query = StatementQuery { cursor: None, limit: Some(1) };
    let page = client.call(|node| node.list_statements(&query)).await?;
    let latest =
        page.data.first().context("there is no statement yet: no checkpoint has matured")?;
    Ok(latest.number)
}

fn print_summaries(summaries: &[StatementSummary]) -> io::Result<()> {
    let rows = summaries
        .iter()
        .map(|summary| (format!("{:>6} {:.0}", summary.number, summary.settled_at), summary));
    print_table(&format!("{:>6} {:<20}", "number", "settled at"), rows)
}

fn print_days(days: &[DailyStatement]) -> io::Result<()> {
    let rows = days.iter().map(|day| {
        let numbers = format!("{}-{}", day.first_number, day.summary.number);
        let state = if day.complete { "" } else { "so far" };
        (format!("{} {state:<6} {numbers:>13}", day.date), &day.summary)
    });
    print_table(&format!("{:<17} {:>13}", "day (UTC)", "statements"), rows)
}

/// Prints the figures of each row after its label, which is as wide as `label_title`.
fn print_table<'a>(
    label_title: &str,
    rows: impl Iterator<Item = (String, &'a StatementSummary)>,
) -> io::Result<()> {
    let align =
        |cells: &[String]| cells.iter().map(|cell| format!(" {cell:>15}")).collect::<String>();
    let names = ["opening", "received", "sent", "deposited", "withdrawn", "released", "closing"];
    let mut output = io::stdout().lock();
    writeln!(output, "{label_title} {:>8} currency{}", "block", align(&names.map(str::to_owned)))?;
    for (label, summary) in rows {
        let amounts = [
            summary.opening_minor,
            summary.received_minor,
            summary.sent_minor,
            summary.deposited_minor,
            summary.withdrawn_minor,
            summary.released_minor,
            summary.closing_minor,
        ];
        let amounts = align(&amounts.map(format_decimal));
        writeln!(output, "{label} {:>8} {:>8}{amounts}", summary.ledger_height, summary.currency)?;
        if summary.bond_minor < summary.opening_bond_minor || summary.rewarded_minor > 0 {
            writeln!(output, "{:width$} {}", "", summary.describe_bond(), width = label.len())?;
        }
    }
    Ok(())
}
