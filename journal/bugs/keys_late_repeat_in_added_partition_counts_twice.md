# A late repeat in an added partition counted twice

**How it showed.** 100 late events were doubled after a topic had grown. After a pause, 100 true ones were dropped. This came with a fix.

**Found by** an independent test of keys and `dedupe`.

**Cause.** A late record's id was kept with the time of the recent records, but the record was judged by its own, since a new or paused partition's
time lags.

**Fix.** Other partitions' ids count up to `within` after the recent records. And if the reader's clock has borne out 16 stamps in a row, a late record
is judged by those while the partition's time is a whole window behind them. At first one such stamp was enough. The simulation then showed, in 8 of 650
seeds, that a wrong stamp in a backlog agrees with the clock by chance, and let repeats pass.

**Test.** The script of this name.

**Cost.** After fewer than 16 timely stamps, a late record is still judged by the time before the pause.
