# An unfinished upgrade refused texts that 0.4.0 took

**How it showed.** Table files and deletions were refused for functions that nobody had written.

**Found by** an independent test of the fixes.

**Cause.** It came with the fixes of JSON and `TO_DATE`. Stored SQL was always compiled for the newest format.

**Fix.** It is compiled for the cluster's format, which a table's decoding tells. See `sql/src/pushdown/upgrade.rs`.

**Test.** The script of this name.

**Cost.** Those three bugs remain until the upgrade is finished.
