//! Finds the spelling under which an earlier release has used the id of a transfer.
//!
//! Those releases hashed the id as it was typed, and the ledger keeps only the digest. So this module
//! enumerates the texts that are canonically equivalent to the id.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use kupari_types::text::{decompose_text, normalize_text};
use kupari_types::{Digest, Domain};

/// Hashing this many spellings takes a few seconds.
const MAX_SPELLING_COUNT: u64 = 1 << 24;
/// Bounds the number of distinct remainders, and with it the depth of the recursion.
const MAX_REMAINDER_COUNT: usize = 2_048;

pub(super) fn compute_id_digest(spelling: &str) -> Digest {
    Digest::compute(Domain::DepositId, &spelling)
}

/// Returns the spelling of `id` whose digest is in `used_ids`, if there is one.
pub(super) fn find_used_spelling(id: &str, used_ids: &HashSet<Digest>) -> Result<Option<String>> {
    let is_used = |spelling: &str| used_ids.contains(&compute_id_digest(spelling));
    let decomposed_id = decompose_text(id);
    if used_ids.is_empty() || [id, &decomposed_id, &normalize_text(id)].into_iter().any(is_used) {
        return Ok(None);
    }
    let graph = SpellingGraph::new(&decomposed_id);
    ensure!(
        graph.count_spellings() <= MAX_SPELLING_COUNT,
        "--id {id:?} has too many Unicode spellings to compare it with the earlier transfers of this \
         amount; if this transfer is new, use an id with fewer accents or composed characters"
    );
    let mut spelling = String::new();
    Ok(graph.search_spelling(0, &mut spelling, &is_used).then_some(spelling))
}

/// Each node is the NFD form of what remains to be spelled, and each edge spells one character.
/// Node 0 is the whole id, and the only node without edges is the empty text.
struct SpellingGraph {
    edges: Vec<Vec<(char, usize)>>,
}

impl SpellingGraph {
    /// Stops at [`MAX_REMAINDER_COUNT`] nodes, and leaves the graph empty then.
    fn new(decomposed_id: &str) -> Self {
        let alphabet: Vec<(char, String)> = (char::MIN..=char::MAX)
            .filter_map(|character| {
                let mut buffer = [0; 4];
                let parts = decompose_text(character.encode_utf8(&mut buffer));
                let is_usable = parts.chars().all(|part| decomposed_id.contains(part));
                is_usable.then(|| (character, parts.into_owned()))
            })
            .collect();
        let (mut remainders, mut edges) = (vec![decomposed_id.to_owned()], Vec::new());
        let mut node_indexes = HashMap::new();
        while let Some(remainder) = remainders.get(edges.len()).cloned() {
            if edges.len() == MAX_REMAINDER_COUNT {
                return Self { edges: Vec::new() };
            }
            let successors = alphabet.iter().filter_map(|(character, parts)| {
                let next = remove_prefix(&remainder, parts)?;
                let index = node_indexes.entry(next.clone()).or_insert_with(|| {
                    remainders.push(next);
                    remainders.len() - 1
                });
                Some((*character, *index))
            });
            edges.push(successors.collect());
        }
        Self { edges }
    }

    fn count_spellings(&self) -> u64 {
        match self.edges.len() {
            0 => u64::MAX,
            node_count => self.count_paths(0, &mut vec![0; node_count]),
        }
    }

    fn count_paths(&self, node: usize, counts: &mut [u64]) -> u64 {
        if counts[node] == 0 {
            let successors = self.edges[node].iter();
            let path_counts = successors.map(|&(_, next)| self.count_paths(next, counts));
            counts[node] = path_counts.fold(0, u64::saturating_add).max(1);
        }
        counts[node]
    }

    /// Extends `prefix` from `node` to a spelling that `is_used`. Returns whether there is one.
    fn search_spelling(
        &self,
        node: usize,
        prefix: &mut String,
        is_used: &impl Fn(&str) -> bool,
    ) -> bool {
        if self.edges[node].is_empty() {
            return is_used(prefix);
        }
        self.edges[node].iter().any(|&(character, next)| {
            prefix.push(character);
            let is_found = self.search_spelling(next, prefix, is_used);
            if !is_found {
                prefix.pop();
            }
            is_found
        })
    }
}

/// Returns what remains of `text` after `prefix`, if a canonical reordering starts with that. Both are in NFD.
fn remove_prefix(text: &str, prefix: &str) -> Option<String> {
    let mut remainder = text.to_owned();
    for part in prefix.chars() {
        remainder.remove(remainder.find(part)?);
    }
    (decompose_text(&format!("{prefix}{remainder}")) == text)
        .then(|| decompose_text(&remainder).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spelling_in_no_normal_form_is_found() {
        for (id, used_id, is_equivalent) in [
            ("m\u{e4}rz-k\u{f6}ln", "m\u{e4}rz-ko\u{308}ln", true),
            ("K-\u{c5}", "\u{212a}-\u{212b}", true),
            ("\u{1ec7}", "\u{ea}\u{323}", true),
            ("\u{c6b4}", "\u{c6b0}\u{11ab}", true),
            ("a\u{301}\u{308}", "\u{e4}\u{301}", false),
        ] {
            let found = find_used_spelling(id, &[compute_id_digest(used_id)].into()).unwrap();
            assert_eq!(found.as_deref(), is_equivalent.then_some(used_id));
        }
    }

    #[test]
    fn id_with_too_many_spellings_is_refused_only_if_it_may_be_a_repeat() {
        let id = "\u{e4}".repeat(25);
        assert!(find_used_spelling(&id, &[compute_id_digest("other")].into()).is_err());
        assert!(find_used_spelling(&id, &[compute_id_digest(&id)].into()).is_ok());
        assert!(find_used_spelling(&id, &HashSet::new()).is_ok());
    }
}
