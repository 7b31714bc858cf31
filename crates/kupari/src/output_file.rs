//! A file that a user has named for a command's output.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use kupari_files::{PRIVATE_MODE, StagedFile, remove_abandoned_files};

/// An output that is open for writing.
pub enum OutputFile {
    Regular(StagedFile),
    /// A pipe, a device or a standard stream, which cannot be replaced.
    Stream(File),
}

/// Returns the standard output or error if it is the file of `metadata`, as with `/dev/stdout >> log`.
fn find_standard_stream(metadata: &Metadata) -> Option<File> {
    let streams =
        [io::stdout().as_fd().try_clone_to_owned(), io::stderr().as_fd().try_clone_to_owned()];
    streams.into_iter().flatten().map(File::from).find(|stream| {
        stream
            .metadata()
            .is_ok_and(|own| (own.dev(), own.ino()) == (metadata.dev(), metadata.ino()))
    })
}

impl OutputFile {
    /// Opens `path`, or the target of a link there. An existing file keeps its mode, and its
    /// contents until [`Self::commit`].
    pub fn create(path: &Path) -> io::Result<Self> {
        let (path, mode) = match path.metadata() {
            Ok(metadata) if let Some(stream) = find_standard_stream(&metadata) => {
                return Ok(Self::Stream(stream));
            }
            Ok(metadata) if !metadata.is_file() => {
                return File::options().write(true).open(path).map(Self::Stream);
            }
            Ok(metadata) => (path.canonicalize()?, metadata.mode()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            // A cycle of links has another error, so the recursion ends.
            Err(_) => match path.read_link() {
                Ok(target) => return Self::create(&path.with_file_name("").join(target)),
                Err(_) => (path.to_owned(), PRIVATE_MODE),
            },
        };
        remove_abandoned_files(&path.with_file_name("."));
        StagedFile::create(&path, mode).map(Self::Regular)
    }

    pub fn as_file(&self) -> &File {
        match self {
            Self::Regular(staged) => staged.as_file(),
            Self::Stream(file) => file,
        }
    }

    pub fn commit(self) -> io::Result<()> {
        match self {
            Self::Regular(staged) => staged.commit(),
            Self::Stream(_) => Ok(()),
        }
    }
}
