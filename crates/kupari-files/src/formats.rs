//! JSON and TOML files.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{PRIVATE_MODE, PUBLIC_MODE, replace_file, rewrite_file};

/// Parses the JSON file at `path`.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?)
        .with_context(|| format!("cannot parse {}", path.display()))
}

/// Parses the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("cannot parse {}", path.display()))
}

/// Replaces the file at `path` with `value` as JSON. A reader never sees a partial file.
pub fn write_json<T: Serialize + ?Sized>(path: &Path, value: &T) -> Result<()> {
    write_text(path, &format_json(value)?, PUBLIC_MODE)
}

/// Like [`write_json`], for an existing file, whose owner and mode are kept.
pub fn rewrite_json<T: Serialize + ?Sized>(path: &Path, value: &T) -> Result<()> {
    rewrite_file(path, format_json(value)?.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Like [`write_json`], for a file that only its owner may read.
pub fn write_private_json<T: Serialize + ?Sized>(path: &Path, value: &T) -> Result<()> {
    write_text(path, &format_json(value)?, PRIVATE_MODE)
}

/// Replaces the file at `path` with `value` as TOML. A reader never sees a partial file.
pub fn write_toml<T: Serialize>(path: &Path, value: &T) -> Result<()> {
    write_text(path, &toml::to_string(value)?, PUBLIC_MODE)
}

fn format_json<T: Serialize + ?Sized>(value: &T) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// Reads the file at `path` as UTF-8, or as its byte order mark says.
pub fn read_text(path: &Path) -> Result<String> {
    crate::table::read_text(path).with_context(|| format!("cannot read {}", path.display()))
}

fn write_text(path: &Path, text: &str, mode: u32) -> Result<()> {
    replace_file(path, text.as_bytes(), mode)
        .with_context(|| format!("cannot write {}", path.display()))
}
