//! Settlement files of other chains, which a new base state must tell from its own.
//!
//! Data versions up to 7 left files of uncommitted blocks, and a ledger that has lost both copies of
//! its state reuses the names in a surviving `settlement_directory`. So a name may have the further
//! versions `NAME.1`, `NAME.2` and so on, and each file ends with the id of its block.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use kupari_mirror::FileName;
use kupari_types::ledger::LedgerView;

use super::DataDirectory;
use super::checksum::{replace_file, verify_checksum};
use super::directory::list_file_names;
use crate::settlements::decode_block_id;

/// Copies the file at `path` to a free version of its name, if it is intact and not `contents`.
pub(super) fn preserve_other_version(path: &Path, contents: &[u8]) -> io::Result<()> {
    let Ok(stored) = fs::read(path) else { return Ok(()) };
    if stored == contents || verify_checksum(path, &stored).is_err() {
        return Ok(());
    }
    let mut paths = (1_u64..).map(|index| path.with_added_extension(index.to_string()));
    paths.find(|path| !path.exists()).map_or(Ok(()), |path| replace_file(&path, &stored))
}

/// Returns the names that have an intact version in the chain of `view`, and stores that under each.
pub(super) fn select_settlement_files(
    directory: &DataDirectory,
    view: &LedgerView,
) -> Result<Vec<FileName>> {
    let mut paths_by_name = BTreeMap::<FileName, Vec<PathBuf>>::new();
    for text in list_file_names(&directory.settlement_directory)? {
        if let Some(name) = parse_file_name(&text).filter(|&name| is_in_range(name, view)) {
            paths_by_name.entry(name).or_default().push(directory.settlement_directory.join(text));
        }
    }
    let mut names = Vec::new();
    for (name, paths) in paths_by_name {
        let Some(path) = select_version(name, &paths, view)? else { continue };
        if *path != directory.get_path(name) {
            directory.replace_file(name, &fs::read(path)?)?;
        }
        names.push(name);
    }
    Ok(names)
}

fn select_version<'a>(
    name: FileName,
    paths: &'a [PathBuf],
    view: &LedgerView,
) -> Result<Option<&'a PathBuf>> {
    let mut versions = Vec::new();
    for path in paths {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        match decode_block_id(name, path, &bytes) {
            Ok(block) => versions.push((block, path)),
            Err(error) => tracing::warn!(%error, "ignoring a corrupt settlement file"),
        }
    }
    // A corrupt version may have superseded the one without a block id.
    let is_complete = versions.len() == paths.len();
    versions.retain(|(block, _)| block.map_or(is_complete, |block| view.contains_block(block)));
    let latest =
        versions.into_iter().max_by_key(|&(block, path)| (block.map(|it| it.height), path));
    Ok(latest.map(|(_, path)| path))
}

fn parse_file_name(text: &str) -> Option<FileName> {
    let mut parts = text.split('.');
    let stem = parts.next()?;
    match parts.next()? {
        "settlement" => stem.parse().ok().map(FileName::Settlement),
        "omitted" => stem.parse().ok().map(FileName::Omissions),
        "cut" => {
            let (height, version) = stem.split_once('-').unwrap_or((stem, "0"));
            Some(FileName::Cut { height: height.parse().ok()?, version: version.parse().ok()? })
        }
        _ => None,
    }
}

fn is_in_range(name: FileName, view: &LedgerView) -> bool {
    match name {
        FileName::Settlement(number) => number <= view.settlement_count,
        FileName::Cut { height, .. } => height <= view.height,
        _ => true,
    }
}
