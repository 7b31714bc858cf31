//! Durability of directory entries.

use std::fs::File;
use std::io;
use std::path::{self, Path};

/// Makes the creation or renaming of `path` durable. A sync of the file covers only its contents.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    File::open(path.parent().unwrap_or(&path))?.sync_all()
}
