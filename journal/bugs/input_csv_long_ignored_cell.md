# CSV with a long cell that the table ignores could no longer be loaded

**How it showed.** A cell of 2 MiB failed the load, though no column read it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The strict splitter gave the whole record the limit of an event.

**Fix.** A record may have 16 MiB. What the table reads of it still has the limit of an event.

**Test.** `a_long_cell_that_the_table_ignores_is_no_obstacle` in `import/tests/infer.rs`.

**Cost.** 0.3.0 had no limit on ignored cells.
