# New events never corrected the clock of a table with a key

**How it showed.** After two faults of the clocks, it lost all rows, and its twin without a key none.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `Changes` told caches what is void, and also the clock which events had arrived. With a key, every entry was overwritten for the
caches.

**Fix.** `Keyed::arrivals` keeps the times of the last 64 checkpoints, from format 10 on.

**Test.** The script of this name.

**Cost.** About 2 kB in the catalog for each such table.
