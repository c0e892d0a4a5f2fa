//! What the kernel knows about the synchronization of the shared clock.

use std::io;
use std::time::Duration;

/// The kernel's error bound at boot, and its largest.
const UNSYNCHRONIZED_ERROR: Duration = Duration::from_secs(16);

/// Returns the bound on the clock's error that the time service has published, or `None` if it has published none.
/// The flag `STA_UNSYNC` would not do, because chrony leaves it set unless `rtcsync` is configured.
pub fn read_clock_error_bound() -> io::Result<Option<Duration>> {
    // SAFETY: the structure is plain data, for which zero is valid.
    let mut status: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: `status` outlives the call, and `modes` is 0, so the call only reads.
    if unsafe { libc::adjtimex(&mut status) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(Some(Duration::from_micros(status.maxerror as u64)).filter(|&error| error < UNSYNCHRONIZED_ERROR))
}
