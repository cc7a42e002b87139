# A script ignored Ctrl-C while it printed

**How it showed.** It went on to run its `DROP TABLE`. The fix of `ops_sql_of_unknown_outcome_exits_1` had brought this in.

**Found by** an independent test of the fixes for clients.

**Cause.** Each statement listened anew, and a signal was dropped with a listener that printing had kept from running.

**Fix.** One task listens for the whole script, and no statement begins after a signal.

**Test.** The script of this name.

**Cost.** Not measured.
