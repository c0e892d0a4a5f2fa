# An outage at the activation discarded an accepted trip

An independent test of the core and dispatch under load found it. After a pause of two replicas for 270 periods, the
loop resumed at 900 kW. A timed command that expired in the pause lost its fallback too.

**Cause.** A command could enter only until its expiry and for 256 periods, whether or not a slot was decided.

**Fix.** A step accepts a command for 2³¹ periods, which is what the state can express, and past its expiry if it has a
fallback. A replica abandons it after 256 decided slots instead. The first fix allowed 30,000 periods, which only moved
the bug to outages of a minute.

**Test.** `a_trip_and_a_fallback_outlast_an_outage_of_400_periods`,
`a_command_outlasts_an_outage_of_weeks_at_its_activation`.

**Cost.** A command that is not confirmed takes effect when the outage ends, unless it has expired or a later one has
taken effect.
