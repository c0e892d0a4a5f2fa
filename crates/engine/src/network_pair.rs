//! Merges the datagrams that one link receives on two networks, and counts what each network delivers.
//!
//! The sender seals a datagram once, so both copies have one nonce. `journal/two-networks.md` has the alternatives.

use quorumloop_wire::{NodeId, Time};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

pub const NETWORK_COUNT_MAX: usize = 2;

/// Bit `i` represents network `i`.
pub type NetworkSet = u8;
pub const ALL_NETWORKS: NetworkSet = (1 << NETWORK_COUNT_MAX) - 1;

/// A datagram that this many later ones have overtaken is discarded, whether or not its other copy has arrived.
const SLOT_COUNT: usize = 256;
/// A nonce that is further behind its slot's is of another sequence, such as that of a restarted sender.
const LAG_MAX: u64 = 1 << 24;
/// A sequence spans at most this many nonces.
const SEQUENCE_LENGTH_MAX: u64 = 1 << 48;
/// A network that has delivered nothing for this long shows nothing about the age of the other's datagrams.
const SILENCE_TIMEOUT: Time = 500_000_000;
/// The datagrams that a network may deliver without a use, before it is read only in idle time.
const CREDIT_MAX: i32 = 32;
/// The kernel coalesces at most this many datagrams in one read.
const CREDIT_MIN: i32 = -128;
/// Each first copy pays for its second copy, and as much again, so that a network regains its credit.
const FIRST_COPY_CREDIT: i32 = 2;

/// The authenticated datagrams that one network has delivered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArrivalCounts {
    /// Before the other network.
    pub first_count: u64,
    /// At most the delay bound after their first copy.
    pub timely_count: u64,
    pub late_count: u64,
}

/// Those of one read.
#[derive(Default)]
pub struct Arrivals {
    pub counts: ArrivalCounts,
    /// The first copies outside the sequence that the other network delivers, such as those that were sent before this node's
    /// start or by the peer's former process. They show no loss on the other network, so they are not reported.
    unrelated_count: u64,
}

impl ArrivalCounts {
    pub fn get_copy_count(&self) -> u64 {
        self.timely_count + self.late_count
    }
}

/// By network, the fields of [`ArrivalCounts`].
type PeerCounters = [[AtomicU64; 3]; NETWORK_COUNT_MAX];

/// The arrivals from each peer of a node, in all shards and generations.
#[derive(Default)]
pub struct NetworkCounters(Mutex<BTreeMap<NodeId, Arc<PeerCounters>>>);

impl NetworkCounters {
    /// It is empty if the node has one network.
    pub fn read_counts(&self) -> BTreeMap<NodeId, [ArrivalCounts; NETWORK_COUNT_MAX]> {
        let read_network = |counters: &[AtomicU64; 3]| {
            let [first_count, timely_count, late_count] = counters.each_ref().map(|counter| counter.load(Relaxed));
            ArrivalCounts { first_count, timely_count, late_count }
        };
        let peers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        peers.iter().map(|(&peer, counters)| (peer, counters.each_ref().map(read_network))).collect()
    }
}

#[derive(Default)]
struct Slot {
    number: AtomicU64,
    /// Monotonic.
    read_at: AtomicI64,
}

/// The sequence that one network delivers.
#[derive(Default)]
struct Sequence {
    first_number: AtomicU64,
    /// The greatest distance from `first_number` so far.
    length: AtomicU64,
    /// Monotonic: when `length` last grew. Repeated datagrams continue no sequence.
    continued_at: AtomicI64,
}

impl Sequence {
    #[inline]
    fn contains_number(&self, number: u64) -> bool {
        number.wrapping_sub(self.first_number.load(Relaxed)) < SEQUENCE_LENGTH_MAX
    }

    #[inline]
    fn note_number(&self, number: u64, now: Time) {
        let distance = number.wrapping_sub(self.first_number.load(Relaxed));
        if distance >= SEQUENCE_LENGTH_MAX {
            self.first_number.store(number, Relaxed);
            self.length.store(0, Relaxed);
        } else if distance > self.length.load(Relaxed) {
            self.length.store(distance, Relaxed);
            self.continued_at.store(now, Relaxed);
        }
    }

    /// True if [`SLOT_COUNT`] later datagrams of this sequence have arrived.
    #[inline]
    fn has_overtaken(&self, number: u64) -> bool {
        let last_number = self.first_number.load(Relaxed).wrapping_add(self.length.load(Relaxed));
        (SLOT_COUNT as u64..=LAG_MAX).contains(&last_number.wrapping_sub(number))
    }

