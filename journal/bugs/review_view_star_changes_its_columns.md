# A view's star followed its table's columns

**How it showed.** Under a list of names or a `UNION`, values were swapped after the table was reordered. After a column was added, the view
failed or repeated rows.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the text was stored, and the old columns were picked by name at the top of the plan.

**Fix.** The catalog stores the columns of each relation that a view reads, in `ViewSpec::known_columns`. `sql/src/resolve/views/columns.rs`
shows the text only those, in that order. A dropped column keeps its place, and fails the queries that need it. Earlier views get the
columns that their tables have at `baton upgrade finish`. Writing the stars out in the text was turned down: it would miss `NATURAL`,
`PIVOT` and bare names.

**Test.** The script of this name.

**Cost.** A new field of format 10, with a name and a type for each column below a view. Until the upgrade is finished, views behave as
before. Not measured.
