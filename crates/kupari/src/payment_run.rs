//! Payment runs: the validation of a whole file, its submission and its result file.

mod checks;
mod duplicates;
mod input;
mod messages;
mod preview;
mod results;
mod rollback;
mod submit;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{Encoding, UTF_8};
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::{AccountQuery, Member, NewPayment, Status};
use kupari_client::{MemberClient, NodeClient};
use kupari_files::table::read_bytes;
use kupari_payment_files::time_zone::find_system_zone;
use kupari_payment_files::{Row, Validator, decode_file, pain_file};

use self::checks::{RowCheck, check_rows};
use self::duplicates::{CheckVersion, DuplicateArgs, DuplicateGuard, Overrides, find_duplicates};
use self::messages::print_messages;
use self::preview::Preview;
use self::results::{ResultFile, Summary};
pub use self::results::{format_payer, read_unpaid_ids};
pub use self::submit::{Accepted, interpret_replayed};

const RESULT_EXTENSION: &str = "result.csv";
const INPUT_EXTENSIONS: [&str; 4] = ["csv", "tsv", "txt", "xml"];

/// The options of `kupari pay --file`.
#[derive(clap::Args)]
#[command(next_help_heading = "Payment runs")]
pub struct RunArgs {
    /// A CSV file with the columns id, payee, amount and optional others, or a pain.001 file.
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["payee", "amount", "id", "reference", "memo", "invoice", "shipment", "leg", "refund_of"])]
    file: Option<PathBuf>,
    /// The file's encoding, such as windows-1252. The default is the one that it declares, or UTF-8.
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    #[arg(requires = "file", conflicts_with = "payee")]
    encoding: Option<&'static Encoding>,
    /// A TOML file that says what the CSV columns mean. The default is the profile that a confirmed
    /// run has saved for the same column names.
    #[arg(long, value_name = "FILE", requires = "file", conflicts_with = "payee")]
    profile: Option<PathBuf>,
    /// Validate the file and print its count and total, but pay nothing.
    #[arg(long, requires = "file", conflicts_with = "payee")]
    dry_run: bool,
    /// Save all rows in one batch, or none of them. The file must fit into one request.
    #[arg(long, requires = "file", conflicts_with = "payee")]
    atomic: bool,
    /// Pay without asking for confirmation.
    #[arg(long, requires = "file", conflicts_with = "payee")]
    yes: bool,
    #[command(flatten)]
    duplicates: DuplicateArgs,
    /// Refuse the file unless its amounts add up to this decimal amount.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal)]
    #[arg(requires = "file", conflicts_with = "payee")]
    control_total: Option<u64>,
    /// Where to write each row's status. The default is FILE.result.csv, without FILE's own .csv,
    /// .tsv, .txt or .xml.
    #[arg(long, value_name = "FILE", requires = "file", conflicts_with = "payee")]
    result_file: Option<PathBuf>,
    /// Also pay the rows that the member holds or has forgotten since a rollback. Delete the
    /// cancelled rows from the file first.
    #[arg(long, requires = "file", conflicts_with = "payee")]
    confirm_rolled_back: bool,
}

