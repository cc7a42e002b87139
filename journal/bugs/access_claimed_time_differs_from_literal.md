# A claimed time showed other rows than the same literal

**How it showed.** With `sent >= CLAIM('since')` and the claim `2027-01-05T00:00:00.000500Z`, a tenant saw the row of that midnight. Beside
`CAST(due AS TIMESTAMP)`, a midnight with an offset was read as a day.

**Found by** a comparison of claims with literals, over eleven expressions and five texts.

**Cause.** The claim was cut to milliseconds. The cast compiles to the bare column, and a column of dates makes a claim a date.

**Fix.** A claim between two milliseconds equals nothing, and a comparison takes the neighbour that gives the same outcome. A refusal was rejected, since
Python writes six digits. A cast date is no longer a bare column in a grant; a stored grant gets that once it is given again.

**Test.** The script of this name.

**Cost.** A claim beside a cast date no longer skips blocks. Not measured.
