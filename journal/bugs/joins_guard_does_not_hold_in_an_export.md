# A guard did not hold in an export

**How it showed.** A query was answered, but its export and its `CREATE TABLE AS` failed on a cast that a condition on an unnested value
guarded.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A query that fails is planned again with its guards. A stream cannot take back rows, and so made only the first attempt.

**Fix.** A stream starts with the guarded plan if a condition stays above its scan and another may fail. All other streams keep their
pushdown.

**Test.** The script of this name.

**Cost.** Such an export is planned for each share, and may filter on the broker. Not measured.
