# DuckDB's folder of nulls became text unmentioned

**How it showed.** `country=NULL/` gave the text.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only Hive's name for null was known.

**Fix.** A note says so, and `--null NULL` now applies to folders. Null cannot be the default, since Hive and Spark do mean the text.

**Test.** The script of this name.

**Cost.** Not measured.
