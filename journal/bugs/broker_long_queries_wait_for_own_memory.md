# Long queries waited for merge memory that they held themselves

**How it showed.** Five asynchronous group-bys stood still side by side, and one wide one did so alone. Other large queries got 429
meanwhile.

**Found by** the search for bugs at 665e1bf.

**Cause.** A long scan kept its total while it tried a refused round again, without end, even if only that total or those of other
waiting scans were in the way.

**Fix.** A refusal now says how much the scan needs (`Wait` in `broker/src/memory.rs`). One that cannot fit beside its own total is
too large, and so is partitioned. Among scans that wait, the one that holds most keeps its total, and those in its way drop theirs
and start again once it has its memory. Overload on nodes costs no total. Finishing the result and its later stages now wait too:
they used to fail the whole query as `overloaded`.

**Test.** The script, and `long_scans_wait_neither_for_themselves_nor_for_each_other`.

**Cost.** A scan that gives way reads its rounds again. Not measured.
