# Unfinished upgrade refuses old zones

**How it showed.** Until an upgrade is finished, deletions, grants and table files that name São Paulo or Vancouver are refused, as are updates beside
a summary of LATEST.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: `Engine::filter`, `row_filter` and `value` (crates/sql/src/engine) compile for the newest format, as summaries do. Only queries
set the cluster's format by `FormatGuard`. `Format::check` then refuses the commit.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
