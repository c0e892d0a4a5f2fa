//! Spares a bridge the requests for a unit that does not respond. Each of them occupies the bridge for its own timeout, and so
//! delays the other units.

use std::time::Duration;
use tokio::time::Instant;
use tokio_modbus::ExceptionCode;

/// An outage has no pauses for this time, within which the reference inverter returns to its power without a ramp.
const PAUSE_DELAY: Duration = Duration::from_secs(1);
/// The pause between two probes is this many times the duration of a failed one.
const PAUSE_FACTOR: u32 = 20;
/// Bounds the delay of the first write to a unit that has returned.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// Overrides [`PAUSE_MAX`], so that the trips of other units pass a slow bridge between the probes.
const PAUSE_FACTOR_MIN: u32 = 5;
/// Bounds the first pause of [`OutageTracker::suspend_requests`], whose failed request may have waited behind many others.
const SUSPENSION_MAX: Duration = Duration::from_secs(20);

/// Successive requests to which the bridge has answered that it cannot reach the unit.
struct Outage {
    exception: ExceptionCode,
    started_at: Instant,
    failure_count: usize,
    /// Of the last failed request, if that was in the present cycle.
    failure_duration: Option<Duration>,
    /// `None` until a whole cycle has failed. From then on a cycle sends at most one request, and none before this time.
    probe_at: Option<Instant>,
    /// Of that request in its cycle. It rotates, since only some models may return.
    probe_index: usize,
}

#[derive(Default)]
pub struct OutageTracker {
    outage: Option<Outage>,
    /// In the present cycle, including those that were not sent.
    request_count: usize,
    /// A request of the present cycle has had another result.
    has_other_result: bool,
}

impl OutageTracker {
    pub fn start_cycle(&mut self) {
        let request_count = std::mem::take(&mut self.request_count);
        let has_cycle_failed = !std::mem::take(&mut self.has_other_result) && request_count > 0;
        let Some(outage) = self.outage.as_mut().filter(|_| has_cycle_failed) else { return };
        if let Some(duration) = outage.failure_duration.take() {
            let pause_max = PAUSE_MAX.max(PAUSE_FACTOR_MIN * duration);
            // The pause at most doubles the rest of a short outage.
            let overrun = outage.started_at.elapsed().saturating_sub(PAUSE_DELAY);
            let pause = (PAUSE_FACTOR * duration).min(pause_max).min(overrun);
            outage.probe_at = Some(Instant::now() + pause);
            outage.probe_index += 1;
        }
        outage.probe_index %= request_count;
    }

    /// Fails with the bridge's last exception if the next request must not be sent.
    pub fn start_request(&mut self) -> Result<(), ExceptionCode> {
        let index = self.request_count;
        self.request_count += 1;
        let Some(Outage { exception, probe_at: Some(probe_at), probe_index, .. }) = self.outage else { return Ok(()) };
        if index == probe_index && probe_at <= Instant::now() { Ok(()) } else { Err(exception) }
    }

    /// Takes the `exception`, if any, of the request that was `sent_at`.
    pub fn record_result(&mut self, exception: Option<ExceptionCode>, sent_at: Instant) {
        let Some(exception @ (ExceptionCode::GatewayPathUnavailable | ExceptionCode::GatewayTargetDevice)) = exception
        else {
            (self.outage, self.has_other_result) = (None, true);
            return;
        };
        let outage = self.outage.get_or_insert(Outage {
            exception,
            started_at: sent_at,
            failure_count: 0,
            failure_duration: None,
            probe_at: None,
            probe_index: 0,
        });
        outage.failure_count = outage.failure_count.saturating_add(1);
        outage.failure_duration = Some(sent_at.elapsed());
    }

    /// Starts the pause at once if the last request has failed. A slow bridge would take too long for a whole cycle of failures.
    pub fn suspend_requests(&mut self) {
        if let Some(outage) = &mut self.outage
            && let Some(duration) = outage.failure_duration.take()
        {
            let pause = (PAUSE_FACTOR_MIN * duration).min(SUSPENSION_MAX);
            (outage.probe_at, outage.probe_index) = (Some(Instant::now() + pause), 0);
        }
    }

    /// Returns whether a repeat of the last request would only occupy the bridge. That is so after `repeat_count` failed repeats.
    pub fn is_unit_silent(&self, repeat_count: usize) -> bool {
        self.outage.as_ref().is_some_and(|outage| outage.failure_count > repeat_count || outage.probe_at.is_some())
    }
}
