# The built-in log kept the events of a table that a restore had undone

**How it showed.** They were still on its disk long after `--release-after`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only a table's ingesters or its drop released its events, and the restored catalog knows nothing of the table.

**Fix.** The coordinator lists the log's partitions, and then reads the catalog's head. It asks for [a delayed release](known_restarts_put_off_release.md)
of those whose table the head lacks, up to the listed ends. A later backup that is restored within `--release-after` finds them all.

**Test.** The script, and `log/tests/logs/builtin.rs`.

**Cost.** A new request, `ListLog`, every 15 s. A later backup that is restored after that time stops at events that are gone, and says so.
