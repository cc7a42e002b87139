# A user's new limits missed the queries that were running

**How it showed.** A user with two running queries could start a third after a limit of two was set, and queries sent just after the
command were never counted.

**Found by** the search for bugs at 665e1bf.

**Cause.** A query had an account only if the broker knew of a limit before it read the head. The same kept a new limit on CPU from
stopping a running query.

**Fix.** Every query of a user who is no admin has an account, and is admitted by the limits in the version that it pins. CPU time
from before there was any limit is not owed.

**Test.** The script, `a_new_limit_counts_the_queries_that_are_running_but_not_the_cpu_that_they_have_used` and
`a_new_limit_on_cpu_stops_a_query_that_is_running`.

**Cost.** Users without limits now pay for being counted: two readings of the thread's clock for each poll. A query over its limit
is refused only after the read of the head. Not measured.
