//! Who may use a data folder.

use std::fs;

use tallyrun_consensus::Safety;
use tallyrun_protocol::{BlockResults, Digest, Height, Notice, PartyId, Timestamp, ValidatorId};
use tallyrun_store::{Config, Error, Reader, Store};

use crate::traffic::*;

#[test]
fn a_first_state_differs_from_a_lost_disk_and_is_made_only_once() {
    let (dir, config) = (scratch(), config(2000));
    assert_eq!(Store::open(dir.path(), config).unwrap().1.safety, None);
    Store::create(dir.path(), config).unwrap();
    assert_eq!(Store::open(dir.path(), config).unwrap().1.safety, Some(Safety::default()));
    assert!(matches!(Store::create(dir.path(), config), Err(Error::Exists(_))));
}

#[test]
fn a_folder_is_locked_while_anything_can_write_to_it() {
    let (dir, config) = (scratch(), config(2000));
    let disk = Store::open(dir.path(), config).unwrap().0.disk();
    assert!(matches!(Store::open(dir.path(), config), Err(Error::Locked(_))));
    assert!(disk.free_bytes().unwrap() > 0);
    drop(disk);
    Store::open(dir.path(), config).unwrap();
}

#[test]
fn another_network_validator_or_format_is_refused() {
    let (dir, config) = (scratch(), config(2000));
    Store::create(dir.path(), config).unwrap();
    let refused = |config| matches!(Store::open(dir.path(), config), Err(Error::Foreign { .. }));
    assert!(refused(Config { network: Digest([1; 32]), ..config }));
    assert!(refused(Config { validator: ValidatorId(1), ..config }));

    let format = dir.path().join("FORMAT");
    fs::write(&format, fs::read_to_string(&format).unwrap().replace("format 4", "format 99"))
        .unwrap();
    assert!(refused(config));
}

#[test]
fn a_folder_keeps_format_4_until_it_is_raised_and_then_holds_both_kinds_of_record() {
    let (dir, config) = (scratch(), Config { ids_per_run: 1, ..config(2000) });
    let format = || fs::read_to_string(dir.path().join("FORMAT")).unwrap();
    let with_notice = |height| {
        let notice =
            Notice { events: Vec::new(), member: PartyId(1), number: height, endings: Vec::new() };
        BlockResults { notices: vec![notice], ..results(height, 2) }
    };
    for height in 1..=6 {
        let store = Store::open(dir.path(), config).unwrap().0;
        assert!(format().contains(if height <= 3 { "format 4\n" } else { "format 5\n" }));
        if height == 3 {
            store.results().raise_format().unwrap();
        }
        store.results().append(&checkpoint(height), &with_notice(height)).unwrap();
    }
    let inspector = Reader::inspect(dir.path(), config.network).unwrap();
    let store = Store::open(dir.path(), config).unwrap().0;
    for height in (1..=6).map(Height) {
        assert_eq!(inspector.results(height).unwrap().unwrap().1, with_notice(height.0));
        let found = store.reader().candidates(&Notice::id(PartyId(1), height.0), Timestamp(0));
        assert_eq!(found.unwrap(), [height]);
    }
}

#[test]
fn a_folder_of_the_withdrawn_release_is_refused_by_name() {
    let (dir, config) = (scratch(), config(2000));
    Store::create(dir.path(), config).unwrap();
    fs::write(dir.path().join("FORMAT"), "tallyrun store format 3\n").unwrap();
    let error = Store::open(dir.path(), config).err().unwrap();
    assert!(error.to_string().contains("release 0.2.0"), "{error}");
}

#[test]
fn a_folder_in_use_can_be_inspected_and_is_left_alone() {
    let (dir, config) = (scratch(), config(2000));
    assert!(matches!(Reader::inspect(dir.path(), config.network), Err(Error::Missing(_))));
    let mut store = Store::open(dir.path(), config).unwrap().0;
    let records = fill(&mut store, &mut Traffic::new(1), 100);
    store.results().append(&checkpoint(1), &results(1, 2)).unwrap();
    store.disk().sync().unwrap();
    store.results().sync().unwrap();
    let last = segments(&dir.path().join("chain")).pop().unwrap();
    let torn = [fs::read(&last).unwrap(), b"half a record".to_vec()].concat();
    fs::write(&last, &torn).unwrap();

    let reader = Reader::inspect(dir.path(), config.network).unwrap();
    check_history(&reader, &records);
    assert_eq!(reader.checkpoint(Height(1)).unwrap(), Some(checkpoint(1)));
    assert_eq!(fs::read(&last).unwrap(), torn);
}

#[test]
fn what_is_pruned_during_an_inspection_is_not_called_damaged() {
    let (dir, config) = (scratch(), config(2000));
    let mut store = Store::open(dir.path(), config).unwrap().0;
    fill(&mut store, &mut Traffic::new(1), 2_000);
    store.disk().sync().unwrap();
    let reader = Reader::inspect(dir.path(), config.network).unwrap();
    store.disk().prune(0, *reader.committed_heights().end()).unwrap();
    assert!(matches!(reader.committed(Height(1)), Err(Error::Pruned)));
}
