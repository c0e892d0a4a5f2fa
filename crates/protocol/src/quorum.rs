//! Counting matching votes.

/// Returns the items that occur at least `count_min` times, each as often as it occurs.
#[inline]
pub fn filter_matching<T: PartialEq>(
    items: impl Iterator<Item = T> + Clone,
    count_min: usize,
) -> impl Iterator<Item = T> {
    items.clone().filter(move |item| items.clone().filter(|other| other == item).count() >= count_min)
}

/// Returns the first entry that occurs at least `count_min` times.
#[inline]
pub fn find_matching<T: PartialEq>(entries: &[Option<T>], count_min: usize) -> Option<&T> {
    let candidates = entries.iter().enumerate().take(entries.len() + 1 - count_min);
    candidates.into_iter().find_map(|(index, entry)| {
        let entry = entry.as_ref()?;
        let later = entries[index + 1..].iter().flatten();
        (later.clone().count() + 1 >= count_min && later.filter(|other| *other == entry).count() + 1 >= count_min)
            .then_some(entry)
    })
}
