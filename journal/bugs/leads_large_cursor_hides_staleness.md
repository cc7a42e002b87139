# A large cursor told of stale tables only at its end

**How it showed.** A client that read one page got no notice.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A stream learnt of them from the query's result.

**Fix.** A long query checks all its tables before its first scan, and notes the stale ones in its lease. Cursors, `COPY` and exports send
them before any row.

**Test.** The script of this name.

**Cost.** Not measured.
