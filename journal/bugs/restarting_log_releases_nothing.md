# A log that restarted within every 10 s released nothing

**How it showed.** By reading, and then by its test.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** It first saved the ages of its delayed releases, and first deleted files, 10 s after a start.

**Fix.** It first does so after 2.5 s, and then at 5 s and every 10 s.

**Test.** `a_log_that_restarts_every_five_seconds_still_releases` in `log/tests/logs/builtin.rs`.

**Cost.** Up to two more snapshots after each start. A file that is only partly released still needs a run of over 15 s to be emptied.
