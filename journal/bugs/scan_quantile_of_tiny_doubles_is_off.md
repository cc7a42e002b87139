# Quantiles of tiny doubles were off

**How it showed.** `APPROX_QUANTILE` of doubles below 1e-308 was off by orders of magnitude, where 0.2% is promised.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The sketch drops a double's last 43 bits. A subnormal one may have no others.

**Fix.** A third `Precision`, used from `upgrade finish` on, does not count the leading zeros. Only a sketch that has subnormal values is marked in
its bytes, so all others stay as they are. Sketches that 0.4.0 has stored can be merged, but stay as rough as they were.

**Test.** The script of this name, and two tests of the sketch.

**Cost.** One more comparison for each value.
