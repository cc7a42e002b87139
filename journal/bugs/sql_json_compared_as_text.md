# JSON values were compared as their text

**How it showed.** `PARSE_JSON('10') < PARSE_JSON('9')` held, and `GREATEST` of them was 9.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** JSON is stored as text, and nothing refused to order it.

**Fix.** `<`, `BETWEEN`, `ANY`, `ALL`, `GREATEST` and `LEAST` refuse JSON. `ORDER BY`, `MIN` and `MAX` still go by the text, which the
reference now says: clients use them for a stable order and for any one value.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt` and `type_pairs.rs`, which lists the pairs of types that each operator takes.

**Cost.** A new refusal.
