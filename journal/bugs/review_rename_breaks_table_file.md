# After a rename, a table's own file was refused

**How it showed.** A summary named `t.n`, and `t` was renamed. Its file could then not be applied.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each update compiled the summary's text again, against the new name.

**Fix.** An unchanged summary is no longer compiled again: see
[ops_update_before_finish_drops_kept_summary](ops_update_before_finish_drops_kept_summary.md).

**Test.** The script of this name.

**Cost.** None. The text keeps the former name, which its owner must mend when changing that summary.
