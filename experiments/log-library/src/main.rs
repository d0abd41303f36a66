//! One validator's storage traffic against candidate libraries, as fast as each can take it.
//!
//!     log-library (fill | reopen) CANDIDATE SECONDS DIR
//!
//! A second of history is 2,000 batches of 1 KB on 100 lanes with 20 syncs for the log candidates
//! (`fjall`, `raft-engine`, `segments`), or 4,000 envelope ids in 5 blocks for the index
//! candidates (`fjall-index`, `redb-index`, `runs-index`).

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use log_library::{Noise, cpu_seconds, own};

/// Takes a round of values (a batch for each lane, or a block's ids) and its number.
type Sink = Box<dyn FnMut(u64, &[u8])>;

fn fjall(dir: &Path) -> (fjall::Database, fjall::Keyspace) {
    let db = fjall::Database::builder(dir).worker_threads(2).cache_size(4 << 20).open().unwrap();
    let options = || fjall::KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
    let keyspace = db.keyspace("data", options).unwrap();
    (db, keyspace)
}

fn open(candidate: &str, dir: &Path) -> Sink {
    fs::create_dir_all(dir).unwrap();
    let dir = dir.to_owned();
    match candidate {
        "fjall" => {
            let (db, keyspace) = fjall(&dir);
            Box::new(move |round, bytes| {
                // Keys in order of arrival are the kindest to a log-structured merge tree.
                for (lane, batch) in bytes.chunks(1000).enumerate() {
                    keyspace.insert((round * 100 + lane as u64).to_be_bytes(), batch).unwrap();
                }
                db.persist(fjall::PersistMode::SyncData).unwrap();
            })
        }
        "raft-engine" => {
            let config = raft_engine::Config {
                dir: dir.to_str().unwrap().into(),
                batch_compression_threshold: raft_engine::ReadableSize(0),
                ..Default::default()
            };
            let engine = raft_engine::Engine::open(config).unwrap();
            Box::new(move |round, bytes| {
                let mut write = raft_engine::LogBatch::default();
                for (lane, batch) in bytes.chunks(1000).enumerate() {
                    let entry = entry::new(round + 1, batch);
                    write.add_entries::<entry::Index>(lane as u64, &[entry]).unwrap();
                }
                engine.write(&mut write, true).unwrap();
            })
        }
        "segments" => {
            // Opening checks the last segment only; earlier ones were synced whole.
            let mut segment = fs::read_dir(&dir).unwrap().count().saturating_sub(1);
            let create = move |n: usize| {
                File::options().create(true).read(true).append(true).open(dir.join(n.to_string()))
            };
            let mut file = create(segment).unwrap();
            let (mut frame, mut length) = ([0; 1004], 0);
            while file.read_exact(&mut frame).is_ok() {
                assert_eq!(frame[..4], crc32fast::hash(&frame[4..]).to_le_bytes());
                length += frame.len();
            }
            let mut buffer = Vec::new();
            Box::new(move |_, bytes| {
                buffer.clear();
                for batch in bytes.chunks(1000) {
                    buffer.extend(crc32fast::hash(batch).to_le_bytes());
                    buffer.extend(batch);
                }
                file.write_all(&buffer).unwrap();
                file.sync_data().unwrap();
                length += buffer.len();
                if length > 64 << 20 {
                    segment += 1;
                    (file, length) = (create(segment).unwrap(), 0);
                }
            })
        }
        "fjall-index" => {
            let (db, keyspace) = fjall(&dir);
            Box::new(move |height, ids| {
                let mut write = db.batch();
                ids.chunks(32).for_each(|id| write.insert(&keyspace, id, height.to_le_bytes()));
                write.commit().unwrap();
            })
        }
        "redb-index" => {
            let db = redb::Builder::new().set_cache_size(8 << 20).create(dir.join("db")).unwrap();
            Box::new(move |height, ids| {
                let mut write = db.begin_write().unwrap();
                if height % 50 != 0 {
                    write.set_durability(redb::Durability::None).unwrap();
                }
                let definition = redb::TableDefinition::<&[u8], u64>::new("ids");
                let mut table = write.open_table(definition).unwrap();
                ids.chunks(32).for_each(|id| drop(table.insert(id, height).unwrap()));
                drop(table);
                write.commit().unwrap();
            })
        }
        "runs-index" => {
            // (id prefix, height) pairs in sorted files; four of a size merge into one.
            let mut recent = std::collections::BTreeSet::<u128>::new();
            let mut counts = [0; 16];
            Box::new(move |height, ids| {
                let prefix = |id: &[u8]| u64::from_be_bytes(id[..8].try_into().unwrap()) as u128;
                recent.extend(ids.chunks(32).map(|id| prefix(id) << 64 | height as u128));
                if recent.len() < 1 << 17 {
                    return;
                }
                let mut run: Vec<_> =
                    std::mem::take(&mut recent).into_iter().map(u128::to_be_bytes).collect();
                for (level, count) in counts.iter_mut().enumerate() {
                    let path = |n| dir.join(format!("{level}-{n}"));
                    if *count < 3 {
                        let mut file = File::create(path(*count)).unwrap();
                        file.write_all(run.as_flattened()).unwrap();
                        file.sync_data().unwrap();
                        *count += 1;
                        break;
                    }
                    for n in 0..std::mem::take(count) {
                        run.extend(fs::read(path(n)).unwrap().as_chunks::<16>().0);
                        fs::remove_file(path(n)).unwrap();
                    }
                    run.sort_by_key(|pair| u128::from_be_bytes(*pair));
                }
            })
        }
        _ => panic!("unknown candidate {candidate}"),
    }
}

/// raft-engine stores protocol buffers; this is the smallest that carries a number and bytes.
mod entry {
    use protobuf::well_known_types::Any;

    pub struct Index;

    impl raft_engine::MessageExt for Index {
        type Entry = Any;

        fn index(entry: &Any) -> u64 {
            entry.type_url.parse().unwrap()
        }
    }

    pub fn new(index: u64, bytes: &[u8]) -> Any {
        Any { type_url: index.to_string(), value: bytes.to_vec(), ..Default::default() }
    }
}

fn main() {
    let [_, mode, candidate, seconds, dir] =
        std::env::args().collect::<Vec<_>>().try_into().unwrap();
    let seconds: u64 = seconds.parse().unwrap();
    let started = Instant::now();
    let mut sink = open(&candidate, dir.as_ref());
    if mode == "reopen" {
        println!("reopen {:.0?} in {:.0} MiB", started.elapsed(), own("status", "VmHWM:") / 1024.0);
        std::process::exit(0);
    }
    let (rounds, size) =
        if candidate.ends_with("index") { (5, 800 * 32) } else { (20, 100 * 1000) };
    let (mut noise, mut bytes) = (Noise(0x9e37_79b9_7f4a_7c15), vec![0; size]);
    let mut waits: Vec<Duration> = (0..seconds * rounds)
        .map(|round| {
            noise.fill(&mut bytes);
            let started = Instant::now();
            sink(round, &bytes);
            started.elapsed()
        })
        .collect();
    waits.sort();
    print!(
        "{candidate} {seconds} s: {:.4} cores, {:.2} MB/s, wait p50 {:.1?} p99 {:.1?} max {:.0?}, {:.0} MiB; ",
        cpu_seconds() / seconds as f64,
        own("io", "write_bytes:") / 1e6 / seconds as f64,
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        waits[waits.len() - 1],
        own("status", "VmHWM:") / 1024.0,
    );
    std::io::stdout().flush().unwrap();
    // No clean shutdown: reopening is measured after a crash.
    std::process::exit(0);
}
