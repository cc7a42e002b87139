# A cold file of a partly expired day kept a copy on a server

**How it showed.** The simulation was made to remove `keep.raw`, set a retention of 45 days and set `keep.raw` again. Seed 1000009 then
never settled, since a cold file had a holder.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A cold file that is due for its roll-up stays on the server that has checked it. A partly expired day is due, but stays raw.

**Fix.** A file of such a day leaves the server like any cold file.

**Test.** `a_cold_load_into_a_partly_expired_day_stays_on_no_server`.

**Cost.** None.
