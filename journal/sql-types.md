# SQL's types

## The problem

A date was planned as a timestamp, an interval as milliseconds, and a JSON scalar as a string. Code then searched the plan for what a value had been, by lists
of function names, and each search missed some form. 27 bugs name dates or days, and 25 name JSON or numbers in quotes. Three wrong answers stayed open, because
each fix of a date broke its agreement with a time. In one place, an expression changed the meaning of another in the same query.

## First, the pins

A stored summary is found by its expressions. So before any change, `crates/sql/tests/sql/lowered.txt` recorded what 256 texts compile to.

After the redesign 253 are identical. Two were refused and now compile. One has changed on purpose: `CAST(d2 - d1 AS BIGINT)` counts days. The first
run of the new planner differed in seven more, all by mistake, and only one of those failed another test:

| Texts | Mistake |
|---|---|
| 5, such as `ABS(s)` | The check of a string's digits was in both of its copies, and not in one. The answers were the same, but the summaries would have been lost |
| `COALESCE(JSON_VALUE(..), '0') + 1` | A JSON boolean was no longer 1 or 0 |
| `CASE WHEN b THEN d ELSE s END` | A midnight with an offset was read as an instant |

## Where a type lives

DataFusion builds each node's schema while it plans the text, so a type must be right from the moment that its expression is planned.

| Option | Verdict |
|---|---|
| Our own binder from the syntax tree to a typed plan | Not built. It would repeat DataFusion's scopes, grouping and windows |
| Metadata on Arrow's fields | Not built. `VALUES` refuses rows whose metadata differ, and each function decides whether to pass it on |
| An Arrow type that stands for ours | **Chosen for dates and intervals.** DataFusion carries it everywhere, and puts a cast where two types meet. We say what that cast computes |
| `LargeUtf8` for a JSON scalar | Not built. It would win over plain text in a `UNION`, where it must lose, and DataFusion's own functions use that type |
| One pass from the leaves up, with facts for each column | **Chosen for JSON scalars, numbers in quotes and sums.** It replaces three searches of the plan, and one more walk for parameters |

So there are two carriers, and not the single pass that was planned.

## The meanings

- **A date is kept as its midnight in UTC,** as in files. Before, it was moved to the zone's midnight at the scan, by way of its text. Now a condition on a date reads the
  stored column in any zone.
- **Days are calendar days for times too.** Nothing else makes a date and a time at one midnight stay equal. This ends the documented day of 24 hours outside UTC.
  `DATE_BIN` by days follows for the same reason, though in PostgreSQL it does not.
- **A date plus days is a type of its own, `Midnight`.** It is shown as a time, as in PostgreSQL. As a time it would start at one o'clock where the clocks skip midnight,
  and all days added after that would too.
- **Hours that are added to a date are exact,** so that `d + (t - d)` is `t`. In PostgreSQL they go by the wall clock.
- **`date - date` is a count of days.** It was an interval, so it still is one beside an interval, and those texts compile as before.
- **`AT TIME ZONE` stays refused.** In PostgreSQL its direction depends on whether its operand has a zone, and our `TIMESTAMP` is both types.
- **A `RANGE` of days orders by the wall clock.** No single key gives both the order of instants and calendar bounds in an hour that repeats. Such a row is an error.
  To refuse every such window would have broken zones without summer time.

## What it cost, and what was found after

The crate's source has about as many lines as before: what the searches freed went into arithmetic on dates and the calendar's functions.

Planning costs the same. These are medians of 150 queries that miss the plan cache, in three alternating rounds, with lightly optimised builds on a busy machine:

| Query | Before, ms | After, ms |
|---|---|---|
| A dashboard's, by the hour | 5.92, 6.11, 6.15 | 5.80, 5.80, 5.84 |
| With dates and `JSON_VALUE` | 10.58, 10.23, 11.43 | 10.76, 9.98, 12.21 |

The comparison with DuckDB found two mistakes in the first version, both in Asuncion, where a day can start at one o'clock. Months and then days were added in two
steps, so a sum gained an hour if it passed through that day. And a date became a time before an interval of days and hours was added.

## Nested `COALESCE`

Each level of `COALESCE(.., JSON_VALUE(..)) + 1.0` made the expression four times as large. An `Expr::Coalesce` for every `COALESCE` would have changed the
expressions of stored summaries, and added a case to a dozen matches on expressions. Instead, an expression with over six doublings uses two plain
functions that have their operand once. `FIRST_KNOWN` computes all its arguments, so a deep nest whose fallbacks can fail still doubles.
