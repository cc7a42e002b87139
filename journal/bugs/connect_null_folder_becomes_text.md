# DuckDB's folder of nulls became text

**How it showed.** `country=NULL/` gave the text.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only Hive's name for null was known, and Hive and Spark do mean the text.

**Fix.** At first only a note said so. Now the load is refused until `--null` says what is meant, unless Spark's or Hive's library wrote the Parquet file.

**Test.** The script of this name.

**Cost.** Such a load needs a flag.