    #[inline]
    fn excludes_number(&self, number: u64, now: Time) -> bool {
        !self.contains_number(number) && self.continued_at.load(Relaxed) > now - SILENCE_TIMEOUT
    }
}

pub struct NetworkPair {
    slots: [Slot; SLOT_COUNT],
    sequences: [Sequence; NETWORK_COUNT_MAX],
    /// By network. A switch that floods or repeats datagrams uses up its credit, and not the link's share.
    credits: [AtomicI32; NETWORK_COUNT_MAX],
    delay_bound: Time,
    counters: Arc<PeerCounters>,
}

impl NetworkPair {
    pub fn new(counters: &NetworkCounters, peer: NodeId, delay_bound: Time) -> Self {
        Self {
            slots: std::array::from_fn(|_| Slot::default()),
            sequences: std::array::from_fn(|_| Sequence { continued_at: Time::MIN.into(), ..Sequence::default() }),
            credits: [CREDIT_MAX; _].map(AtomicI32::new),
            delay_bound,
            counters: counters.0.lock().unwrap_or_else(PoisonError::into_inner).entry(peer).or_default().clone(),
        }
    }

    /// Returns true if the authenticated datagram with `nonce` from `network` is to be served, and adds it to `arrivals`.
    #[inline]
    pub fn accept_copy(&self, network: usize, nonce: u128, now: Time, arrivals: &mut Arrivals) -> bool {
        let Arrivals { counts, unrelated_count } = arrivals;
        // A sender's sequences differ only in the upper bits.
        let number = (nonce as u64).wrapping_add(((nonce >> 64) as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let slot = &self.slots[number as usize % SLOT_COUNT];
        self.sequences[network].note_number(number, now);
        // A repeated datagram of a former process can have taken the slot, which then no longer shows that `number` is old.
        let is_new =
            |last: u64| last.wrapping_sub(number) > LAG_MAX && !self.sequences[1 - network].has_overtaken(number);
        match slot.number.fetch_update(Relaxed, Relaxed, |last| is_new(last).then_some(number)) {
            Ok(_) => {
                slot.read_at.store(now, Relaxed);
                counts.first_count += 1;
                *unrelated_count += u64::from(self.sequences[1 - network].excludes_number(number, now));
                return true;
            }
            Err(last) if last == number && now - slot.read_at.load(Relaxed) <= self.delay_bound => {
                counts.timely_count += 1
            }
            Err(_) => counts.late_count += 1,
        }
        false
    }

    /// Returns the networks that have credit. If neither has, the link is read and charged as one with a single network.
    #[inline]
    pub fn select_networks(&self) -> NetworkSet {
        self.credits.iter().rfold(0, |networks, credit| networks << 1 | NetworkSet::from(credit.load(Relaxed) > 0))
    }

    /// Notes a read of `datagram_count` datagrams from `network`, of which `arrivals` has the authenticated ones.
    #[inline]
    pub fn note_read(&self, network: usize, datagram_count: usize, arrivals: &Arrivals) {
        let Arrivals { counts: ArrivalCounts { first_count, timely_count, late_count }, unrelated_count } = *arrivals;
        let counts = [first_count - unrelated_count, timely_count, late_count];
        for (counter, count) in self.counters[network].iter().zip(counts) {
            if count > 0 {
                counter.fetch_add(count, Relaxed);
            }
        }
        for (index, credit) in self.credits.iter().enumerate() {
            let cost = if index == network { datagram_count as i32 - first_count as i32 } else { 0 };
            let (balance, gain) = (credit.load(Relaxed), FIRST_COPY_CREDIT * first_count as i32);
            // Concurrent reads may go uncounted. The second copies of one large read must not use up the credit.
            credit.store((balance + gain - cost).clamp(CREDIT_MIN, CREDIT_MAX.max(balance).max(gain)), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEED: u128 = 0x1234_5678_9abc_def0_1234_5678;

    fn create_pair() -> NetworkPair {
        NetworkPair::new(&NetworkCounters::default(), 0, 200)
    }

    fn count_arrivals(pair: &NetworkPair, nonces: impl Iterator<Item = u128>, now: Time) -> [u64; 3] {
        let mut arrivals = Arrivals::default();
        let served_count = nonces.filter(|&nonce| pair.accept_copy(0, nonce, now, &mut arrivals)).count();
        let counts = arrivals.counts;
        assert_eq!(served_count as u64, counts.first_count);
        [counts.first_count, counts.timely_count, counts.late_count]
    }

    #[test]
    fn a_second_copy_is_discarded_however_late_it_is() {
        let pair = create_pair();
        assert_eq!(count_arrivals(&pair, (0..100).filter(|index| index % 10 != 0), 0), [90, 0, 0]);
        assert_eq!(count_arrivals(&pair, 0..100, 200), [10, 90, 0]);
        assert_eq!(count_arrivals(&pair, 0..100, 401), [0, 0, 100]);
        assert_eq!(count_arrivals(&pair, 100..10_000, 500), [9900, 0, 0]);
        assert_eq!(count_arrivals(&pair, 0..5000, 500), [0, 0, 5000]);
    }

    #[test]
    fn the_datagrams_of_another_sequence_are_served() {
        let pair = create_pair();
        for start in [SEED, SEED + (1 << 64), SEED - (1 << 30), 0, (5 << 64) - 500] {
            assert_eq!(count_arrivals(&pair, start..start + 1000, 0), [1000, 0, 0]);
        }
    }

    /// Each network delivers the nonce that `find_nonces` gives for each of 1,000 steps of 2 ms. Returns the counts of both.
    fn count_deliveries(find_nonces: impl Fn(u128) -> [Option<u128>; 2]) -> [[u64; 3]; 2] {
        let counters = NetworkCounters::default();
        let pair = NetworkPair::new(&counters, 0, 200);
        for step in 0..1000 {
            for (network, nonce) in find_nonces(step).into_iter().enumerate() {
                let mut arrivals = Arrivals::default();
                nonce
                    .into_iter()
                    .for_each(|it| _ = pair.accept_copy(network, it, step as Time * 2_000_000, &mut arrivals));
                pair.note_read(network, nonce.iter().count(), &arrivals);
            }
        }
        counters.read_counts()[&0].map(|counts| [counts.first_count, counts.timely_count, counts.late_count])
    }

    #[test]
    fn datagrams_from_before_a_start_are_no_loss_on_the_other_network() {
        // They were sent before the start of the receiver, or by the sender's former process.
        for old_seed in [SEED - 5000, SEED + (7 << 64)] {
            let counts = count_deliveries(|step| [Some(SEED + step), Some(old_seed + step)]);
            assert!(counts[1][0] <= 2 && counts[0][2] == 0, "{counts:?}");
        }
    }

    /// The monitor finds the fault of network 1 only from the first copies of network 0.
    #[test]
    fn a_network_that_only_repeats_old_datagrams_does_not_hide_those_of_the_other() {
        let repeated_count = 100;
        for old_seed in [SEED - 5000, SEED + (7 << 64)] {
            let counts = count_deliveries(|step| [Some(SEED + step), Some(old_seed + step % repeated_count)]);
            let hidden_count_max = repeated_count as u64 + SILENCE_TIMEOUT as u64 / 2_000_000;
            assert!(counts[0][0] >= 1000 - hidden_count_max && counts[1][0] <= 2 && counts[1][1] == 0, "{counts:?}");
        }
    }

    #[test]
    fn repeats_of_two_processes_that_displace_each_other_are_no_first_copies() {
        let find_repeat = |step: u128| SEED + step / 2 % 100 + (((step + 1) % 2 * 7) << 64);
        let counts = count_deliveries(|step| [(step >= 400).then(|| find_repeat(step)), Some(SEED + step)]);
        assert!(counts[0][0] == 0 && counts[0][2] >= 300, "{counts:?}");
    }

    #[test]
    fn the_datagrams_that_one_network_loses_are_first_copies_of_the_other() {
        let counts = count_deliveries(|step| [Some(SEED + step).filter(|_| step % 10 != 5), Some(SEED + step)]);
        assert_eq!(counts, [[900, 0, 0], [100, 900, 0]]);
        // The sender restarts while network 0 is down.
        let counts =
            count_deliveries(|step| [(step < 100).then_some(SEED + step), Some(SEED + step + ((step / 500) << 64))]);
        assert_eq!(counts, [[100, 0, 0], [900, 100, 0]]);
    }

    #[test]
    fn a_network_that_floods_loses_its_credit_and_regains_it() {
        let pair = create_pair();
        let first_copies =
            |first_count| Arrivals { counts: ArrivalCounts { first_count, ..Default::default() }, unrelated_count: 0 };
        for datagram_count in [1, 44, 64, 1] {
            pair.note_read(0, datagram_count, &first_copies(datagram_count as u64));
            pair.note_read(1, datagram_count, &Arrivals::default());
            assert_eq!(pair.select_networks(), ALL_NETWORKS);
        }
        (0..100).for_each(|_| pair.note_read(1, 64, &Arrivals::default()));
        assert_eq!(pair.select_networks(), 1);
        (0..65).for_each(|_| pair.note_read(0, 1, &first_copies(1)));
        assert_eq!(pair.select_networks(), ALL_NETWORKS);
    }
}
