# Quantile of tiny doubles is off

**How it showed.** APPROX_QUANTILE of doubles below 1e-308 is off by orders of magnitude, where 0.2% is promised.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: likely crates/scan/src/sketch/quantiles/mod.rs, whose buckets go by a double's leading bits. Subnormal doubles have zeros
there.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
