//! Finds the periods that both actuator nodes of a site have missed. Only in those did the equipment get no setpoints.

use quorumloop_wire::{LoopId, Period, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// A partner that gives no answer for this long has missed too, unless this node may be isolated meanwhile.
const ANSWER_TIMEOUT: Time = 2_000_000_000;
/// Per loop. The partner asks several times a second.
const RANGE_COUNT_MAX: usize = 256;

/// The misses that the partner has covered count against this node for this long.
const COVERED_WINDOW_DURATION: Time = 30_000_000_000;
/// Fewer interruptions in that window can be stalls of a sound host, unless they take [`COVERED_PPM_MIN`] of it.
const COVERED_COUNT_MIN: usize = 5;
const COVERED_PPM_MIN: u64 = 10_000;

/// What one node knows of one loop.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoopMisses {
    /// Before its first application a process may not know the period numbers, so it numbers periods by its monotonic clock.
    has_applied: bool,
    /// The first period without an outcome.
    end_period: Period,
    /// In an answer: the number of periods since the last outcome.
    age: Period,
    /// In order. They include the node's downtime.
    missed_periods: VecDeque<Range<Period>>,
}

/// Consecutive misses of this node, about which the partner has yet to answer. Times are monotonic.
struct OpenMisses {
    periods: Range<Period>,
    ended_at: Time,
    waiting_since: Time,
}

struct LoopState {
    misses: LoopMisses,
    /// The monotonic time of the last outcome.
    ended_at: Time,
    open_misses: VecDeque<OpenMisses>,
    first_applied_period: Period,
    /// The recent interruptions after that period in which the partner has applied setpoints, oldest first.
    covered_misses: VecDeque<CoveredMisses>,
}

struct CoveredMisses {
    end_period: Period,
    period_count: u64,
    /// On the monotonic clock.
    ended_at: Time,
}

/// The loop, a number of consecutive misses at its equipment, and the monotonic time of the last.
pub type EquipmentMisses = (LoopId, u64, Time);

pub struct PairMisses {
    period_ns: Time,
    loops: BTreeMap<LoopId, LoopState>,
    /// The monotonic time since which the node has not been isolated.
    connected_since: Option<Time>,
    /// The monotonic time at which the downtime before this process ended.
    started_at: Time,
}

impl LoopState {
    /// Has no outcome before the monotonic time `started_at`.
    fn new(started_at: Time, period_ns: Time) -> Self {
        let misses = LoopMisses { end_period: started_at.div_euclid(period_ns), ..LoopMisses::default() };
        Self {
            misses,
            ended_at: started_at,
            open_misses: VecDeque::new(),
            first_applied_period: Period::MAX,
            covered_misses: VecDeque::new(),
        }
    }

    fn push_misses(&mut self, periods: Range<Period>, monotonic: Time) {
        let Self { misses: LoopMisses { end_period, missed_periods, .. }, open_misses, .. } = self;
        (*end_period, self.ended_at) = (periods.end, monotonic);
        match missed_periods.back_mut().filter(|last| last.end == periods.start) {
            Some(last) => last.end = periods.end,
            None => missed_periods.push_back(periods.clone()),
        }
        missed_periods.drain(..missed_periods.len().saturating_sub(RANGE_COUNT_MAX));
        match open_misses.back_mut().filter(|last| last.periods.end == periods.start) {
            Some(last) => (last.periods.end, last.ended_at) = (periods.end, monotonic),
            None => open_misses.push_back(OpenMisses { periods, ended_at: monotonic, waiting_since: monotonic }),
        }
    }

    /// Notes that the process has applied nothing up to `monotonic`.
    fn extend_start_misses(&mut self, monotonic: Time, period_ns: Time) {
        let end_period = monotonic.div_euclid(period_ns);
        if end_period > self.misses.end_period {
            self.push_misses(self.misses.end_period..end_period, monotonic);
        }
    }

