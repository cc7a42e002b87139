# Events that were microseconds apart counted as repeats

**How it showed.** With `__time` in `dedupe.by`, 50 events of one millisecond counted as 1.

**Found by** looking for siblings of `keys_microseconds_of_version_or_key_are_dropped`.

**Cause.** The id was a hash of the time's milliseconds.

**Fix.** The nanoseconds go into the hash too, unless all are 0. Only a `dedupe` that is added in format 10 does so, since an older one would miss the
ids in its window, and route anew.

**Test.** The script of this name.

**Cost.** An older table must remove its `dedupe` and add it again.
