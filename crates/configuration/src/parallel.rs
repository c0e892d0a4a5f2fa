//! Overlaps blocking work, such as requests to many nodes.

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

/// Returns the result of `function` for each of `items`, in order. Up to `thread_count_max` calls run at once, on new
/// threads. If those cannot be started, the calls run one after another.
pub fn map_in_parallel<Item: Sync, Output: Send>(
    items: &[Item],
    thread_count_max: usize,
    function: impl Fn(&Item) -> Output + Sync,
) -> Vec<Output> {
    let pool = ThreadPoolBuilder::new().num_threads(items.len().clamp(1, thread_count_max)).build();
    let Ok(pool) = pool else { return items.iter().map(function).collect() };
    pool.install(|| items.par_iter().with_max_len(1).map(&function).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn all_calls_run_at_once_and_keep_their_order() {
        let (items, barrier) = (Vec::from_iter(0..40), std::sync::Barrier::new(40));
        assert_eq!(super::map_in_parallel(&items, usize::MAX, |&item| (barrier.wait(), item).1), items);
    }
}
