# Until an upgrade is finished, a drop with `If-Match` ignores an update under way

**How it showed.** Before `baton upgrade finish`, an update and then a drop, both with one revision, both got 200.

**Found by** the author of the fix for [front_drop_ignores_update_under_way](front_drop_ignores_update_under_way.md).

**Cause.** Only format 8 has `Op::DropTableIfUnchanged`. Until then the broker alone compares the revision.

**Fix.** The broker sends that operation before the finish too. The leader checks the revision in its draft, and commits a plain drop, which every release
can apply. A leader of an earlier release cannot read the request, and then gets a plain drop.

**Test.** The script, and `a_drop_checks_its_revision_before_the_upgrade_is_finished_too`.

**Cost.** None. While the broker or the leader still runs an earlier release, the drop is as it was in that release.

**Later.** The script went with [the live mix of 0.2 or 0.3.0](../older-formats.md) that it needed.
