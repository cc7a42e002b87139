# The first failed queries raised no alert

**How it showed.** Their counter first appeared with its final value, and so had no rate.

**Found by** an independent test of the operator's tools.

**Cause.** Only two outcomes were registered at the start.

**Fix.** All that an alert reads are.

**Test.** The script of this name.

**Cost.** None.
