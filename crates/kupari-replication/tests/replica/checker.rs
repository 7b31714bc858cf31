//! Remembers every entry and commit across restarts, and checks the safety promises.

use std::collections::{BTreeMap, BTreeSet};

use kupari_replication::{Entry, Payload, Position, StoredLog, Term};

/// What is known about an entry that some leader created.
struct Record {
    parent: Position,
    data_length: usize,
    is_recovery: bool,
    /// The order of creation, in real time.
    serial: usize,
    /// The nodes that made the entry durable at some time.
    writers: BTreeSet<usize>,
}

struct Commit {
    position: Position,
    /// The entry itself or, if a later term committed it, that term's first entry. A disk that
    /// lacks this one is older than the commit.
    witness: Position,
    /// The nodes that had `witness` on disk at the commit, and on every disk since.
    holders: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Checker {
    records: BTreeMap<Position, Record>,
    /// The committed log, from index 1.
    commits: Vec<Commit>,
    /// The number of committed entries that recoveries have dropped.
    pub lost_count: usize,
    /// The number of terms that began as a recovery.
    pub recovery_count: usize,
    pub term_count: usize,
    /// The term of a leader that was resumed from a memory snapshot. It may repeat a position, but only the
    /// first entry there may be applied.
    pub reverted_term: Option<Term>,
}

fn get_data_length(entry: &Entry) -> usize {
    match &entry.payload {
        Payload::Data(data) => data.len(),
        Payload::BeginTerm { .. } => 0,
    }
}

/// Returns the position of the last entry on `disk`.
pub fn get_last_position(disk: &StoredLog) -> Position {
    let index = disk.get_snapshot_index() + disk.entries.len() as u64;
    match (disk.entries.last(), &disk.snapshot) {
        (Some(entry), _) => Position { term: entry.term, index },
        (None, Some(snapshot)) => snapshot.position,
        (None, None) => Position::default(),
    }
}

impl Checker {
    pub fn get_committed_index(&self) -> u64 {
        self.commits.len() as u64
    }

    /// Iterates from `position` back to index 1.
    fn iter_ancestors(&self, position: Position) -> impl Iterator<Item = Position> {
        std::iter::successors(Some(position), |position| Some(self.records.get(position)?.parent))
            .take_while(|position| position.index > 0)
    }

    /// Returns whether the log that ends at `last` contains `position`.
    pub fn is_in_log(&self, position: Position, last: Position) -> bool {
        position.index == 0
            || self.iter_ancestors(last).find(|ancestor| ancestor.index <= position.index)
                == Some(position)
    }

    pub fn is_committed(&self, position: Position) -> bool {
        (self.commits.get(position.index as usize - 1))
            .is_some_and(|commit| commit.position == position)
    }

    /// Records that a leader added `entry` after `parent`, and returns its position.
    pub fn record_entry(&mut self, parent: Position, entry: &Entry) -> Position {
        let position = Position { term: entry.term, index: parent.index + 1 };
        if self.reverted_term == Some(entry.term) && self.records.contains_key(&position) {
            return position;
        }
        let is_recovery = matches!(entry.payload, Payload::BeginTerm { is_recovery: true, .. });
        self.recovery_count += usize::from(is_recovery);
        self.term_count += usize::from(entry.term != parent.term);
        let record = Record {
            parent,
            data_length: get_data_length(entry),
            is_recovery,
            serial: self.records.len(),
            writers: BTreeSet::new(),
        };
        assert!(self.records.insert(position, record).is_none(), "{position:?} was created twice");
        position
    }

    /// Checks that `entry`, which a node applies after `parent`, is what its leader created there.
    pub fn check_applied(&self, parent: Position, entry: &Entry) -> Position {
        let position = Position { term: entry.term, index: parent.index + 1 };
        let record = &self.records[&position];
        assert_eq!(
            (record.parent, record.data_length),
            (parent, get_data_length(entry)),
            "the applied entry differs from the first entry at {position:?}"
        );
        assert!(!record.writers.is_empty(), "{position:?} was applied before it was durable");
        position
    }

    pub fn record_durable(&mut self, node: usize, disk: &StoredLog) {
        let mut position = get_last_position(disk);
        assert!(disk.committed_index <= position.index, "committed_index is beyond the disk's log");
        while let Some(record) = self.records.get_mut(&position)
            && record.writers.insert(node)
        {
            position = record.parent;
        }
    }

    /// Records that the operator gave `node` an old or empty `disk`.
    pub fn record_disk_replacement(&mut self, node: usize, disk: &StoredLog) {
        let kept_index = self.find_fork_index(get_last_position(disk)) as u64;
        for commit in &mut self.commits {
            if commit.witness.index > kept_index {
                commit.holders.remove(&node);
            }
        }
    }

    /// Records that `node`, the sole writer, recovers alone. Its disk is then the
    /// only one that counts, and no copy on its excluded sibling can prevent a loss.
    pub fn record_sole_writer_recovery(&mut self, node: usize) {
        for commit in &mut self.commits {
            commit.holders.retain(|&holder| holder == node);
        }
    }

    /// Returns the length of the common prefix of the committed log and the one ending at `last`.
    fn find_fork_index(&self, last: Position) -> usize {
        let common = self.iter_ancestors(last).find(|&position| self.is_committed(position));
        common.map_or(0, |position| position.index as usize)
    }

    /// Checks a leader's commit of `position`, which needs `quorum_size` durable copies.
    pub fn check_commit(&mut self, position: Position, quorum_size: usize, disks: &[Position]) {
        let copy_count = self.records[&position].writers.len();
        assert!(copy_count >= quorum_size, "{position:?} was committed with {copy_count} copies");
        let fork_index = self.find_fork_index(position);
        let mut branch: Vec<_> =
            self.iter_ancestors(position).take(position.index as usize - fork_index).collect();
        branch.reverse();
        if branch.is_empty() {
            return;
        }
        if fork_index < self.commits.len() {
            let committed: Vec<_> =
                self.commits[fork_index..].iter().map(|commit| commit.position).collect();
            // Acknowledgements from before a loss can arrive after its recovery.
            if self.has_recovery_after(&committed, position) {
                return;
            }
            self.check_loss(fork_index, &branch);
            self.lost_count += self.commits.drain(fork_index..).len();
        }
        let first_of_term = *branch.iter().find(|entry| entry.term == position.term).unwrap();
        for position in branch {
            let witness = position.max(first_of_term);
            let holders =
                (0..disks.len()).filter(|&node| self.is_in_log(witness, disks[node])).collect();
            self.commits.push(Commit { position, witness, holders });
        }
    }

    fn has_recovery_after(&self, branch: &[Position], position: Position) -> bool {
        let serial = self.records[&position].serial;
        (branch.iter().map(|position| &self.records[position]))
            .any(|record| record.is_recovery && record.serial > serial)
    }

    /// Checks that `branch` may replace the committed entries after `fork_index`.
    fn check_loss(&self, fork_index: usize, branch: &[Position]) {
        for Commit { position, holders, .. } in &self.commits[fork_index..] {
            assert!(
                self.has_recovery_after(branch, *position),
                "{position:?} was lost without a recovery"
            );
            assert!(
                holders.is_empty(),
                "{position:?} was lost although {holders:?} kept their disks"
            );
        }
    }
}
