# A drop with `If-Match` ignored an update that was under way

**How it showed.** An update and then a drop, both with one revision, both got 200.

**Found by** the check of the core against the promises.

**Cause.** Only the broker compared the revision.

**Fix.** `Op::DropTableIfUnchanged` carries it to the commit.

**Test.** The script.

**Cost.** A new operation in format 8. Until an upgrade is finished only the broker checks, since the command and the console always
send `If-Match`, and must still be able to drop.