/// Validates the file and, unless that fails, pays its rows. Fails unless every row is saved or
/// scheduled, or `wait` is zero and every row is accepted.
pub async fn execute_run(
    args: &RunArgs,
    client: &MemberClient,
    template: NewPayment,
    wait: Duration,
    is_json: bool,
) -> Result<()> {
    let path = args.file.as_deref().context("--file is required")?;
    let text = read_bytes(path)
        .and_then(|bytes| decode_file(bytes, args.encoding))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let status = client.call(NodeClient::get_status).await?;
    let result_payer = format_payer(&status);
    let Status { member: payer, currency, .. } = status;
    if let Some(expected) = template.currency.filter(|&expected| expected != currency) {
        bail!(
            "--currency is {expected}, but the network's currency is {currency}; nothing was submitted"
        );
    }
    let members = list_payees(client).await?;
    let create_validator = || Validator::new(&payer, currency, members.clone(), template.clone());
    let is_interactive =
        !args.yes && !args.dry_run && std::io::IsTerminal::is_terminal(&std::io::stdin());
    let (validator, unsaved_profile) =
        input::validate_file(&text, create_validator, args.profile.as_deref(), is_interactive)
            .with_context(|| path.display().to_string())?;
    let (is_xml, has_date_column) = (pain_file::is_xml(&text), validator.has_date_column);
    let has_stable_ids = args.duplicates.stable_ids || validator.has_stable_ids;
    drop(text);
    let error_count = validator.error_count;
    print_messages("error", &validator.errors, error_count);
    ensure!(
        error_count == 0,
        "{} is invalid (error count: {error_count}); nothing was submitted",
        path.display()
    );
    print_messages("warning", &validator.warnings, validator.warning_count);
    // The braces free the validator's other fields.
    let Validator { mut rows, invoice_rows, suspect_lines, blocked_ids, template, .. } =
        { validator };

    let zone = find_system_zone();
    let version = CheckVersion::fetch(client).await?;
    let (checks, warnings) = check_rows(client, &mut rows, |payment, check| {
        duplicates::restore_row_count(payment, check)
            | ((is_xml || has_date_column)
                && preview::restore_submitted_options(payment, check, &template, is_xml, &zone))
    })
    .await?;
    warnings.print("warning");
    if args.atomic {
        check_atomic_options(&rows)?;
    }
    let (mut file_check, invoice_groups) =
        find_duplicates(client, &rows, &checks, invoice_rows, has_stable_ids).await?;
    duplicates::record_row_counts(&mut rows, &checks, &invoice_groups);
    let duplicates = &mut file_check.duplicates;
    duplicates::add_unidentified_rows(duplicates, &rows, &checks, &suspect_lines);
    duplicates.print("warning");
    let result_path = args.result_file.clone().unwrap_or_else(|| get_default_result_path(path));
    let result_encoding = args.encoding.unwrap_or(UTF_8);
    let blocked_rows = Vec::from_iter(rows.iter().zip(&checks).filter_map(|(row, check)| {
        (check.is_payable() && blocked_ids.contains(row.id())).then_some(row)
    }));
    let mut preview =
        Preview::new(payer, currency, &rows, &checks, duplicates.count_rows(), blocked_rows.len());
    // A confirmation of the last held rows does pay their atomic request.
    if args.atomic && checks.iter().all(|it| it.existing.as_ref().is_none_or(|it| !it.is_held)) {
        preview.require_all_rows();
    }
    if let Some(expected) =
        args.control_total.filter(|&expected| u128::from(expected) != preview.total_minor)
    {
        bail!(
            "{preview}, but --control-total is {}; nothing was submitted",
            format_decimal(expected)
        );
    }
    if !args.confirm_rolled_back {
        // Earlier versions replaced any extension.
        let earlier_path = match args.result_file.is_some() || result_path.exists() {
            true => result_path.clone(),
            false => path.with_extension(RESULT_EXTENSION),
        };
        reject_rolled_back_rows(&rows, &checks, &earlier_path, result_encoding, &result_payer)?;
    }
    let available = client.call(NodeClient::get_balance).await?.available_minor;
    if preview.new_minor > available {
        eprintln!(
            "warning: the total exceeds the available balance, {}",
            format_decimal(available)
        );
    }
    if args.dry_run {
        println!(
            "{}",
            if is_json { serde_json::to_string(&preview)? } else { preview.to_string() }
        );
        return Ok(());
    }
    eprintln!("{preview}");
    let overrides = match args.yes {
        true => args.duplicates.check_overrides(&rows, duplicates, &blocked_rows)?,
        false => confirm_run().map(|()| Overrides::default())?,
    };
    let mut guard = DuplicateGuard::new(client, &rows, &checks, file_check, overrides, version);
    if !args.yes {
        // The question may have been open for hours, and before format version 9 nothing outdates a check.
        guard
            .repeat_check(&Vec::from_iter(0..rows.len()))
            .await
            .context("nothing was submitted")?;
    }

    unsaved_profile.map(input::UnsavedProfile::save).transpose()?;
    let result_file = ResultFile::create(&result_path, path)?;
    let (outcomes, submit_result) = submit::submit_rows(
        client,
        &rows,
        &checks,
        &mut guard,
        wait,
        args.confirm_rolled_back,
        args.atomic,
    )
    .await;
    let write_result = result_file.write_rows(&result_payer, &rows, &outcomes);
    let summary = Summary::new(&rows, &checks, &outcomes, &result_path);
    println!("{}", if is_json { serde_json::to_string(&summary)? } else { summary.to_string() });
    submit_result.context("the run stopped; repeat the command, which cannot pay a row twice")?;
    write_result.with_context(|| format!("cannot write {}", result_path.display()))?;
    summary.check_success(wait.is_zero())
}

