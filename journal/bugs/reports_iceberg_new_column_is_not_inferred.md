# A new Iceberg column was not inferred

**How it showed.** Later loads left its values out.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Inference saw only the files' columns.

**Fix.** It also gets the columns and members of the table's schema that a file lacks.

**Test.** The script of this name.

**Cost.** Not measured.
