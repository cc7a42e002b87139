# A double click on Run inserted twice

**How it showed.** Two rows were stored, also after a lost reply.

**Found by** an independent test of the console at 92073b48.

**Cause.** A statement was aborted and sent again, without a key.

**Fix.** `statement.ts` runs one at a time, with a key, and ignores the same text for a second. It never runs as an asynchronous query, and
has no plan.

**Test.** "a statement takes effect once after a double click, and after a lost reply" in `console/test/console.test.js`.

**Cost.** Not measured.
