# Explore's "All" left out time

**How it showed.** With the oldest days rolled up, sampled or unavailable, "All" showed a smaller total, marked Complete.

**Found by** the search for bugs at 665e1bf.

**Cause.** The table's ends came from a partial answer, whose `missing` was dropped.

**Fix.** The missing intervals widen the window, so later queries count them or are marked. One without a drawable end marks the
page as partial itself.

**Test.** The script.

**Cost.** None.
