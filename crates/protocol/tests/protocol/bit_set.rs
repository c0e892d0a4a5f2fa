//! Bit sets against a `BTreeSet`.

use quorumloop_protocol::{LoopSet, SHARD_SIZE_MAX, SlotSet};
use std::collections::BTreeSet;

/// Sets that are empty, full, or have members at the boundaries of words and of the two halves.
fn list_models() -> Vec<BTreeSet<usize>> {
    let boundaries = [0, 63, 64, SHARD_SIZE_MAX - 1, SHARD_SIZE_MAX, 2 * SHARD_SIZE_MAX - 1];
    let strided = [1, 3, 64, 65, 500].map(|stride| (0..2 * SHARD_SIZE_MAX).step_by(stride).collect());
    let singles = boundaries.map(|index| [index].into());
    strided.into_iter().chain(singles).chain([boundaries.into(), BTreeSet::new()]).collect()
}

fn create_set(model: &BTreeSet<usize>) -> SlotSet {
    model.iter().copied().collect()
}

#[test]
fn members_are_found_and_listed_in_order() {
    for model in list_models() {
        let set = create_set(&model);
        assert!(set.into_iter().eq(model.iter().copied()) && set.is_empty() == model.is_empty(), "model={model:?}");
        assert!((0..2 * SHARD_SIZE_MAX).all(|index| set.contains(index) == model.contains(&index)), "model={model:?}");
        assert_eq!((set.keep_if(true), set.keep_if(false), set & SlotSet::ALL), (set, SlotSet::EMPTY, set));
        for first_index in [0, 1, 64, 700, 2 * SHARD_SIZE_MAX] {
            let expected = model.range(first_index..).chain(model.range(..first_index));
            assert!(set.rotate_members(first_index).eq(expected.copied()), "first_index={first_index}");
        }
    }
}

#[test]
fn operations_equal_those_of_sets() {
    let models = list_models();
    for (left, right) in models.iter().flat_map(|left| models.iter().map(move |right| (left, right))) {
        let (mut set, other, mut visited) = (create_set(left), create_set(right), Vec::new());
        assert_eq!(
            [set & other, set | other, set - other],
            [left & right, left | right, left - right].each_ref().map(create_set)
        );
        let selected = set.select_members(|index| {
            visited.push(index);
            right.contains(&index)
        });
        assert!(selected == set & other && visited.iter().eq(left));
        right.iter().for_each(|&index| set.set_member(index, !left.contains(&index)));
        assert_eq!(set, create_set(&(left ^ right)));
    }
}

#[test]
fn each_loop_has_two_slots() {
    for model in list_models() {
        let loops: LoopSet = model.iter().map(|slot| slot % SHARD_SIZE_MAX).collect();
        assert_eq!(create_set(&model).to_loops(), loops);
        for first_index in [0, 1, 63, 64, SHARD_SIZE_MAX - 64, SHARD_SIZE_MAX - 1] {
            let bits = (0..64.min(SHARD_SIZE_MAX - first_index)).filter(|bit| loops.contains(first_index + bit));
            assert_eq!(loops.get_mask(first_index), bits.map(|bit| 1 << bit).sum(), "first_index={first_index}");
            let expected = loops.select_members(|index| (first_index..first_index + 64).contains(&index));
            assert_eq!(LoopSet::from_mask(first_index, loops.get_mask(first_index)), expected);
        }
        assert_eq!(loops.count_members(), loops.into_iter().count());
        assert_eq!(loops.to_slots(), loops.into_iter().flat_map(|index| [index, index + SHARD_SIZE_MAX]).collect());
    }
}
