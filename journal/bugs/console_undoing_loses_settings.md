# Undoing an edit lost settings

**How it showed.** Drop and Keep removed a column from `sort_by` and `indexes`.

**Found by** an independent test of the console at 92073b48.

**Cause.** Only the column was put back.

**Fix.** It gets its saved places in all three lists.

**Test.** "Table confuses no columns, undoes edits whole, and names the views that a change breaks" in `console/test/console.test.js`.

**Cost.** Not measured.
