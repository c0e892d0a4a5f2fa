//! The log of a node process. Only a thread of its own writes to standard error, so that a full pipe or a full disk
//! costs lines, which are counted, and never delays or ends another thread.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::backtrace::{Backtrace, BacktraceStatus};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

const QUEUED_LINE_COUNT_MAX: usize = 1024;
/// How long a process that ends waits for its last lines.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

static NODE_PID: OnceLock<u32> = OnceLock::new();
static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
/// Lines that are queued or being written.
static PENDING_LINE_COUNT: AtomicU64 = AtomicU64::new(0);
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Takes one line per write, and never fails. Before [`start_node_log`], it writes to standard error itself.
struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if NODE_PID.get().is_some_and(|&pid| pid != std::process::id()) {
            // A step process has no log thread. It drops the line rather than wait for a full pipe.
            let output = io::stderr();
            if poll(&mut [PollFd::new(&output, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1) {
                _ = rustix::io::write(output, line);
            }
        } else if let Some(queue) = QUEUE.get() {
            PENDING_LINE_COUNT.fetch_add(1, Relaxed);
            if queue.try_send(line.into()).is_err() {
                PENDING_LINE_COUNT.fetch_sub(1, Relaxed);
                DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
            }
        } else {
            _ = io::stderr().write_all(line);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines(lines: Receiver<Vec<u8>>, mut output: File) {
    let mut reported_count = 0;
    for line in lines {
        if output.write_all(&line).is_err() {
            DROPPED_LINE_COUNT.fetch_add(1, Relaxed);
        } else if let count @ 1.. = count_dropped_lines() - reported_count
            && output.write_all(format!("{count} log lines were dropped\n").as_bytes()).is_ok()
        {
            reported_count += count;
        }
        PENDING_LINE_COUNT.fetch_sub(1, Relaxed);
    }
}

/// This is the first thread of a node, so the table of descriptors must grow before it.
fn start_log_thread(output: File) -> io::Result<SyncSender<Vec<u8>>> {
    quorumloop_node::reserve_descriptors();
    let (queue, lines) = sync_channel(QUEUED_LINE_COUNT_MAX);
    std::thread::Builder::new().name("log".into()).spawn(move || write_lines(lines, output))?;
    Ok(queue)
}

/// Sends the log to standard error. `RUST_LOG` selects the level. Returns false if the program has set its own subscriber.
pub fn start_log() -> bool {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    // Any other crate of the binary can enable the feature that colors the lines by default.
    let builder = tracing_subscriber::fmt().with_ansi(false);
    builder.with_env_filter(filter).with_target(false).with_writer(|| LogWriter).try_init().is_ok()
}

/// Sends the log and panic messages to standard error without ever blocking, unless the program has set its own
/// `tracing` subscriber. Call it before [`Daemon::open`](crate::Daemon::open).
pub fn start_node_log() -> io::Result<()> {
    // The default action ends a process whose log file has reached `RLIMIT_FSIZE`.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Arc::default())?;
    // A blocked write must not hold the lock of `io::stderr`.
    let output = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    let queue = start_log_thread(output)?;
    NODE_PID.get_or_init(std::process::id);
    if QUEUE.set(queue).is_ok() && start_log() {
        std::panic::set_hook(Box::new(|panic| {
            let backtrace = Some(Backtrace::capture()).filter(|trace| trace.status() == BacktraceStatus::Captured);
            let backtrace = backtrace.map(|trace| format!("\n{trace}")).unwrap_or_default();
            write_line(&format!("thread {:?} {panic}{backtrace}", std::thread::current().name().unwrap_or_default()));
            flush_log();
        }));
    }
    Ok(())
}

/// Writes `text` whatever the log level is.
pub fn write_line(text: &str) {
    _ = LogWriter.write(format!("{text}\n").as_bytes());
}

/// Waits until the queued lines are written, or for [`FLUSH_TIMEOUT`].
pub fn flush_log() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while PENDING_LINE_COUNT.load(Relaxed) > 0 && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
}

pub fn count_dropped_lines() -> u64 {
    DROPPED_LINE_COUNT.load(Relaxed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader};

    #[test]
    fn the_table_of_descriptors_has_grown_when_the_log_thread_runs() {
        start_log_thread(File::create("/dev/null").unwrap()).unwrap();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse::<usize>().ok());
        assert!(table_size >= Some(1024), "table_size={table_size:?}");
    }

    #[test]
    fn lines_beyond_the_queue_are_counted_and_reported_in_the_log() {
        let ((queue, lines), (reader, writer)) = (sync_channel(3), io::pipe().unwrap());
        QUEUE.set(queue).unwrap();
        (0..5).for_each(|number| write_line(&number.to_string()));
        assert_eq!(count_dropped_lines(), 2);
        std::thread::spawn(move || write_lines(lines, std::os::fd::OwnedFd::from(writer).into()));
        let log: Vec<_> = BufReader::new(reader).lines().take(4).map(Result::unwrap).collect();
        assert_eq!(log, ["0", "2 log lines were dropped", "1", "2"]);
    }
}
