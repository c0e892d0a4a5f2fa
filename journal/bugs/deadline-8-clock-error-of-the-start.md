# A replica kept the clock error of its start

An independent test of deadlines found it: after a restart with an error of 0.7Δ, a later crash of another replica cost over 60 periods, although all clocks were correct by then.

**Cause.** An offset within Δ of the peers' range was kept for ever.

**Fix.** A replica moves to its wall clock plus the peers' shift if that is at least Δ/8 nearer to the middle of each of the three peers' bounds. A step of a
correct clock moves it away from those, and so still has no effect.

**Test.** `timeline::a_replica_drops_the_clock_error_of_its_start_once_its_clock_is_corrected`.

**Cost.** After the move, the actuator node counts that replica's votes only after one round trip. Nothing is corrected while a peer is down or lies about its time.
