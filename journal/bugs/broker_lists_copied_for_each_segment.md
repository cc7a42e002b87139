# Lists were copied for each segment of a query

**How it showed.** After a deletion of 10,000 people, or with 25,000 times in a query, brokers and servers passed their memory.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each piece owned its tombstones' filters and all the query's intervals, in the plan, in the request and on the server. Scans that
are rewritten for forgotten or JSON columns were copied for each input too.

**Fix.** Filters are shared, and a request has each once (`wire/src/shared_filters.rs`). Only short lists are joined, and pieces share their
union. A segment's piece takes only the intervals that touch it. Inputs share equal rewritten scans.

**Test.** `testing/bugs/repro/broker_lists_copied_for_each_segment.py`, and
`all_pieces_share_the_lists_of_deletions_and_take_only_their_own_times`.

**Cost.** Until the upgrade to format 8 is finished, requests still repeat the filter. Each list of over 128 values is a predicate of its
own. Not measured.
