# Until an upgrade is finished, a drop with `If-Match` ignores an update under way (open)

**How it showed.** Before `baton upgrade finish`, an update and then a drop, both with one revision, both got 200.

**Found by** the author of the fix for [front_drop_ignores_update_under_way](front_drop_ignores_update_under_way.md).

**Cause.** Only format 8 has `Op::DropTableIfUnchanged`. Until then the broker alone compares the revision.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/upgrade_unfinished_drop_ignores_update.py`, which is expected to fail.
