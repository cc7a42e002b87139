# A few forms no longer gave PostgreSQL's answers

**How it showed.** Over PostgreSQL's protocol, `DATE_PART('epoch', t)::text` ended in `.0`, and `SUM(x) / 7` of a series or an array kept its fraction.
An epoch could not multiply an interval, and asyncpg failed on `DATE_PART($1, t)`.

**Found by** [the check of the rules of 0.5](../check-of-the-rules.md).

**Cause.** [Seconds had become doubles](../postgres-numbers.md), and only their quotients, casts to integers and comparisons had been given rules. The elements of arrays had no kind.

**Fix.** Seconds that become text lose their trailing zeros. Their product with an interval of hours or less is that of their milliseconds with a thousandth of the interval.
An array has the kind of its elements. A field that is a parameter is described as a double, and a long that it turns out to give is sent as one.

**Still different.** PostgreSQL writes the text of `EXTRACT(EPOCH ...)`, but not of `DATE_PART`, with six places. Seconds times an interval of days or months are refused.

**Test.** The script of this name.

**Cost.** A text that extracts a field now pays for the notes on its subqueries' columns. That was not measured.
