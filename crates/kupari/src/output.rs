//! Replaces the standard printing macros, which panic when a write fails, throughout this crate.
//!
//! A command may be moving money, so it always runs to its end. If the reader of its output has
//! left, as `head` does, its exit status stays. If output was lost otherwise, it fails afterwards.

use std::fmt;
use std::io::{self, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};

static FIRST_ERROR: OnceLock<io::Error> = OnceLock::new();

macro_rules! print {
    ($($arguments:tt)+) => { $crate::output::write_stdout(format_args!($($arguments)+)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($arguments:tt)+) => { print!("{}\n", format_args!($($arguments)+)) };
}

macro_rules! eprint {
    ($($arguments:tt)+) => { $crate::output::write_stderr(format_args!($($arguments)+)) };
}

macro_rules! eprintln {
    () => { eprint!("\n") };
    ($($arguments:tt)+) => { eprint!("{}\n", format_args!($($arguments)+)) };
}

pub fn write_stdout(text: fmt::Arguments<'_>) {
    if let Err(error) = io::stdout().write_fmt(text) {
        FIRST_ERROR.get_or_init(|| error);
    }
}

pub fn write_stderr(text: fmt::Arguments<'_>) {
    // There is nowhere to report this error.
    let _ = io::stderr().write_fmt(text);
}

/// Flushes the standard output. Fails if any of it was lost, unless its reader has left.
pub fn finish_stdout() -> Result<()> {
    let flush_error = io::stdout().flush().err();
    match FIRST_ERROR.get().or(flush_error.as_ref()) {
        Some(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            bail!("the command succeeded, but its output could not be written: {error}")
        }
        _ => Ok(()),
    }
}
