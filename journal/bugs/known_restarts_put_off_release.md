# Restarts of both ingesters put off a release

**How it showed.** With both restarted every half of `--release-after`, the built-in log deleted nothing.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only the ingesters' memory had the age of a handoff.

**Fix.** The leader also keeps telling the log how far it has handed off (`ReleaseLogLater`). The log counts the seconds since it first heard
of each offset, and saves them in its snapshot. It releases only while it is still told so, and a lower offset takes the higher ones
back, so after a restore it keeps what must be read again. No wall clock takes part.

**Test.** The script, and `log/tests/logs/builtin.rs`, which restarts the log too.

**Cost.** Format 8 has a new request, and a new field in the log's snapshot. One more request for each partition every 15 s. An idle log
writes an empty group and a snapshot every 10 s until its last release. Each restart of the log loses up to 10 s of the count.
