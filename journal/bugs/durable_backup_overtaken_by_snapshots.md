# A backup was overtaken by two snapshots

**How it showed.** A backup that followed the guide, and ended well within `--garbage-grace`, could not be restored.

**Found by** the search for bugs at 665e1bf.

**Cause.** Commits were trimmed by the count of snapshots alone, so the copied snapshots ended before the copied commits began.

**Fix.** Trimming is a duty of its own (`retention::trim`), and goes only up to a snapshot whose version stopped being the head a
grace period ago, by measured time.

**Test.** `testing/bugs/repro/durable_backup_overtaken_by_snapshots.py`.

**Cost.** A grace period's commits and snapshots stay: at 20 commits a second and the defaults, about 12,000 more commits and 6
more snapshots. A tombstone stays in them up to one grace period longer. One listing of the snapshots each minute.
