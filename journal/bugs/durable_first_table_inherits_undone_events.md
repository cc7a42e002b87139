# The first table inherited undone events

**How it showed.** After a restore to a catalog without tables, the next table had the events of the former first one.

**Found by** the search for bugs at 665e1bf.

**Cause.** The first table's id was always 1, and the built-in log goes by ids.

**Fix.** From format 8 on, the first id is a random step like all others. It is a multiple of `TABLE_TURNS`, so that the table's
first seals come when they did before, and no test depends on chance.

**Test.** The script. The simulation now runs with a random id.

**Cost.** None. A catalog that is restored to format 7 gives the id 1 until its upgrade is finished again, since older replicas
must reach the same state.
