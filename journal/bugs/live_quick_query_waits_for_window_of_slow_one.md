# A quick query waited for a slow one with a later end

**How it showed.** The first week of a year passed its deadline behind the whole year.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Both have one cached window, whose lock is held for a whole read.

**Fix.** The entry says up to when its holder reads. A query that ends over a minute earlier waits 200 ms, and then reads for itself. Putting the end
into the key was turned down, since a growing window would lose its cache.

**Test.** The script of this name.

**Cost.** Not measured.
