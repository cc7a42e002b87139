# CSV without a header lost its first row

**How it showed.** A load of three rows into a new table succeeded with two. The first had become the columns' names.

**Found by** a test of loads with files as other tools write them.

**Cause.** Any first line was taken for the header.

**Fix.** Inference refuses CSV in which a column of times has such a time for its name.

**Test.** `testing/bugs/repro/input_csv_without_header_loses_first_row.py`.

**Cost.** A real header with such a name must be changed. A file without any times, which needs `--fixed-time`, still cannot be told from one with a header ([why](../suspicions.md)).
