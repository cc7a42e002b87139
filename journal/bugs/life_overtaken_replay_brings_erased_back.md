# A replay that a deletion overtook brought an erased person back

**How it showed.** An event was rejected, and `user` or `__time` got another `from`. A deletion that covered the event by its former reading was
committed during a replay, which then stored it. Just before the replay, the same deletion had it held back.

**Found by** a tester of the core, who paused the servers during a replay.

**Cause.** A deletion that overtakes a replay was held only against the staged rows, which the present definition had made.

**Fix.** The staged rows count as evidence only if every former definition reads the tested columns alike (`Table::has_read_otherwise`). Otherwise the
batch is refused, and its next attempt judges the events by all definitions.

**Test.** The script.

**Cost.** While a column has been read in several ways, each deletion that tests it refuses the batch that is under way. If that column is `__time`, so
does one of any interval. A `long` that was only widened to `double` counts as read alike, so a run of deletions does not hold up its replay.
