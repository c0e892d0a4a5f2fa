# A clamp that was lowered twice ended in a step

Found by an independent test of the gateway's fixes. Equipment clamped to 1,800 kW and then to 200 kW, and returned to 1,800 kW at once.

**Cause.** The gateway kept the first level, and went on writing slightly more than that.

**Fix.** The level follows a falling read-back.

**Test.** `a_lowered_clamp_ends_without_a_step`.

**Cost.** The power dips to the safe value whenever such a clamp rises.
