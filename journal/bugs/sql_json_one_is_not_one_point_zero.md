# The JSON values 1 and 1.0 are not equal (open)

**How it showed.** `JSON_QUERY(j, '$.a') = '1'` missed `{"a": 1.0}`, which PostgreSQL's `jsonb` finds.

**Found by** a tester of the grammar.

**Cause.** JSON is stored as canonical text, which keeps a double apart from an integer, and is compared and grouped as that text.

**Why it stays.** No fix was built. Changing only `=` would make it disagree with `GROUP BY`, `DISTINCT` and set operations. Changing those needs a
key beside each value, which the summaries of rolled-up days lack. Storing 1.0 as 1 would leave earlier rows as they are, and change what
stored deletions and row filters match. `JSON_VALUE` compares numbers by their value.

**Test.** The script, which is expected to fail.

**Cost.** None.
