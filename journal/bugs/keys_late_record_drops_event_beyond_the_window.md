# A late record was dropped beyond the window

**How it showed.** With stamps a little out of order, events were dropped although their ids had been stored more than `within` before. This came with
the fix of the window's time.

**Found by** the audit that uses all features together, whose model goes by the highest stamp so far.

**Cause.** A late record's id was kept with the time of the recent records, but the record was judged by its own stamp, so the window grew by its lateness.

**Fix.** Both go by the highest stamp so far, as in 0.4.0, if that is plausible (`LogClock::logged_at`). It must not be in the future, nor over `within` ahead
of the record. And it must have been reached by steps of up to 2.5 s, or by two stamps in a row that no later ones speak against.

**Test.** The script of this name, and that audit. The simulation checks that wrong stamps of 5 s and more still affect no other record.

**Cost.** In a backlog, a stamp that is wrong by under 2.5 s shortens the next records' window by as much. A batch that is less than `within` ahead does so
too, until a stamp goes on from the earlier ones.
