# A lost file of the log spared a quiet partition

**How it showed.** A partition that had saved nothing lost acknowledged events with a file of the log, and did not stop. A wiped
disk did the same.

**Found by** the search for bugs at 665e1bf.

**Cause.** It had no identity to present, so it accepted any log.

**Fix.** The log's identity is committed for each partition when its table is created or grows, or else before its first append
(`api/src/http/events.rs`).

**Test.** The script.

**Cost.** Format 8. One more commit for each new table. If the log was down at that time, the first append needs a coordinator.
