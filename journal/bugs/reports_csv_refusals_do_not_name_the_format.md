# Refusals did not name the format

**How it showed.** `1,200` was called no whole number.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only doubles and numeric times had the advice.

**Fix.** Longs with commas and times as text have it too.

**Test.** The script of this name.

**Cost.** None.
