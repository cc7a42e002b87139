# Where files are cut tells of hidden values (open)

**How it showed.** A user with three rows got a sum of 1e16 if the hidden addresses began with `a`, and 1.0000000000000002e16 if with `m`.
Which of two errors a query met differed too.

**Cause.** Rows of one file are computed together, and files are cut along the sort key at values that follow from all rows.

**Why it stays.** Three ways were weighed against the code, and none was built.

- Round values for the cuts, such as short prefixes, do not stop a writer who puts many rows of its own near a cut.
- Leaving dense days unsharded on a table with a row filter slows everybody's look-ups, and closes one cut of three. A time bucket with
  more rows than a file is also cut along the key (`Split::cut`), as is a sorted input that outgrows a job's memory. A writer can cause both.
- A reply that does not depend on which rows share a file needs all of the user's rows in one place and one order, for every query.

What is left to try is to make all three cuts by time or by a hash. A row filter that names one value of the first sort column is safe.

**Test.** The script, which is expected to fail.

**Cost.** None.
