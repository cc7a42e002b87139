# The wall clock deleted rejected events, or kept them too long

**How it showed.** A leap of the leader's clock deleted all kept rejected events. Events that were stamped while it was ahead outlived their
8 days, and so did old events that a replay put into one file with new ones.

**Found by** the search for bugs at 665e1bf.

**Cause.** Their age was the difference of two readings of the wall clock.

**Fix.** Each file has an age, to which the table's ticks add measured time. A merge or a replay takes only files of one day. Until format 8
they go by the slow hand. [Every use of the wall clock](../wall-clock.md) has been looked at, and results of long queries and the query log
are off it too.

**Test.** `testing/bugs/repro/known_clock_drops_rejected_events.py`, and
`rejected_events_are_kept_for_seven_measured_days_whatever_the_wall_clock_says`.

**Cost.** Format 8. An idle cluster with rejected events commits once a minute. Events that are kept at the upgrade get 7 days from its
finish.
