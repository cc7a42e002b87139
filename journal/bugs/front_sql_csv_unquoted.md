# `baton sql --format csv` did not quote arrays and JSON

**How it showed.** By reading: `[1,2]` became two cells, and a JSON string lost its quotes.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only strings were passed through the CSV writer.

**Fix.** Every value is, and a `json` column is written as JSON, as in an export.

**Test.** `arrays_and_json_are_one_cell_of_csv_each` in `cli/src/sql.rs`.

**Cost.** None.
