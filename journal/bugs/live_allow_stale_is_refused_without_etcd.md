# With the catalog in files, allow_stale did not work

**How it showed.** A broker that was cut off refused queries with `allow_stale`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The version's age was measured from the last round, and a direct read of the head begins none.

**Fix.** A direct read also notes when the version was current.

**Test.** The script of this name.

**Cost.** One short lock and one reading of the clock for each query, with the catalog in files. Not measured by itself.
