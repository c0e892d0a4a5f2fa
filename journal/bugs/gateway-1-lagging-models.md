# A disconnection at the panel was undone if the models lagged

Found by an independent test of the connectors. `701.ConnSt` fell 0.5 s before model 802 changed. The controller
tripped, the gateway took the disconnection for its own, and reconnected after 300 s.

**Cause.** Ownership was decided from the switch's own model.

**Fix.** `PositionTracker` follows four indicators over all tables. A disconnection is the gateway's only if reads that
began after the request show everything connected. An indicator that opens without a write in the 5 s before it locks
out.

**Tests.** `a_disconnection_that_model_802_shows_late_locks_out`, `run_campaign`.

**Cost.** An inverter that leaves a dead grid by itself, and a trip while an indicator is unreadable, need a `dispatch`.
With several tables, opening waits for their next reads, for about 4 intervals at most.
