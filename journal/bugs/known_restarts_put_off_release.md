# Restarts of both ingesters put off a release

**How it showed.** With both restarted every half of `--release-after`, the built-in log deleted nothing.

**Cause.** Only the ingesters' memory has the age of a handoff.

**Fix.** None: the bug is open. The time of the handoff's commit would let a wrong wall clock delete events early. It needs the
elapsed time to be committed now and then, which has not been tried.

**Test.** The script, which is expected to fail.

**Cost.** None.
