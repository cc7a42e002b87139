# The built-in log keeps the events of a table that a restore has undone

**How it showed.** They were still on its disk long after `--release-after`.

**Cause.** Only a table's ingesters or its drop release its events, and the restored catalog knows nothing of the table.

**Fix.** None: the bug is open. The log must not delete them by itself, since a later backup may yet be restored, and they may
be the only copy. It needs a command by which an operator gives them up, and that has not been written.

**Test.** The script, which is expected to fail.

**Cost.** None.
