# statement_timeout did not cover the wait for a coordinator

**How it showed.** With a limit of 1 s, an `INSERT` took 30 s and a large result 10 s.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Their first commits were outside the limit.

**Fix.** That of `writes_insert_ignores_timeout_and_cancel`, and `Runner::within_limits` covers a stream's lease.

**Test.** The script of this name.

**Cost.** Not measured.
