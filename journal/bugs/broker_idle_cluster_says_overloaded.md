# An idle cluster said that other queries held its memory

**Open** until the script has been right twice with the last part of the fix.

**How it showed.** An aggregate above a group-by of 6 million groups often got 429 with nothing else running.

**Cause.** A reduction was refused as overload whenever the pool was an eighth over its budget, also if its own lanes filled it.

**Fix.** A reduction counts its own bytes, including what lanes that have left have made, which nobody counted. It is overloaded
only if others hold over an eighth of the pool. One that keeps all its groups is too large beyond the budget, and the broker reads
it in shares. Any other may go on up to twice the budget, which the node's plan allows for.

That left 3 of 24 queries with a 429 on a very busy machine. So a refusal as too large is now sent only once all lanes have given
their memory back, since the query's next attempt could take that for another query's.

**Test.** The script, and `a_reduction_that_is_alone_is_never_told_to_try_again`.

**Cost.** While such a reduction is a quarter over the budget, dashboards' larger scans are refused on that node, as they are beside
a scan. Not measured.
