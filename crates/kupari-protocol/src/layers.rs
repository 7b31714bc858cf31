//! Checks which top-level module may use which. Tests may use any.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Each module with those that it may use, read transitively. A row names only earlier rows.
const LAYERS: &[(&str, &[&str])] = &[
    ("safety", &[]),
    ("tuning", &[]),
    ("scheduler", &[]),
    ("formats", &["scheduler"]),
    ("history", &["formats"]),
    ("step", &["safety", "tuning", "history"]),
    ("chain", &["step"]),
    ("epochs", &["chain"]),
    ("aggregation", &["chain"]),
    ("payments", &["chain"]),
    ("feed", &["payments"]),
    ("access", &["feed"]),
    ("failover", &[]),
    ("payer", &["aggregation", "feed", "failover"]),
    ("catch_up", &["aggregation", "feed"]),
    ("light", &["aggregation", "access"]),
    ("clients", &["access", "catch_up", "light"]),
    ("migration", &["feed"]),
    ("watcher", &["feed"]),
    ("leader", &["payer", "clients", "epochs", "migration", "watcher"]),
    ("node", &["leader"]),
];

/// The modules that join the data types of all domains, and call no role. Through them a module still
/// uses only the names of the domains that [`LAYERS`] allows.
const UNIONS: [&str; 5] = ["api", "lib", "message", "node_io", "state"];
/// The modules of a domain whose names the unions expose.
const DATA_MODULES: [&str; 4] = ["message", "record", "request", "state"];

fn is_allowed(user: &str, used: &str) -> bool {
    let Some((_, dependencies)) = LAYERS.iter().find(|&&(module, _)| module == user) else {
        panic!("LAYERS lacks the module {user}");
    };
    user == used || dependencies.iter().any(|dependency| is_allowed(dependency, used))
}

struct SourceFile {
    /// Relative to `src`, without the extension.
    path: String,
    /// Without comments and tests.
    code: String,
}

impl SourceFile {
    fn new(path: &str, text: &str) -> Self {
        let lines = text.lines().take_while(|line| *line != "mod tests {");
        let lines = lines.map(|line| line.split_once("//").map_or(line, |(code, _)| code));
        let relative_root = "super::".repeat(path.split('/').count());
        Self {
            path: path.to_owned(),
            code: Vec::from_iter(lines).join("\n").replace(&relative_root, "crate::"),
        }
    }

    fn get_module(&self, depth: usize) -> &str {
        self.path.split('/').nth(depth).unwrap_or_default()
    }

    /// Returns the public top-level items, and the methods of `MemberState` in the form `.name(`.
    fn list_exposed_names(&self) -> Vec<String> {
        let (mut names, mut is_in_state_impl) = (Vec::new(), false);
        for line in self.code.lines() {
            is_in_state_impl = line == "impl MemberState {" || is_in_state_impl && line != "}";
            let words = Vec::from_iter(iter_words(line).filter(|&word| word != "crate"));
            match words[..] {
                ["pub", "struct" | "enum" | "type" | "const", name, ..] if name != "fn" => {
                    names.push(name.to_owned())
                }
                ["pub", "fn", name, ..] if is_in_state_impl => names.push(format!(".{name}(")),
                _ => {}
            }
        }
        names
    }
}

fn iter_words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !word.is_empty())
}

/// Returns the first segment of `path`, or each name in it if it is a group.
fn list_first_segments(path: &str) -> Vec<&str> {
    match path.strip_prefix('{').and_then(|group| group.split_once(';')) {
        Some((group, _)) => iter_words(group).collect(),
        None => iter_words(path).take(1).collect(),
    }
}

fn read_sources(root: &Path, directory: &Path) -> Vec<SourceFile> {
    let mut files = Vec::new();
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.strip_prefix(root).unwrap().with_extension("").display().to_string();
        if name.ends_with("tests") || name == "layers" {
            continue;
        } else if path.is_dir() {
            files.extend(read_sources(root, &path));
        } else {
            files.push(SourceFile::new(&name, &fs::read_to_string(path).unwrap()));
        }
    }
    files
}

fn list_violations(files: &[SourceFile]) -> Vec<String> {
    let mut owners = BTreeMap::new();
    for file in files {
        let owner = file.get_module(0);
        if DATA_MODULES.contains(&file.get_module(1)) && !UNIONS.contains(&owner) {
            owners.extend(file.list_exposed_names().into_iter().map(|name| (name, owner)));
        }
        if file.get_module(1) == "state" {
            owners.extend(
                ["state", "state()", "committed"].map(|state| (format!("{state}.{owner}."), owner)),
            );
        }
    }
    owners
        .extend(["working.ids", "working.failure_key"].map(|field| (field.to_owned(), "payments")));

    let mut violations = Vec::new();
    for file @ SourceFile { path, code } in files {
        let user = file.get_module(0);
        for used in code.split("crate::").skip(1).flat_map(list_first_segments) {
            let is_valid =
                match (UNIONS.contains(&user), LAYERS.iter().any(|layer| layer.0 == used)) {
                    (true, _) => !iter_words(code).any(|word| word == "Step"),
                    (false, true) => is_allowed(user, used),
                    (false, false) => user != "safety",
                };
            violations.extend((!is_valid).then(|| format!("{path} uses {used}")));
        }
        let (words, compact_code) =
            (BTreeSet::from_iter(iter_words(code)), String::from_iter(code.split_whitespace()));
        let compact_code = match code.contains("impl MemberState") {
            true => compact_code.replace("self.", "state."),
            false => compact_code,
        };
        // `safety` can import no union, so each name in it is its own.
        for (name, owner) in owners.iter().filter(|_| user != "safety") {
            let is_used = || {
                if name.contains('.') {
                    compact_code.contains(name)
                } else {
                    words.contains(name.as_str())
                }
            };
            if !UNIONS.contains(&user) && !is_allowed(user, owner) && is_used() {
                violations.push(format!("{path} uses {name} of {owner}"));
            }
        }
    }
    violations
}

#[test]
fn layers_have_no_cycle() {
    for (index, (module, dependencies)) in LAYERS.iter().enumerate() {
        for dependency in *dependencies {
            assert!(
                LAYERS[..index].iter().any(|layer| layer.0 == *dependency),
                "{module} uses the later {dependency}"
            );
        }
    }
}

#[test]
fn modules_use_only_their_lower_layers() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let violations = list_violations(&read_sources(&root, &root));
    assert!(violations.is_empty(), "LAYERS does not allow:\n{}", violations.join("\n"));
}

#[test]
fn upward_use_is_found_in_paths_types_methods_and_fields() {
    let state =
        "pub(crate) struct Gaps;\nimpl MemberState {\n    pub(crate) fn get_gap(&self) {}\n}";
    for (path, code, expected_count) in [
        ("chain/apply", "use crate::feed::Feed;", 1),
        ("chain/apply", "use crate::{Effect, feed};", 1),
        ("chain/apply", "use super::super::feed::Feed;", 1),
        ("chain/apply", "use crate::state::Gaps;", 1),
        ("chain/apply", "step.state()\n    .get_gap()", 1),
        ("chain/apply", "step.state().feed.gaps", 1),
        ("safety", "use crate::state::MemberState;", 1),
        ("state", "use crate::step::Step;", 1),
        ("clients", "use crate::feed::Feed; step.state().get_gap()", 0),
    ] {
        let files = [SourceFile::new("feed/state", state), SourceFile::new(path, code)];
        assert_eq!(list_violations(&files).len(), expected_count, "{path}: {code}");
    }
}
