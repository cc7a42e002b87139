# A drop named no view that reads the table

**How it showed.** Views failed after a table or a column had gone.

**Found by** an independent test of the console at 92073b48.

**Cause.** The dry runs did not know of views.

**Fix.** They list them, and the console and `baton table drop` show them before they ask.

**Test.** "Table confuses no columns, undoes edits whole, and names the views that a change breaks" in `console/test/console.test.js`.

**Cost.** Not measured.
