# Arrays and JSON

**The problem.** Ad requests and spans carry lists, and attributes that nobody has declared. A table had five scalar types, so those were dropped or kept as strings that no function
could look into. The aim was Druid's functions, with filters and groups on a frequent JSON path within twice a declared column's time.

## How they are stored

1. **New kinds of column in files and scans:** offsets and a child column for arrays, and a tree of columns for JSON. Not built. Every kernel, partial, summary, sample and memory bound would
   have needed a further case.
2. **Strings of canonical text** (chosen). Equal values have equal bytes, so dictionaries, grouping, summaries, erasure and cold reads work unchanged, and a function runs once for each distinct value.
   Only SQL's type checking knows of arrays (`sql/src/typing/nested`). DataFusion's own array functions are not used: they take Arrow's lists, which no scan has, and their results have no bound.

Text alone is too slow for JSON: a filter that parses 20 million different documents takes 1,139 ms, against 3.1 ms on a declared column. So each file also stores its frequent paths as hidden
*path columns*. Each holds exactly what `JSON_VALUE` gives, and a node rewrites a scan for each file to use those that the file has. So files need not agree on paths or types, the catalog knows nothing of them,
and a missing one costs only time. The price is that those values are stored twice.

## The numbers

```sh
scripts/check-queries target/release/baton --families nested --time 20000000
```

That is 20 million rows on an idle machine of 32 cores, without caches or tuning. Each row has a document of 12 attributes, nearly all documents differ, and five of the attributes are declared columns too.
Times are medians of 15 queries, in milliseconds. They come from one run: two more, and two of the three with the design before, were cut off by a limit of 200 s on the whole script and gave no figures.

| Query | Declared | `RETURNING` | Ratio | Ratio of CPU time | Without `RETURNING`: ratio | Of CPU time |
|---|---|---|---|---|---|---|
| A string equals | 3.1 | 3.7 | 1.18 | 1.50 | 1.00 | 1.37 |
| Ranges of a long and a double | 4.1 | 4.6 | 1.12 | 1.30 | 0.97 | 1.62 |
| One id of a million | 4.0 | 4.2 | 1.06 | 1.39 | 1.02 | 1.75 |
| `LIKE` | 7.4 | 6.2 | 0.84 | 1.14 | 0.84 | 1.27 |
| 40 groups, with an average | 8.3 | 8.4 | 1.01 | 1.05 | 1.08 | 0.97 |
| Top 10 of 2,000 groups | 7.7 | 6.8 | 0.89 | 1.13 | 0.96 | 1.07 |
| Top 10 of a million groups | 186 | 200 | 1.08 | 1.02 | 1.25 | 0.86 |
| Approximate distinct ids by hour | 17.5 | 17.4 | 1.00 | 1.08 | 1.19 | 1.45 |
| `MAX` and `MIN` | 2.3 | 2.7 | 1.19 | 1.22 | | |
| The 10 rows with the highest ids | 3.3 | 5.2 | 1.60 | **2.67** | | |

The last is neither a filter nor a group, and why it takes more CPU time was not looked into. A path that no row has takes 1.9 ms.

**Arrays are fast only while they repeat.** With three tags a row:

| | 1,000 distinct arrays | Nearly all distinct |
|---|---|---|
| `ARRAY_CONTAINS` | 4.5 | 174 |
| Top 10 elements under `UNNEST` | 9.7 | 6,052 |
| The same with a second key and an average | 17.5 | 12,720 |

The nodes group by the whole array and the broker unnests the groups, so the right column does not improve with more nodes. Unnesting inside the scan would mend that, and is not built.

## A path of longs: one column, or strings as well

`JSON_VALUE` gives a string unless it is asked for another type, and Druid's users seldom ask. At first a path of longs had only columns of numbers, and the scan cast them to strings (0d8a2ca).

| Without `RETURNING`, as a ratio to a declared long | Cast in the scan | Strings stored too (chosen) |
|---|---|---|
| Top 10 of a million groups | 1.60 | 1.25 |
| Approximate distinct ids by hour | **4.67** | 1.19 |
| Bytes a row, of the whole table | 95.4 | 99.8 |

## What went wrong

- `JSON_VALUE(ext, '$.millis') > 900` took 109 ms on 5 million rows, where a like filter with `RETURNING DOUBLE` took 5 (on a busy machine). SQL compares a string with a long by rounding it, and no path column held that.
  The rewriting now turns such a comparison into one of doubles, where that is exact.
- Generated queries against DuckDB found that `COALESCE` of arrays was refused. A file of expected results had recorded the refusal as right.
- `LAG(ext, 1, 'any text')` put its default into a reply as if it were JSON, since DataFusion does not convert that argument.
- psycopg sends a list of strings as text without a type, so `ARRAY_OVERLAP(tags, %s)` looked for the one tag `{a,b}` and silently found nothing.
- Of 102 questions put to Druid 33, 70 have the same answer. The differences that a user would meet are [listed](../docs/reference/arrays-and-json.md#where-druid-differs).
