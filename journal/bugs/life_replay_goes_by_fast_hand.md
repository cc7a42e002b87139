# A replay under a wrong clock discarded events as too old

**How it showed.** By reading. While the clocks were ahead, a replay counted rows as `too_old` and dropped their events for good.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** It went by `visible_from`, which follows the fast hand of the table's clock.

**Fix.** It goes by `accepted_from`, as ingesters do, and holds back the events between the two.

**Test.** `a_replay_holds_back_what_only_the_fast_hand_of_the_clock_has_expired`.

**Cost.** None.
