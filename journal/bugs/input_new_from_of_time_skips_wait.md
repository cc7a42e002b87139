# A new `from` of `__time` had the unread events rejected

**How it showed.** 100 events were acknowledged, and an update then moved `__time` from `ts` to `at`. All were rejected.

**Found by** a reading of the documents, which say that `time_field` does the same as such a `from`.

**Cause.** An update waited for the log's events only if `time_field` changed.

**Fix.** It waits whenever the time is read from another place. It does not for a new `format`, which mostly corrects how those very events are read.

**Test.** The script.

**Cost.** Such an update gets a 409 while the table lags by over 15 s.
