# Subtracting erased rows ran a query's expressions in the broker without a limit

**How it showed.** By reading. Nothing could stop that scan, and a small one ran on a thread that serves other requests.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** `run_here` had no budget.

**Fix.** `run_here` spends each step's worst time from the thread's `work_budget`. The subtraction has 8 ms and 2 µs a row. Beyond that, the query
reads raw rows on the servers, as it does whenever it cannot be corrected.

**Test.** `a_costly_scan_of_erased_rows_is_left_to_the_servers`.

**Cost.** Such a query is slower until the summaries have been renewed. Not measured.
