//! The process's log. A thread of its own writes it, so that a reader which stops holds up no vote.

use std::{
    collections::VecDeque,
    io::{self, Write},
    mem,
    sync::Once,
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tallyrun_protocol::printable;
use tracing_subscriber::EnvFilter;

use crate::setup::config::Log;

const MOST_WAITING_LINES: usize = 16_384;
/// How long a process that ends waits for its last lines.
const LAST_LINES: Duration = Duration::from_secs(5);

struct Queue {
    lines: VecDeque<String>,
    dropped: u64,
    is_writing: bool,
}

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), dropped: 0, is_writing: false });
static CHANGED: Condvar = Condvar::new();

pub(super) fn start(log: &Log) -> Result<()> {
    static WRITER: Once = Once::new();
    let filter = EnvFilter::try_new(&log.filter)
        .map_err(|error| anyhow!("`log.filter` is wrong ({error}); try \"info\""))?;
    WRITER.call_once(|| {
        thread::Builder::new().name("log".into()).spawn(keep_writing).expect("a thread can start");
    });
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Line);
    // A program that has already set up a log keeps it.
    let _ = if log.json {
        builder.json().flatten_event(true).try_init()
    } else {
        builder.with_ansi(false).try_init()
    };
    Ok(())
}

/// Returns whether all lines have been written. If not, whoever else writes to stderr would hang.
pub(super) fn flush() -> bool {
    let is_busy = |queue: &mut Queue| queue.is_writing || !queue.lines.is_empty();
    !CHANGED.wait_while_for(&mut QUEUE.lock(), is_busy, LAST_LINES).timed_out()
}

fn keep_writing() {
    let mut queue = QUEUE.lock();
    loop {
        let Some(line) = queue.lines.pop_front() else {
            queue.is_writing = false;
            CHANGED.notify_all();
            CHANGED.wait(&mut queue);
            continue;
        };
        queue.is_writing = true;
        let dropped = if queue.lines.is_empty() { mem::take(&mut queue.dropped) } else { 0 };
        MutexGuard::unlocked(&mut queue, || {
            // There is nowhere to report a failure.
            let _ = io::stderr().write_all(line.as_bytes());
            if dropped > 0 {
                tracing::warn!(dropped, "lines of the log were lost, because it was not read");
            }
        });
    }
}

/// Takes one event of the log. An event may quote a peer or a client, such as the reason for which it
/// closed a connection, so it is made one line that cannot steer a terminal.
struct Line;

impl Write for Line {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = printable(String::from_utf8_lossy(event).trim_end()) + "\n";
        let mut queue = QUEUE.lock();
        if queue.lines.len() < MOST_WAITING_LINES {
            queue.lines.push_back(line);
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
