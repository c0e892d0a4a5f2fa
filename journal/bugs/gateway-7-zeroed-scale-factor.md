# A response of zeros multiplied a safe value

Found by an independent test of the connectors. A safe value of 50 kW was written as 5,000 kW.

**Cause.** The safe value was scaled with whatever response had come.

**Fix.** A safe value other than 0 needs a scale factor that every response has had for 1 s. A response of only zeros
confirms none.

**Tests.** `zeros_do_not_scale_a_safe_value`.

**Cost.** Such a safe value is first written 1 s later, and not while the scale factor is unusable.
