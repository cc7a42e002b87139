# While all clocks were ahead, complete answers left out saved events

**How it showed.** All clocks leapt a year ahead, and a table then got its first retention, of 30 days. Of 100 events that came afterwards
with the true time, a complete answer whose offsets covered them counted none.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A first retention restarted the fast hand from the wall clock. An older retention made up any lag at twice the measured time,
which is the same wrong on a smaller scale.

**Fix.** A restart goes no further than the leader has run the fast hand. That hand hurries only about what may have been an outage: not
about a leap that the leader has seen against its monotonic clock, and not about a lag of over a day. Refusing the retention was turned
down, since it would be refused after every long outage too. A leap of less than a day with a change of leader during it was
[fixed later](known_short_leap_with_new_leader_hides_rows.md).

**Test.** `testing/bugs/repro/known_clocks_ahead_hide_saved_events.py`, and
`a_leap_that_was_seen_or_is_too_long_for_an_outage_is_not_made_up_for_in_hiding`.

**Cost.** After a suspension or an outage of over a day, expired rows show until [new rows confirm the time](long_outage_leaves_expiry_behind.md)
or until `set-clock`, which the status asks for. The same holds for
a first retention in a cluster that was idle for over a day and then changed its leader. No change of format.
