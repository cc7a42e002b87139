# A row filter was listed with its columns' former names

**How it showed.** After a rename, `baton user list` showed the text as it was granted. Once another column had the old name, granting that text again showed another tenant's rows.

**Found by** a test of the operator's tools.

**Cause.** A grant keeps its text and its compiled filter. Only the filter follows a rename.

**Fix.** The list compiles each text anew. If that reads other columns than the filter does, it shows the filter with the present names.

**Test.** `testing/bugs/repro/secure_listed_row_filter_misses_rename.py`.

**Cost.** Listing the users compiles each row filter.
