//! Counting matching votes.

/// Returns the key of each item that shares it with a later one.
#[inline]
pub fn filter_repeated<'a, T, K: PartialEq + 'a>(
    items: &'a [T],
    get_key: impl Fn(&'a T) -> &'a K,
) -> impl Iterator<Item = &'a K> {
    (1..items.len()).filter_map(move |index| {
        let key = get_key(&items[index - 1]);
        items[index..].iter().any(|later| get_key(later) == key).then_some(key)
    })
}

/// Returns the first entry that occurs at least `count_min` times.
#[inline]
pub fn find_matching<T: PartialEq>(entries: &[Option<T>], count_min: usize) -> Option<&T> {
    let candidates = entries.iter().enumerate().take(entries.len() + 1 - count_min);
    candidates.into_iter().find_map(|(index, entry)| {
        let entry = entry.as_ref()?;
        let later = entries[index + 1..].iter().flatten();
        // The first count compares no entry, and often saves the second.
        (later.clone().count() + 1 >= count_min && later.filter(|other| *other == entry).count() + 1 >= count_min)
            .then_some(entry)
    })
}
