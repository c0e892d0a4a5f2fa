# A large shard discarded the only copy of its state

An independent test of durability found it. With one disk left, over 100 of 512 loops started from the initial state.

**Cause.** All stalled loops fetched at once, the replies overran the 16 buffers, and the epoch change stopped waiting.

**Fix.** A restarted loop that waits for a reported certificate uses the fetch window, and one offer admits the next
request. That ends with the first rotation of attempts, which bounds the effect of false reports.

**Test.** `a_large_shard_resumes_every_loop_from_the_only_disk`.

**Cost.** Beside a liar, such loops fetch more slowly for up to 104 periods.
