# A drop took a table after its renaming

**How it showed.** A rename and a drop that overlapped both succeeded, and the renamed table was gone.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The broker turned the name into an id, and nothing checked the name where the id was dropped.

**Fix.** `Service::commit` in `api/src/commit.rs` makes every client's change. It checks the name and the rights again, and sends what it
saw as `Premises`, which the coordinator requires in the commit itself.

**Test.** The script of this name, and the test in `catalog/src/premises.rs`.

**Cost.** Format 10, so until an upgrade is finished only the broker checks. A change pins one more version. Not measured.
