# A needless sort kept a large window on the broker

**How it showed.** A window over a `WITH` query with an `ORDER BY` was `too_large`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A sort was kept below any window, and a sorted scan is read whole.

**Fix.** `drop_unseen_sorts` keeps it only for a window that has no order of its own, and either depends on the order of rows or passes it
on.

**Test.** The script of this name.

**Cost.** Rows that tie in a window's own order may come in another order than before.
