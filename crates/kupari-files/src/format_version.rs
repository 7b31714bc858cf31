//! The file that declares the version of everything else in a data directory.

use std::path::Path;
use std::{fs, io};

use crate::{PUBLIC_MODE, replace_file};

/// The name of the file. It holds a decimal integer in every version.
pub const FORMAT_FILE: &str = "format-version";

/// Returns the version that `directory` declares, if its declaration is readable.
pub fn read_format_version(directory: &Path) -> Option<u32> {
    fs::read_to_string(directory.join(FORMAT_FILE)).ok()?.trim().parse().ok()
}

/// Makes `directory` declare `version`, atomically and durably, unless it declares a later one.
pub fn declare_format_version(directory: &Path, version: u32) -> io::Result<()> {
    if read_format_version(directory) >= Some(version) {
        return Ok(());
    }
    replace_file(&directory.join(FORMAT_FILE), format!("{version}\n").as_bytes(), PUBLIC_MODE)
}
