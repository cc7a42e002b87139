# A minus before an interval negated only its first part

**How it showed.** `t + -INTERVAL '36' HOUR` went back 12 hours, and `t + -$1` with a driver's interval went forward. A multiple lost the
sign of `INTERVAL -90`, and took `'90'` and `'2000' MICROSECOND` for months. So did `DATE_BIN('90', t)`, a string beside an interval, and
a window's frame. A frame of `'0 days -60 hours'` counted -1 rows, and `INTERVAL '0.0005' SECOND` was a whole millisecond.

**Found by** a tester of the clients, and a search for other places that read an interval.

**Cause.** An interval's text was read in several places. DataFusion negates it by writing a minus before it, and Arrow takes a number
without a unit for months.

**Fix.** `literal` in `crates/sql/src/rewrite/intervals.rs` reads each literal once, and it is negated, multiplied or written out as a
value. A number without a unit is seconds everywhere in a query's text and parameters. A frame is refused by its offset's value.

**Test.** `testing/bugs/repro/sql_minus_negates_first_part_of_interval.py` and `crates/sql/tests/sql/cases/durations.txt`.

**Cost.** A multiple of a fraction of a millisecond is refused, and so is `INTERVAL ('1 day' + '2 days')`. A query whose `DATE_BIN` has a
parameter for its length is planned each time.
[Earlier summaries](upgrade_summary_of_misread_interval_unreadable.md) and [computed lengths](sql_bucket_of_a_number_is_months.md) needed fixes of their own.
