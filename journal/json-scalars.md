# One order for JSON_VALUE

**The problem.** Without `RETURNING`, `JSON_VALUE` is a string that may spell a number. In 0.4.1, arithmetic, `GREATEST`, and a comparison with a number or with another such value read it as a number.
But `ORDER BY`, `MIN`, `MAX` and a comparison with a string went by its text. So `SUM` of 9 and 10 was 19, and their `MAX` was 9, without an error.

**The rule.** Wherever it is ordered, its numbers go by their values. `RETURNING VARCHAR` gives a plain string.

| Option | Verdict |
|---|---|
| Refuse to order it without `RETURNING` | No. `GROUP BY JSON_VALUE(ext, '$.os') ORDER BY 1` is right today, and is its commonest use |
| Order it as text, and fail on meeting a number | No. The same query on a status code would fail, though its right order is known |
| **Order by the key that `GREATEST` already used: numbers by value, and then other strings** | Chosen. An order of strings does not change |

Beside a plain string the key alone would be wrong. `JSON_VALUE(j, '$.day') >= '2024'` has a number on its right, and every date would come after it. So there two values are compared as numbers only if both are.
Two forms cannot take a key, and are refused: an aggregate with `DISTINCT` and `ORDER BY` if it meets a number, and `> ALL` or `> ANY` of plain strings. Druid's route keeps Druid's order of text.

**That made two orders,** as a later check found. `ORDER BY` gave `9, 1a, 2b`, but nothing was `> '9'`, so paging skipped rows that 0.4.1 had given. No one order can mend it, since `'10' < '1a' < '9'` as text and 9 is less than 10.

| Option | Verdict |
|---|---|
| Compare by the key everywhere, or order all strings by their leading digits | No. The first silently changes `>= '2024'`, and the second the order of hexadecimal ids |
| Fail wherever the two orders differ on a pair | No. It refuses `>= '2024'` in every query. And a condition that can fail may not be a grant or a deletion, so those would lose every such comparison |
| **Fail on such a pair only if the query also has an `ORDER BY` of a `JSON_VALUE`** | Chosen. Paging always has both, and no stored condition has |

A pair also differs if it is one number in two spellings of which the key takes one for a string, as `1.1` and `1.10`. The rule does not ask whether the sorted value is the compared one, so it refuses more than it must.
`MIN` and `MAX` do not count as sorting, because a summary with one would then compile its condition otherwise than a query without. So paging by `MIN` can still skip values.

**A grant's claim** is bound to a comparison that was compiled beforehand, and there the value was a plain string, so level 5 saw level 10. A new grant must name the type, since a claim of `5` and one of `"5"` should show the same rows.

**The cost** has not been timed. Each ordered value gets a key, and groups that are ordered by such a key are sorted in a second stage of their scan, where they were sorted in the first.
In a cached plan, a comparison with a string is a call, which no index serves.

**What is stored keeps its meaning.** A view from before 0.5 labels what it orders, and those values get no key. A summary of `MAX(JSON_VALUE(...))` has the greatest text, from which the greatest number
cannot be had. So the finish builds the new summary from the raw rows, and days that were rolled up before are read by `RETURNING VARCHAR`, which compiles to what was stored.
To fall back to the old summary silently would give one day two answers.

## The aim that was missed: one rule for its arithmetic

In arithmetic with a long, `JSON_VALUE` in place is a double, but a `COALESCE` of it or a subquery's name for it is a long until it is divided. Each gives the right number or fails, but the manual needs five lines
for that, and `typing/json_numbers.rs` and its users have about 400. The plan was to make it a double everywhere, and to delete them. That was not done, because a view is stored as its text.

| A stored view has, with `sec` for a named `JSON_VALUE` | 0.4.1 gives | A double would give |
|---|---|---|
| `MILLIS_TO_TIMESTAMP(sec * 1000)` | The time | A refusal |
| `TO_TIMESTAMP(sec / 60 * 60)` | The minute | The second, silently |
| `CONCAT(FLOOR(age / 10) * 10, 's')` | `30s` | `30.0s`, silently |
| `id + 0` or `DIV(ns, 1000000)` from 2^53 on | The exact long | A failure |

So either such views change, or the code stays for them, and a second rule would only add lines. Reading old views by the plain rule for strings keeps all four rows, but makes `(a + 2) / 2` silently whole.
What is left to try is a migration at the finish of an upgrade, which writes the casts that the present code chooses into each view's text. The release after that one could delete the code.
Summaries would need nothing, since [they are restated](one-meaning.md).

**Tests.** `testing/bugs/cases/sql_json_numbers_are_sorted_as_text.yaml` has each form of ordering under six names for the value, and `sql_pages_by_json_value_skip_rows.yaml` has the paging. `upgrade_stored_sql_keeps_its_meaning.py` has what 0.4.1 stored.