    /// Returns the partner's `misses` of the monotonic time `asked_at`, with this node's period numbers.
    fn convert_answer(&self, mut misses: LoopMisses, asked_at: Time, period_ns: Time) -> LoopMisses {
        if !(self.misses.has_applied && misses.has_applied) {
            let asked_period = self.misses.end_period + (asked_at - self.ended_at) / period_ns;
            misses.move_end(asked_period - misses.age);
        }
        misses
    }
}

impl LoopMisses {
    /// Renumbers all periods so that they end at `end_period`. Returns the distance.
    fn move_end(&mut self, end_period: Period) -> Period {
        let shift = end_period - std::mem::replace(&mut self.end_period, end_period);
        self.missed_periods.iter_mut().for_each(|periods| *periods = periods.start + shift..periods.end + shift);
        shift
    }
}

impl PairMisses {
    pub fn new(period_ns: Time) -> Self {
        Self { period_ns, loops: BTreeMap::new(), connected_since: None, started_at: 0 }
    }

    /// Call it for each loop with which the process starts. `downtime` is 0 at the node's first start. A loop that is added
    /// later has no miss before its first outcome, so the partner counts none for the time in which it did not exist.
    pub fn note_start(&mut self, loop_id: LoopId, downtime: Time, monotonic: Time) {
        self.started_at = monotonic;
        let mut state = LoopState::new(monotonic - downtime, self.period_ns);
        if downtime == 0 {
            state.misses.missed_periods.push_back(Period::MIN / 2..state.misses.end_period);
        }
        self.loops.insert(loop_id, state);
    }

    pub fn retain_loops(&mut self, has_loop: impl Fn(LoopId) -> bool) {
        self.loops.retain(|&loop_id, _| has_loop(loop_id));
    }

    pub fn note_misses(&mut self, loop_id: LoopId, periods: Range<Period>, monotonic: Time) {
        let state = self.loops.entry(loop_id).or_insert_with(|| LoopState::new(monotonic, self.period_ns));
        match state.misses.has_applied {
            true => state.push_misses(periods, monotonic),
            false => state.extend_start_misses(monotonic, self.period_ns),
        }
    }

    pub fn note_application(&mut self, loop_id: LoopId, period: Period, monotonic: Time) {
        let state = self.loops.entry(loop_id).or_insert_with(|| LoopState::new(monotonic, self.period_ns));
        if !std::mem::replace(&mut state.misses.has_applied, true) {
            state.extend_start_misses(monotonic, self.period_ns);
            state.first_applied_period = period;
            let shift = state.misses.move_end(period);
            for OpenMisses { periods, .. } in &mut state.open_misses {
                *periods = periods.start + shift..periods.end + shift;
            }
        }
        (state.misses.end_period, state.ended_at) = (period + 1, monotonic);
    }

    /// Returns the first open miss of each loop that has one, or `Period::MIN` if its number is unknown.
    pub fn list_open_periods(&self) -> BTreeMap<LoopId, Period> {
        let find_first_period = |(&loop_id, state): (&LoopId, &LoopState)| {
            let first_period = state.open_misses.front()?.periods.start;
            Some((loop_id, if state.misses.has_applied { first_period } else { Period::MIN }))
        };
        self.loops.iter().filter_map(find_first_period).collect()
    }

    /// Returns the largest share of a loop's recent periods that only the partner has applied, apart from the first interruption.
    pub fn compute_covered_miss_ppm(&self, monotonic: Time) -> u64 {
        let compute_ppm = |state: &LoopState| {
            let recent = state.covered_misses.iter().filter(|it| monotonic - it.ended_at <= COVERED_WINDOW_DURATION);
            let period_count: u64 = recent.clone().skip(1).map(|it| it.period_count).sum();
            let ppm = period_count.saturating_mul(self.period_ns as u64) / (COVERED_WINDOW_DURATION as u64 / 1_000_000);
            if recent.count() >= COVERED_COUNT_MIN || ppm >= COVERED_PPM_MIN { ppm.min(1_000_000) } else { 0 }
        };
        self.loops.values().map(compute_ppm).max().unwrap_or(0)
    }

