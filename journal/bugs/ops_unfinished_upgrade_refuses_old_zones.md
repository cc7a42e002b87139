# An unfinished upgrade refused old zones

**How it showed.** Deletions, grants and table files that named São Paulo or Vancouver were refused as new.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Stored SQL was compiled for the newest format, and only queries for the cluster's.

**Fix.** It is compiled for the format in use, as [ops_unfinished_upgrade_refuses_json_of_0_4](ops_unfinished_upgrade_refuses_json_of_0_4.md) needed
too. An unchanged summary is not compiled at all.

**Test.** The script of this name.

**Cost.** None.