/// Fails if the member would reject `rows` as one atomic request, because they differ in when they
/// are paid or fail.
fn check_atomic_options(rows: &[Row]) -> Result<()> {
    let Some(first_row) = rows.first() else { return Ok(()) };
    let first = first_row.to_payment();
    for row in rows {
        let payment = row.to_payment();
        for (field, is_equal) in [
            ("priority", payment.priority == first.priority),
            ("payment date or process_after", payment.process_after == first.process_after),
            ("expires_at", payment.expires_at == first.expires_at),
            ("on_insufficient_funds", payment.on_insufficient_funds == first.on_insufficient_funds),
        ] {
            ensure!(
                is_equal,
                "--atomic needs the same {field} in every row, but line {} differs from line {}; \
                 nothing was submitted",
                row.line,
                first_row.line
            );
        }
    }
    Ok(())
}

/// Keeps an extension that may distinguish two files, as in `pay.2027-01-07`.
fn get_default_result_path(path: &Path) -> PathBuf {
    let extension = path.extension().unwrap_or_default();
    match INPUT_EXTENSIONS.iter().any(|known| extension.eq_ignore_ascii_case(known)) {
        true => path.with_extension(RESULT_EXTENSION),
        false => path.with_added_extension(RESULT_EXTENSION),
    }
}

fn parse_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .context("expected an encoding such as utf-8, windows-1252 or iso-8859-15")
}

fn reject_rolled_back_rows(
    rows: &[Row],
    checks: &[RowCheck],
    result_path: &Path,
    encoding: &'static Encoding,
    payer: &str,
) -> Result<()> {
    let unpaid_ids = read_unpaid_ids(result_path, encoding, payer)
        .with_context(|| format!("cannot use the earlier results in {}", result_path.display()))?;
    let errors = rollback::describe_rolled_back_rows(rows, checks, &unpaid_ids);
    errors.print("error");
    ensure!(
        errors.count_rows() == 0,
        "the member was rolled back, and cannot know whether {} of these payments were cancelled; \
         nothing was submitted. Delete the rows that must not be paid, and pass --confirm-rolled-back",
        errors.count_rows()
    );
    Ok(())
}

fn confirm_run() -> Result<()> {
    let is_confirmed = crate::prompt::ask_confirmation("Payments cannot be reversed. Pay?", "pay")?;
    ensure!(is_confirmed, "not confirmed; nothing was submitted");
    Ok(())
}

/// Returns every member and light account, because a file may spell a name in another letter case or as an account id.
async fn list_payees(client: &MemberClient) -> Result<Vec<Member>> {
    let (mut payees, mut query) =
        (Vec::new(), AccountQuery { limit: Some(10_000), ..Default::default() });
    loop {
        let page = client.call(|node| node.list_accounts(&query)).await?;
        payees
            .extend(page.data.into_iter().map(|it| Member { name: it.name, ..Member::default() }));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return Ok(payees);
        }
    }
}
