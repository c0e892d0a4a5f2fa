//! Finds the periods that both actuator nodes of a site have missed. Only in those did the equipment get no setpoints.

use quorumloop_wire::{LoopId, Period, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// A partner that gives no answer for this long has missed too, provided that this node hears the replicas meanwhile.
const ANSWER_TIMEOUT: Time = 2_000_000_000;
/// Per loop. The partner asks several times a second.
const RANGE_COUNT_MAX: usize = 256;

/// What one node knows of one loop.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoopMisses {
    /// The first period without an outcome.
    end_period: Period,
    /// In order. They include the node's downtime.
    missed_periods: VecDeque<Range<Period>>,
}

/// Consecutive misses of this node, about which the partner has yet to answer. Times are monotonic.
struct OpenMisses {
    periods: Range<Period>,
    ended_at: Time,
    waiting_since: Time,
}

#[derive(Default)]
struct LoopState {
    misses: LoopMisses,
    /// The monotonic time since which the node has been down. `None` at its first start, and for a loop that was added later.
    down_since: Option<Time>,
    has_applied: bool,
    open_misses: VecDeque<OpenMisses>,
}

/// The loop, a number of consecutive misses at its equipment, and the monotonic time of the last.
pub type EquipmentMisses = (LoopId, u64, Time);

pub struct PairMisses {
    period_ns: Time,
    loops: BTreeMap<LoopId, LoopState>,
    /// The monotonic time since which the node has heard a replica.
    connected_since: Option<Time>,
}

impl LoopState {
    fn push_misses(&mut self, periods: Range<Period>, monotonic: Time) {
        let Self { misses: LoopMisses { end_period, missed_periods }, open_misses, .. } = self;
        *end_period = periods.end;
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
}

impl PairMisses {
    pub fn new(period_ns: Time) -> Self {
        Self { period_ns, loops: BTreeMap::new(), connected_since: None }
    }

    pub fn note_downtime(&mut self, loop_id: LoopId, down_since: Time) {
        self.loops.entry(loop_id).or_default().down_since = Some(down_since);
    }

    /// Before its first application a process may not know the period numbers, so that one stands for the earlier misses.
    pub fn note_misses(&mut self, loop_id: LoopId, periods: Range<Period>, monotonic: Time) {
        if let Some(state) = self.loops.get_mut(&loop_id).filter(|state| state.has_applied) {
            state.push_misses(periods, monotonic);
        }
    }

    pub fn note_application(&mut self, loop_id: LoopId, period: Period, monotonic: Time) {
        let state = self.loops.entry(loop_id).or_default();
        if !std::mem::replace(&mut state.has_applied, true) {
            match state.down_since {
                Some(time) => state.push_misses(period - (monotonic - time) / self.period_ns..period, monotonic),
                None => state.misses.missed_periods.push_back(0..period),
            }
        }
        state.misses.end_period = period + 1;
    }

    /// Returns the first open miss of each loop that has one.
    pub fn list_open_periods(&self) -> BTreeMap<LoopId, Period> {
        let loops = self.loops.iter();
        loops.filter_map(|(&loop_id, state)| Some((loop_id, state.open_misses.front()?.periods.start))).collect()
    }

    /// Answers the partner's [`Self::list_open_periods`].
    pub fn list_misses(&self, first_periods: &BTreeMap<LoopId, Period>) -> BTreeMap<LoopId, LoopMisses> {
        let select_misses = |(&loop_id, &first_period): (&LoopId, &Period)| {
            let mut misses = self.loops.get(&loop_id)?.misses.clone();
            misses.missed_periods.retain(|periods| periods.end > first_period);
            Some((loop_id, misses))
        };
        first_periods.iter().filter_map(select_misses).collect()
    }

    /// Closes the open misses that the partner's `answer` covers, or for which it is overdue. Returns those that count.
    pub fn close_misses(
        &mut self,
        answer: &BTreeMap<LoopId, LoopMisses>,
        hears_replicas: bool,
        monotonic: Time,
    ) -> Vec<EquipmentMisses> {
        self.connected_since = hears_replicas.then(|| self.connected_since.unwrap_or(monotonic));
        let mut counted = Vec::new();
        for (&loop_id, state) in &mut self.loops {
            let excess_count = state.open_misses.len().saturating_sub(8 * RANGE_COUNT_MAX);
            for (index, open) in state.open_misses.iter_mut().enumerate() {
                let (Range { start, end }, ended_at) = (open.periods.clone(), open.ended_at);
                let mut count_periods = |periods: Range<Period>| {
                    if let count @ 1.. = periods.end.saturating_sub(periods.start) {
                        counted.push((loop_id, count as u64, ended_at - (end - periods.end) * self.period_ns));
                    }
                };
                let is_overdue = |since: Time| monotonic - since.max(open.waiting_since) >= ANSWER_TIMEOUT;
                if let Some(partner) = answer.get(&loop_id).filter(|partner| partner.end_period > start) {
                    let missed_periods = partner.missed_periods.iter();
                    missed_periods.for_each(|periods| count_periods(periods.start.max(start)..periods.end.min(end)));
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
        down_since.into_iter().for_each(|period| node.note_downtime(7, period * PERIOD_NS));
        for period in periods {
            match missed_periods.contains(&period) {
                true => node.note_misses(7, period..period + 1, period * PERIOD_NS),
                false => node.note_application(7, period, period * PERIOD_NS),
            }
        }
        node
    }

    fn count_misses(node: &mut PairMisses, partner: Option<&PairMisses>, hears_replicas: bool, period: Period) -> u64 {
        let answer = partner.map(|partner| partner.list_misses(&node.list_open_periods())).unwrap_or_default();
        node.close_misses(&answer, hears_replicas, period * PERIOD_NS).iter().map(|misses| misses.1).sum()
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
    fn a_silent_partner_has_missed_unless_this_node_is_isolated() {
        let mut node = create_node(None, 10..100, 20..50);
        for (hears_replicas, period) in [(false, 100), (false, 9000), (true, 9100), (true, 11_000)] {
            assert_eq!(count_misses(&mut node, None, hears_replicas, period), 0);
        }
        assert_eq!(count_misses(&mut node, None, true, 11_100), 30);
    }
}
