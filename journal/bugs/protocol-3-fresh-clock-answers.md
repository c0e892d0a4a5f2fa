# The clock answers of successive liars added up

An independent test of the data path found it. Two false answers, 10 or 100 periods apart, moved the timeline by an hour. A time just
below 2^62 ns stopped all nodes, also after a restart.

**Cause.** An answer counted until the next one, or for 128 periods.

**Fix.** A move needs 2 answers that arrived within 2 periods, to requests of the last 16. Older answers only start a new round of
requests. Answers past 2113 are ignored.

**Tests.** `timeline::the_answers_of_successive_liars_do_not_add_up` and `timeline::no_answers_move_a_node_to_the_end_of_the_time_range`.

**Cost.** A move can take one more round trip, and none happens while round trips exceed 16 periods.
