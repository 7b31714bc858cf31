//! `kupari reference`: the help of every command, as one Markdown document.

use clap::{Command, CommandFactory};

use crate::CommandLine;

/// Returns the reference of all commands that `--help` lists.
pub fn format_reference() -> String {
    let mut root = CommandLine::command().disable_help_subcommand(true);
    root.build();
    let mut text = "# Command reference\n".to_owned();
    append_help(&mut text, &mut root);
    text
}

fn append_help(text: &mut String, command: &mut Command) {
    let help = command.render_long_help();
    let name = command.get_bin_name().unwrap_or(command.get_name());
    *text += &format!("\n## {name}\n\n```text\n{help}```\n");
    for subcommand in command.get_subcommands_mut().filter(|it| !it.is_hide_set()) {
        append_help(text, subcommand);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn reference_has_nested_commands_with_their_options() {
        let text = super::format_reference();
        let (_, section) = text.split_once("\n## kupari receipt verify\n").unwrap();
        assert!(section.split("\n## ").next().unwrap().contains("--genesis <FILE>"), "{section}");
    }
}
