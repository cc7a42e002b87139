# An export to NDJSON had one name twice

**How it showed.** Readers lost one of the columns.

**Found by** an independent test of the console at 92073b48.

**Cause.** Members were named after their columns.

**Fix.** A repeated name gets a number.

**Test.** "an export to NDJSON keeps two columns of one name apart" in `console/test/console.test.js`.

**Cost.** Not measured.
