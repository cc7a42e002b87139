# Buckets of a local time followed the session's zone

**How it showed.** `DATE_BIN` with `TIMESTAMP '2001-01-01'` for its origin was an hour off during the session's summer time.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only comparisons read such a literal by the local clock. Elsewhere it was an instant, and made one of the local time.

**Fix.** `read_timestamps_by_clock` in `sql/src/typing/local_times.rs` serves all functions, `GENERATE_SERIES` and subtraction. A literal
that is moved by an interval counts too.

**Test.** The script of this name, and `cases/written.txt`.

**Cost.** Planning only. Not measured.
