# Failed queries stayed in the broker's cache unweighed

**How it showed.** Failing queries with long lists exhausted the broker's memory.

**Found by** the search for bugs at 665e1bf.

**Cause.** An entry was weighed as 1 KiB until its query succeeded, and the queue of prefetches was bounded in entries, not bytes.

**Fix.** An entry is weighed with its scan when it is made, and the queue has 64 MiB.

**Test.** `testing/bugs/repro/broker_failed_queries_stay_in_cache.py`.

**Cost.** One more estimate of a scan's size for each new entry.
