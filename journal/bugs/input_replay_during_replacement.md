# Events that were replayed during a replacement were lost

**How it showed.** A replay was confirmed while a replacement was under way, and its rows vanished when that finished.

**Found by** the search for bugs at 665e1bf.

**Cause.** A replacement hides all loaded rows when it finishes, and a replay is a load.

**Fix.** A replay holds back the events with rows in the interval of an open replacement, and its commit is refused if one has begun
meanwhile. Afterwards the replacement covers just the events that were rejected before it began.

**Test.** `testing/bugs/repro/input_replay_during_replacement.py`, and `catalog/tests/pairs.rs`, which holds all 81 pairs of operations
against docs/concepts/operations.md.

**Cost.** Such events need a second replay.
