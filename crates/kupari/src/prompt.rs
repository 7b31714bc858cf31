//! The question before an irreversible action.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};

/// Asks `question` on the terminal, and returns whether the answer is yes. Without a terminal, the
/// error names `action`.
pub fn ask_confirmation(question: &str, action: &str) -> Result<bool> {
    ensure!(io::stdin().is_terminal(), "standard input is not a terminal; pass --yes to {action}");
    eprint!("{question} [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
