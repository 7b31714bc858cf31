use std::collections::BTreeMap;

use super::*;

const KEYS_PER_RUN: u64 = 50;

fn create_position(offset: u64) -> HistoryPosition {
    HistoryPosition { offset, checksum: offset }
}

/// Adds the run that covers `index..index + 1`. Every run has the same keys, with its index as the value.
fn add_test_run(set: &RunSet, index: u64) {
    let coverage =
        Coverage { start: create_position(index), end: create_position(index + 1), seed: 7 };
    let write_records = |writer: &mut RunWriter| {
        (0..KEYS_PER_RUN).try_for_each(|key| {
            writer.add_record((&create_hashed_key(key << 58), &index.to_be_bytes()))
        })
    };
    set.add_run(coverage, KEYS_PER_RUN, write_records).unwrap();
}

/// Checks that each key has exactly the values of the covered runs, and returns their number.
fn check_records(set: &RunSet) -> u64 {
    let runs = set.poll_runs().unwrap();
    let end = runs.last().map_or(0, |run| run.get_coverage().end.offset);
    for hash in (0..KEYS_PER_RUN).map(|key| key << 58) {
        let (key, mut values) = (create_hashed_key(hash), Vec::new());
        for run in runs.iter().filter(|run| run.may_contain(hash)) {
            let add_value = |(_, value): page::Record<'_>| {
                values.push(u64::from_be_bytes(value.try_into().unwrap()));
                true
            };
            run.scan_range(&key, &key, add_value).unwrap();
        }
        assert_eq!(values, Vec::from_iter(0..end));
    }
    end
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

#[test]
fn merges_keep_every_record_and_a_logarithmic_number_of_runs() {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let set = RunSet::new(directory.path());
    for index in 0..300 {
        add_test_run(&set, index);
        if index % 7 == 0 {
            assert_eq!(check_records(&set), index + 1);
            set.wait_for_merges();
            assert!(set.poll_runs().unwrap().len() <= 16);
        }
    }
    drop(set);
    let set = RunSet::open(directory.path()).unwrap();
    assert_eq!(check_records(&set), 300);
    assert_eq!(read_files(directory.path()).len(), set.poll_runs().unwrap().len());
}

#[test]
fn any_subset_of_the_files_of_a_merge_yields_a_complete_prefix() {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let set = RunSet::new(directory.path());
    (0..3).for_each(|index| add_test_run(&set, index));
    let mut files = read_files(directory.path());
    add_test_run(&set, 3);
    set.wait_for_merges();
    add_test_run(&set, 4);
    drop(set);
    files.extend(read_files(directory.path()));
    // Three inputs, the output, and a later run. Each is intact, torn or missing.
    assert_eq!(files.len(), 5);
    for combination in 0..3usize.pow(5) {
        let states: [_; 5] =
            std::array::from_fn(|index| combination / 3usize.pow(index as u32) % 3);
        for ((path, contents), state) in files.iter().zip(states) {
            match state {
                0 => fs::write(path, contents).unwrap(),
                1 => fs::write(path, &contents[..combination * 7 % contents.len()]).unwrap(),
                _ => remove_file(path).unwrap(),
            }
        }
        let expected = match states {
            [.., 0, 0] => 5,
            [.., 0, _] => 4,
            _ => states.iter().take_while(|&&state| state == 0).count() as u64,
        };
        assert_eq!(check_records(&RunSet::open(directory.path()).unwrap()), expected, "{states:?}");
    }
}
