# DuckDB's text NULL became null

**How it showed.** DuckDB 2 means the text by `country=NULL`. No release had this.

**Found by** an independent check of the fixes to loads and parameters.

**Cause.** A fix took every version of DuckDB to mean null.

**Fix.** That guess is gone, and `--null` must say it.

**Test.** The script of this name.

**Cost.** Such a load needs a flag.
