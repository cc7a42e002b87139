# An idle cluster said that other queries held its memory

**How it showed.** An aggregate above a group-by of 6 million groups often got 429 with nothing else running.

**Found by** the search for bugs at 665e1bf.

**Cause.** A reduction was refused as overload whenever the pool was an eighth over its budget, also if its own lanes filled it.

**Fix.** A reduction counts its own bytes, including what lanes that have left have made, which nobody counted. It is overloaded
only if others hold over an eighth of the pool. One that keeps all its groups is too large beyond the budget, and the broker reads
it in shares. Any other may go on up to twice the budget, which the node's plan allows for.

That left a second cause. An attempt that has failed or been cancelled keeps its memory until each of its lanes has run again, which
takes a while on a busy machine, and the query's next attempt took that for another query's. Such memory now counts as abandoned
(`scan/src/pool/memory.rs`), for scans, reductions and replies that are being encoded alike. A scan or reduction that began beside
such memory and is refused waits for it to be given back, for up to 10 s, and runs once more. One that fits never waits.

**Test.** The script, `a_reduction_that_is_alone_is_never_told_to_try_again` and `a_scan_waits_for_the_memory_of_work_that_was_abandoned`.

**Cost.** While such a reduction is a quarter over the budget, dashboards' larger scans are refused on that node, as they are beside
a scan. In overload, a refused scan may be tried twice, and so be refused later. Not measured.
