//! `kupari receipt`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kupari_client::amount::format_decimal;
use kupari_client::api::ReceiptDocument;
use kupari_client::time::format_timestamp;
use kupari_files::read_text;
use kupari_types::CertificateVerifier;
use serde_json::json;

use crate::connection::ConnectionArgs;
use crate::ledger_session::load_membership;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the receipt of a saved payment that the member sent or received, as JSON.
    Export {
        /// The payer's name.
        #[arg(long, value_name = "NAME")]
        payer: String,
        /// The payment's sequence number, as kupari payments and statements show it.
        #[arg(long, value_name = "NUMBER")]
        sequence: u64,
        /// Add the ledger's proof of when the payment settled. Fails until it has.
        #[arg(long)]
        settled: bool,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
    /// Check that a receipt proves its payment. Needs no network. Fails if it does not.
    Verify {
        /// The receipt, as kupari receipt export or GET /v1/receipts/{payer}/{sequence} gives it.
        #[arg(value_name = "FILE")]
        receipt_file: PathBuf,
        /// The network's genesis file.
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// Accept a receipt without an ancestor path or a timestamp, although one of its signers has got its bond back or
        /// replaced its key.
        #[arg(long)]
        trust_former_members: bool,
    },
    /// Give the member a receipt that reached it outside the network, so that it saves the payment.
    Import {
        /// The receipt.
        #[arg(value_name = "FILE")]
        receipt_file: PathBuf,
        #[command(flatten)]
        connection: ConnectionArgs,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let (status, document) = match args.action {
        Action::Export { payer, sequence, settled, connection } => {
            let client = connection.create_client()?;
            let document = match settled {
                true => client.call(|node| node.get_settled_receipt(&payer, sequence)).await?,
                false => client.call(|node| node.get_receipt(&payer, sequence)).await?,
            };
            println!("{}", serde_json::to_string_pretty(&document)?);
            return Ok(());
        }
        Action::Verify { receipt_file, genesis, trust_former_members } => {
            let document = read_receipt(&receipt_file)?;
            let membership = load_membership(&genesis)?;
            let verify_document = || -> Result<(bool, bool)> {
                let membership = document.extend_membership(&membership)?;
                let receipt = document.decode_proof(&membership)?;
                receipt.verify(&mut CertificateVerifier::new(membership.clone(), 1))?;
                Ok((
                    receipt.has_unbonded_signer(membership.roster()),
                    receipt.needs_ancestor_path(&membership),
                ))
            };
            let name = receipt_file.display();
            let (has_unbonded_signer, needs_path) =
                verify_document().with_context(|| format!("{name} is invalid"))?;
            let has_ledger_proof = document.timestamp_proof.is_some()
                || document.settlement.as_ref().is_some_and(|it| it.ancestry_proven);
            ensure!(
                has_ledger_proof || !needs_path || trust_former_members,
                "{name} is not proven: a signer of its certificate has got its bond back or replaced \
                 its key, and it has no ancestor path to a settled head and no timestamp. Export it again, or \
                 pass --trust-former-members"
            );
            if has_unbonded_signer && !has_ledger_proof {
                eprintln!("note: {name} relies on a replaced key, or that of a former member");
            }
            ("valid", document)
        }
        Action::Import { receipt_file, connection } => {
            let document = read_receipt(&receipt_file)?;
            connection.create_client()?.call(|node| node.import_receipt(&document)).await?;
            ("imported", document)
        }
    };
    let ReceiptDocument {
        network_id,
        payer,
        payee,
        sequence,
        amount_minor,
        currency,
        id,
        reference,
        details,
        proof: _,
        settlement,
        timestamp_proof,
    } = document;
    if args.json {
        let result = json!({
            "status": status,
            "network_id": network_id,
            "payer": payer,
            "payee": payee,
            "sequence": sequence,
            "amount_minor": amount_minor.to_string(),
            "currency": currency,
            "id": id,
            "reference": reference,
            "details": details,
            "statement": settlement.as_ref().map(|settlement| settlement.statement),
            "ancestry_proven": settlement.as_ref().is_some_and(|it| it.ancestry_proven),
            "follows_gap": settlement.as_ref().is_some_and(|it| it.follows_gap),
            "timestamp_proven": timestamp_proof.is_some(),
            "settled_at": settlement.map(|it| format_timestamp(it.settled_at).to_string()),
        });
        println!("{result}");
    } else {
        // The payer's texts are quoted and escaped.
        let reference = reference.map_or("withheld".to_owned(), |text| format!("{text:?}"));
        let amount = format_decimal(amount_minor);
        println!(
            "{status}: {payer} paid {payee} {amount} {currency}, sequence {sequence}, reference {reference}"
        );
        let details = details.unwrap_or_default();
        let texts = id.as_deref().map(|id| ("id", id)).into_iter().chain(details.list_fields());
        for (name, text) in texts.filter(|(_, text)| !text.is_empty()) {
            println!("{name}: {text:?}");
        }
        if let Some(settlement) = settlement {
            let (time, number) = (format_timestamp(settlement.settled_at), settlement.statement);
            match settlement.follows_gap {
                true => println!("settled: by {time}, in statement {number} or an earlier one"),
                false => println!("settled: {time} in statement {number}"),
            }
            if settlement.ancestry_proven {
                println!("ancestry: proven by the ledger's signature alone");
            }
        }
        if timestamp_proof.is_some() {
            println!("timestamp: certified while every signer had a bond");
        }
        println!("network: {network_id}");
    }
    Ok(())
}

fn read_receipt(path: &Path) -> Result<ReceiptDocument> {
    let text = read_text(path)?;
    let document: ReceiptDocument =
        serde_json::from_str(&text).with_context(|| format!("cannot parse {}", path.display()))?;
    document
        .check_json(text.as_bytes())
        .with_context(|| format!("{} is invalid", path.display()))?;
    Ok(document)
}
