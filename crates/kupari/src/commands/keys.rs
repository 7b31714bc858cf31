//! `kupari keys`.

use std::path::PathBuf;

use kupari_files::{create_key_file, read_key_file};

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
    /// Create a key file that only its owner can read, and print its public key with its own signature.
    Generate {
        /// The file to create. It must not exist.
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Print the public key of a key file, with its own signature.
    Show {
        /// The file to read.
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let keys = match args.action {
        Action::Generate { key_file } => create_key_file(&key_file)?,
        Action::Show { key_file } => read_key_file(&key_file)?,
    };
    let public_key = crate::public_key::format_public_key(&keys);
    if args.json {
        println!("{}", serde_json::json!({ "public_key": public_key }));
    } else {
        println!("{public_key}");
    }
    Ok(())
}
