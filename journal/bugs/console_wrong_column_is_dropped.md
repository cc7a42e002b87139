# The wrong column was dropped

**How it showed.** Dropping `price_old` and renaming `price` to it kept the first, and dropped the second.

**Found by** an independent test of the console at 92073b48.

**Cause.** The saved `price_old` had the same `was`, so the table file could not tell them apart.

**Fix.** The form gives no column another saved column's name until that one's change has been saved.

**Test.** "Table confuses no columns, undoes edits whole, and names the views that a change breaks" in `console/test/console.test.js`.

**Cost.** Not measured.
