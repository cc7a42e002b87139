# A restore could not repeat two replacements that had overlapped

**How it showed.** The hold back at the outer replacement's offsets was refused. Repeated further on, it removed events that it had spared.

**Found by** an independent test of [the fix for changes beside a replacement](ops_restore_reorders_changes_beside_a_replacement.md).

**Cause.** The guide kept the place with a load that replaces all time, which the inner replacement's commit ended.

**Fix.** That load replaces the same time as the replacement that it stands for.

**Test.** The script of this name.

**Cost.** None.
