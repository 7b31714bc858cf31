//! `kupari member freeze` and `kupari member rotate-keys`.

use std::path::Path;

use anyhow::{Result, ensure};
use kupari_files::read_key_file;
use kupari_types::NodeKeys;
use kupari_types::crypto::PublicKey;
use kupari_types::ledger::{OwnerAction, OwnerRequest};

use super::request_file::RequestFile;
use super::{OwnerArgs, execute_request, parse_public_key};
use crate::ledger_session::LedgerSession;

#[derive(clap::Args)]
pub struct FreezeArgs {
    /// The new owner key, as kupari keys generate prints it. Required while the node key is the owner key.
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    new_owner_key: Option<PublicKey>,
    #[command(flatten)]
    owner: OwnerArgs,
}

/// Freezes the configured node key, and replaces it by the one in `new_key_file`.
///
/// It reads nothing that needs a credential, because the key may be frozen already.
pub(super) async fn change_node_key(args: FreezeArgs, new_key_file: Option<&Path>) -> Result<()> {
    let FreezeArgs { new_owner_key: owner_key, owner } = args;
    let setup = owner.member.load_setup()?;
    super::require_member(&setup)?;
    let (membership, mut node_keys) = (&setup.membership, None);
    if let Some(path) = new_key_file {
        let keys = read_key_file(path)?;
        let record = keys.create_member_record(setup.config.member.clone(), 0, 0);
        ensure!(
            membership.validate_new_keys(&record).is_ok(),
            "the key in {} has been used before; create one with kupari keys generate",
            path.display()
        );
        node_keys = Some(NodeKeys::new(&record, &keys, setup.create_signer().as_ref()).into());
    }
    let url = owner.ledger.ledger_url.as_ref().unwrap_or(&setup.config.ledger_url);
    let session = LedgerSession::connect(&owner.ledger, url, membership.clone())?;
    let action = OwnerAction::ChangeNodeKey { owner_key, node_keys };
    let request = OwnerRequest::from_status(
        membership,
        session.get_owner_status(setup.member).await?,
        action,
    );
    if let Some(path) = &owner.output {
        return RequestFile::new(membership, request).write_new(path);
    }
    let signed = request.sign(membership, owner.read_owner_keys(&setup)?.as_ref());
    execute_request(&session, membership, signed, owner.ledger.json).await
}
