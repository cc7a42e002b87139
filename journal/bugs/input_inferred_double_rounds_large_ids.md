# Files that had a column as int64 and as double got a double, which rounded large ids

**How it showed.** A load of two Parquet files into a new table rounded the id 2^60 + 1, without a note.

**Found by** a lead from the tests of clients.

**Cause.** Inference widened a declared long and a double to a double. It looked for large integers only in text, and only beside the fractions of text.

**Fix.** It also looks for them in Parquet's first rows and statistics. Such a column becomes a `long` if the doubles that were read are whole, and else a `string`.
Small integers beside doubles still give a `double`. So does a large one beyond the first 1,000 rows of a file that has no statistics of int64 for it.

**Test.** `testing/bugs/repro/input_inferred_double_rounds_large_ids.py`.

**Cost.** A fraction beyond a file's first 1,000 rows fails the load of such a `long`. Inference reads each footer once more.
