# An interval's precision became its length

**How it showed.** `INTERVAL(3) '1 day'` was three seconds.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The string was taken for an alias.

**Fix.** That run of tokens is refused.

**Test.** The script of this name.

**Cost.** None.
