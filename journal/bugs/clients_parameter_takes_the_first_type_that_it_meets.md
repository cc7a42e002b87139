# A named parameter took the first type that it met

**How it showed.** A time was cut to its date, since that was compared first. It came with a fix.

**Found by** an independent check of the fixes.

**Cause.** Any use from afar gave a type, and the first one won.

**Fix.** One that is only compared stays text, which each use converts by itself. Otherwise a long wins over a double, and a time over a date.

**Test.** The script of this name.

**Cost.** None.
