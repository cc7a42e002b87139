# A short leap of all clocks with a change of leader hid the oldest rows early

**How it showed.** All clocks leapt two hours ahead during a restart, and a row was hidden at little more than half its retention.

**Found by** a review of [the fix against leaps of the clocks](known_clocks_ahead_hide_saved_events.md).

**Cause.** A new leader believed its first reading of the wall clock, so it took the leap for an outage, and caught up.

**Fix.** Hiding hurries only through time that has been measured, or that new rows confirm. The bug was first thought to have no fix, since
nobody measured while no coordinator led. But a machine's monotonic clock does. Every coordinator notes each table's committed clock against
that one, and keeps the readings in its folder (`coordinator/src/measured_time.rs`). A new leader goes on from there.

If its machine has booted since, an outage and a leap do look alike, and a boot is when clocks are most often wrong. The leader then keeps the
rows, since hiding them early is a wrong answer, and hiding them late after an outage is documented and shown in the status. The paced clock's
1% remains. [A leap that the producers' clocks make too](known_leap_with_producers_hides_rows.md) was fixed later.

**Test.** `testing/bugs/repro/known_short_leap_with_new_leader_hides_rows.py`, and `a_new_leader_does_not_take_a_leap_of_all_clocks_for_an_outage`.
`expiry_makes_up_for_an_outage_and_can_be_undone_meanwhile` used such a leap as its outage, and now stops the coordinators for that long.

**Cost.** If the leader's machine has booted during an outage, or its folder is new, expired rows show for as much longer as the outage took.
That lag shrinks by 1% of the time. Above five minutes the status names it, and rows of the present or `set-clock` end it. Outside Linux this
holds for every restart of all coordinators. A coordinator has one more small file, which it seldom writes. No change of format.
