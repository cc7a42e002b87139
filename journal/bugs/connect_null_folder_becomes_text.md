# DuckDB's folder of nulls became text

**How it showed.** `country=NULL/` gave the text.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only Hive's name for null was known, and Hive and Spark do mean the text.

**Fix.** At first only a note said so. Now a Parquet file's writer decides, and any other file is refused until `--null` does.

**Test.** The script of this name.

**Cost.** Such a load of CSV or JSON needs a flag.
