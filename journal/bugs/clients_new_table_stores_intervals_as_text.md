# A new table stored intervals as text

**How it showed.** Its longest duration was 7 days, and its shortest 10.

**Found by** an independent test of the clients.

**Cause.** A result has intervals as strings.

**Fix.** `CREATE TABLE AS` describes its query, and refuses an interval.

**Test.** The script of this name.

**Cost.** The query is planned once more. Not measured.
