# Digits below a millisecond in an INSERT

**The problem.** A table ranks a timestamp version by all its digits, but SQL's timestamps have only milliseconds. So an `INSERT` that cast a text to a time could
store an older change over a newer one. 0.4.1 led a hidden twin column with the nanoseconds through each plan, and added it to every order. That took 596 lines
and a case for each kind of operator. 20 bugs came from it, and four stayed open: `LATEST_BY`, a window above `DISTINCT` or `UNION`, an interval of
microseconds, and needless refusals. Each fix taught the twin one more operator, and changed some grouping or refused some statement that had worked.

**The rule.** An `INSERT` that fills a timestamp of the key or the version fails if it reads a finer time or has a finer interval. It may read one as a whole
column of its outermost list, compare one with a constant, or cut it at once.

| Option | Verdict |
|---|---|
| Teach the twin the remaining operators | No. An aggregate's order and a grouping key cannot take a second column without changing their meaning |
| Give SQL's timestamps microseconds | Not built. Every scan, summary and function has milliseconds, and a version can have nanoseconds |
| Fail only where a time's lineage reaches the version | No. A time that only orders a window picks the stored row too, and so does one in a join's condition. Following those was the source of the bugs |
| Fail on every finer time | No. Python's `datetime.now()` has microseconds, so the most ordinary `INSERT ... VALUES` of a driver would fail, though it loses nothing |
| **Check each time where it is read, and give the outermost list's version as text** | Chosen. It looks at one expression at a time, and knows nothing of joins, windows or aggregates |

The check runs after the casts have become calls. By then only five functions make a time of a text or a fraction, whichever syntax the query used. Intervals are
rounded while they are planned, so they are checked there.

A version that the outermost list reads becomes the text of its instant with nine digits. The code that stores rows already ranked a column of text by its digits, so
the result has no extra column.

**What it costs.** Some statements that 0.4.1 stored rightly now fail if their times have finer digits, such as one that casts in a subquery. That is so even if the time
goes to another column, since nothing follows it. The message names the two ways out: leave the text as it is, or cast it to `TIMESTAMP(3)`. Times in whole milliseconds
always pass. Texts sort as their times only if they have one format and one offset.

**Tests.** `testing/bugs/repro/keys_computed_time_drops_microseconds.py` has a table of statements for each outcome: kept, refused, dropped on request, and picked.
It replaces ten scripts. Each statement must have exactly its outcome, and a refused one must store nothing.
