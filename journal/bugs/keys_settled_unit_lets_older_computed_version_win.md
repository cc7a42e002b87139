# An older computed version won after a change of unit

**How it showed.** After a schema went from milliseconds to microseconds, an older change won if the version was `changed * 2 + ...`, or a copy in a double. No release had this.

**Found by** an independent test of the fixes to keys.

**Cause.** The finer digits were passed on only by formulas that choose among times.

**Fix.** Sums, differences, positive multiples and conversions to a double pass them on too. Rejecting finer changes would have lost them.

**Test.** The script of this name.

**Cost.** The finer digits only break ties. So within one millisecond, what a formula adds to the time now outweighs them.
