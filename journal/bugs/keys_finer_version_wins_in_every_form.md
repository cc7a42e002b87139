# An older change won, in every form of a finer time

**How it showed.** As in `keys_microseconds_of_version_or_key_are_dropped`, with epoch units, patterns, Parquet and computed versions.

**Found by** trying variants of that bug.

**Cause.** The same.

**Fix.** The same. Bases and remembered deletions keep the nanoseconds too.

**Test.** The script of this name.

**Cost.** See there.