    /// True while some of the periods before this process are not closed.
    pub fn has_open_downtime(&self) -> bool {
        let is_before_start = |open: &OpenMisses| {
            open.ended_at - (open.periods.end - open.periods.start - 2) * self.period_ns < self.started_at
        };
        self.loops.values().any(|state| state.open_misses.front().is_some_and(is_before_start))
    }

    /// Returns an answer about this node's downtime, in place of a silent partner's. The partner was down in `absences`, which
    /// are relative to `monotonic`. It has itself counted the equipment's misses of the other times.
    pub fn create_downtime_answer(&self, absences: &[Range<Time>], monotonic: Time) -> LoopMisses {
        let age = (monotonic - self.started_at) / self.period_ns;
        let missed_periods =
            absences.iter().map(|times| times.start / self.period_ns..(times.end / self.period_ns).min(-age));
        // The answer's last outcome is that of the period before `started_at`.
        LoopMisses { has_applied: false, end_period: -age, age: age + 1, missed_periods: missed_periods.collect() }
    }

    /// Answers the partner's [`Self::list_open_periods`].
    pub fn list_misses(
        &self,
        first_periods: &BTreeMap<LoopId, Period>,
        monotonic: Time,
    ) -> BTreeMap<LoopId, LoopMisses> {
        let select_misses = |(&loop_id, &first_period): (&LoopId, &Period)| {
            let state = self.loops.get(&loop_id)?;
            let mut misses = LoopMisses { age: (monotonic - state.ended_at) / self.period_ns, ..state.misses.clone() };
            misses.missed_periods.retain(|periods| periods.end > first_period || !state.misses.has_applied);
            Some((loop_id, misses))
        };
        first_periods.iter().filter_map(select_misses).collect()
    }

