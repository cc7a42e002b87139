# A takeover that was confirmed late left a catalog that nobody could read

**How it showed.** Beside a running cluster with etcd, the question was answered over `--garbage-grace` late. The command exited with 0, and then
every node said that no snapshot was intact.

**Found by** a tester of the leads that others had left.

**Cause.** The catalog was read, and its files were checked, before the question. The new owner's only snapshot was that catalog, whose following
commits had been trimmed meanwhile.

**Fix.** All of that is done again after the answer. If the owner has changed, or more would be undone than was shown, the takeover refuses.

**Test.** `testing/bugs/repro/durable_takeover_confirmed_late_breaks_catalog.py`.

**Cost.** A takeover that asks checks its files twice. It names a gap only once the files are there.
