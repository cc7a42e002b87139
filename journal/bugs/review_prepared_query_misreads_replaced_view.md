# A prepared query kept its types after its view was replaced

**How it showed.** After a date had become a timestamp, an open connection still cut its parameter to a date, and counted 24 rows for 6.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Prepared statements watched only the tables, and rehearsals only the views.

**Fix.** `Catalog::definitions_mark` covers tables, views and the format, and both use it. The plan cache keeps comparing the very
definitions that a plan used, which is exact and also checks the reader's rights. One mark there would have emptied it at each change of any
table.

**Test.** The script of this name.

**Cost.** A statement that is not cached hashes two numbers for each table, and is rehearsed again after any table has changed. Not
measured.