    /// Closes the open misses that the partner's `answer` covers, or for which it is overdue. Returns those that count.
    /// `monotonic` is the time of the request. `is_connected` is false if the partner may be silent because this node is isolated.
    pub fn close_misses(
        &mut self,
        answer: &BTreeMap<LoopId, LoopMisses>,
        is_connected: bool,
        monotonic: Time,
    ) -> Vec<EquipmentMisses> {
        self.connected_since = is_connected.then(|| self.connected_since.unwrap_or(monotonic));
        let mut counted = Vec::new();
        for (&loop_id, state) in &mut self.loops {
            let partner =
                answer.get(&loop_id).map(|misses| state.convert_answer(misses.clone(), monotonic, self.period_ns));
            let excess_count = state.open_misses.len().saturating_sub(8 * RANGE_COUNT_MAX);
            for (index, open) in state.open_misses.iter_mut().enumerate() {
                let (Range { start, end }, ended_at) = (open.periods.clone(), open.ended_at);
                let mut count_periods = |periods: Range<Period>| {
                    if let count @ 1.. = periods.end.saturating_sub(periods.start) {
                        counted.push((loop_id, count as u64, ended_at - (end - periods.end) * self.period_ns));
                    }
                };
                let is_overdue = |since: Time| monotonic - since.max(open.waiting_since) >= ANSWER_TIMEOUT;
                if let Some(partner) = partner.as_ref().filter(|partner| partner.end_period > start) {
                    let missed_periods = partner.missed_periods.iter();
                    missed_periods.for_each(|periods| count_periods(periods.start.max(start)..periods.end.min(end)));
                    let (end_period, overlaps) = (end.min(partner.end_period), partner.missed_periods.iter());
                    let shared_count: Period =
                        overlaps.map(|it| it.end.min(end).saturating_sub(it.start.max(start)).max(0)).sum();
                    if start > state.first_applied_period && shared_count < end_period - start {
                        // One interruption can take several answers.
                        let continued = state.covered_misses.pop_back_if(|last| last.end_period == start);
                        let period_count =
                            (end_period - start - shared_count) as u64 + continued.map_or(0, |it| it.period_count);
                        state.covered_misses.push_back(CoveredMisses { end_period, period_count, ended_at });
                        state.covered_misses.drain(..state.covered_misses.len().saturating_sub(RANGE_COUNT_MAX));
                    }
                    (open.periods.start, open.waiting_since) = (partner.end_period, monotonic);
                } else if index < excess_count || self.connected_since.is_some_and(is_overdue) {
                    count_periods(start..end);
                    open.periods.start = end;
                }
            }
            state.open_misses.retain(|open| !open.periods.is_empty());
        }
        counted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD_NS: Time = 1_000_000;

    /// Has an outcome for each of `periods`, at the monotonic time of its tick.
    fn create_node(down_since: Option<Period>, periods: Range<Period>, missed_periods: Range<Period>) -> PairMisses {
        let mut node = PairMisses::new(PERIOD_NS);
        let downtime = down_since.map_or(0, |period| (periods.start - period) * PERIOD_NS);
        node.note_start(7, downtime, periods.start * PERIOD_NS);
        for period in periods {
            match missed_periods.contains(&period) {
                true => node.note_misses(7, period..period + 1, period * PERIOD_NS),
                false => node.note_application(7, period, period * PERIOD_NS),
            }
        }
        node
    }

    fn count_misses(node: &mut PairMisses, partner: Option<&PairMisses>, hears_replicas: bool, period: Period) -> u64 {
        let answer = partner.map(|partner| partner.list_misses(&node.list_open_periods(), period * PERIOD_NS));
        node.close_misses(&answer.unwrap_or_default(), hears_replicas, period * PERIOD_NS)
            .iter()
            .map(|misses| misses.1)
            .sum()
    }

    #[test]
    fn repeated_misses_that_only_the_partner_covers_are_reported_for_30_s() {
        const PERIOD: Time = 10_000_000;
        let run_pair = |is_missed: [fn(Period) -> bool; 2]| {
            let mut nodes = [PairMisses::new(PERIOD), PairMisses::new(PERIOD)];
            for period in 1000..4000 {
                for (node, is_missed) in nodes.iter_mut().zip(is_missed) {
                    match is_missed(period) {
                        true => node.note_misses(0, period..period + 1, period * PERIOD),
                        false => node.note_application(0, period, period * PERIOD),
                    }
                }
                let answer = nodes[1].list_misses(&nodes[0].list_open_periods(), period * PERIOD);
                nodes[0].close_misses(&answer, true, period * PERIOD);
            }
            [4000, 7000].map(|period| nodes[0].compute_covered_miss_ppm(period * PERIOD))
        };
        assert_eq!(run_pair([|period| period % 500 >= 300, |_| false]), [333_333, 0]);
        assert_eq!(run_pair([|period| period % 500 >= 300; 2]), [0, 0]);
        assert_eq!(run_pair([|period| !(1500..3000).contains(&period), |_| false]), [0, 0]);
    }

    #[test]
    fn only_the_periods_that_both_nodes_have_missed_count() {
        let (mut first, mut second) = (create_node(None, 10..100, 20..50), create_node(None, 10..100, 45..70));
        assert_eq!(count_misses(&mut first, Some(&second), true, 100), 5);
        assert_eq!(count_misses(&mut second, Some(&first), true, 100), 5);
        assert_eq!(count_misses(&mut first, None, true, 9000), 0);
    }

    #[test]
    fn a_miss_stays_open_until_the_partner_has_an_outcome() {
        let mut node = create_node(None, 10..100, 20..50);
        assert_eq!(count_misses(&mut node, Some(&create_node(None, 10..30, 25..40)), true, 100), 5);
        assert_eq!(count_misses(&mut node, Some(&create_node(None, 10..100, 25..40)), true, 200), 10);
    }

    #[test]
    fn a_downtime_counts_only_where_the_partner_has_missed() {
        let (mut restarted, mut partner) = (create_node(Some(20), 80..100, 0..0), create_node(None, 10..100, 75..90));
        assert_eq!(count_misses(&mut restarted, Some(&partner), true, 100), 5);
        assert_eq!(count_misses(&mut partner, Some(&restarted), true, 100), 5);
    }

    #[test]
    fn an_earlier_downtime_is_no_miss_of_a_loop_that_is_added_later() {
        let mut nodes = [(); 2].map(|()| create_node(Some(20), 80..100, 0..0));
        nodes.iter_mut().for_each(|node| node.note_application(8, 99, 99 * PERIOD_NS));
        let [mut node, partner] = nodes;
        assert_eq!(count_misses(&mut node, Some(&partner), true, 100), 60);
    }

    #[test]
    fn a_downtime_is_no_miss_of_a_loop_that_was_added_meanwhile() {
        let mut partner = create_node(None, 10..100, 0..0);
        (60..100).for_each(|period| partner.note_application(8, period, period * PERIOD_NS));
        let mut node = create_node(Some(20), 80..100, 0..0);
        node.note_start(8, 60 * PERIOD_NS, 80 * PERIOD_NS);
        node.note_application(8, 80, 80 * PERIOD_NS);
        assert_eq!(count_misses(&mut node, Some(&partner), true, 100), 0);
    }

    #[test]
    fn a_downtime_counts_before_the_first_start_of_the_partner() {
        let mut node = create_node(Some(20), 80..100, 0..0);
        assert_eq!(count_misses(&mut node, Some(&create_node(None, 70..100, 0..0)), true, 100), 50);
    }

    #[test]
    fn misses_count_before_the_first_application_whatever_their_numbers() {
        // The partner has restarted at period 30, or has applied up to there.
        for mut partner in [create_node(Some(30), 50..100, 0..100), create_node(None, 10..100, 30..100)] {
            let mut node = create_node(Some(15), 40..40, 0..0);
            (40..100).for_each(|period| node.note_misses(7, period + 5000..period + 5001, period * PERIOD_NS));
            let counts = [
                count_misses(&mut node, Some(&partner), false, 99),
                count_misses(&mut partner, Some(&node), false, 99),
            ];
            assert!(counts.iter().all(|count| count.abs_diff(70) <= 1), "{counts:?}");

            partner.note_misses(7, 100..110, 110 * PERIOD_NS);
            [&mut node, &mut partner].into_iter().for_each(|it| it.note_application(7, 110, 110 * PERIOD_NS));
            assert_eq!(count_misses(&mut node, Some(&partner), true, 111), 11);
        }
    }

    #[test]
    fn a_node_that_applies_nothing_counts_no_miss_beside_a_working_partner() {
        let mut node = create_node(Some(20), 50..100, 0..100);
        assert_eq!(count_misses(&mut node, Some(&create_node(None, 10..100, 0..0)), true, 99), 0);
        assert_eq!(count_misses(&mut node, None, true, 9000), 0);
    }

    #[test]
    fn a_node_that_returns_after_its_partner_has_stopped_counts_only_their_common_downtime() {
        let mut node = create_node(Some(20), 80..100, 90..95);
        // The partner was down from period 30 to 35, and has been since period 70.
        let absences = [-70 * PERIOD_NS..-65 * PERIOD_NS, -30 * PERIOD_NS..0];
        assert!(node.has_open_downtime());
        let answer = [(7, node.create_downtime_answer(&absences, 100 * PERIOD_NS))].into();
        let count: u64 = node.close_misses(&answer, true, 100 * PERIOD_NS).iter().map(|misses| misses.1).sum();
        assert_eq!(count, 15);
        assert!(!node.has_open_downtime());
        assert_eq!(count_misses(&mut node, None, true, 9000), 5);
    }

    #[test]
    fn a_silent_partner_has_missed_unless_this_node_is_isolated() {
        let mut node = create_node(None, 10..100, 20..50);
        for (hears_replicas, period) in [(false, 100), (false, 9000), (true, 9100), (true, 11_000)] {
            assert_eq!(count_misses(&mut node, None, hears_replicas, period), 0);
        }
        assert_eq!(count_misses(&mut node, None, true, 11_100), 30);
    }
}
