# Summaries were named by their columns' former names

**How it showed.** After a rename, `--drop-summaries` asked about what had become another summary's name.

**Found by** an independent test of the operator's tools.

**Cause.** `summary_name` and `sys.tuning` printed the stored names.

**Fix.** Both go through `Table::as_declared`.

**Test.** The script of this name.

**Cost.** None.
