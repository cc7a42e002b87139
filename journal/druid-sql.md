# The rest of Druid's SQL

**The problem.** An earlier build answered 207 of the 612 core cases of Druid's own test suite (34%), and we aimed at 95%. Most of the
others were refused: for want of arrays and JSON, without which 75% is the most, and of `LIKE` on numbers, `TRIM(BOTH FROM x)`, `IPV4_*`,
`STRING_FORMAT` and the like. A refusal costs a user some minutes. An answer that silently differs from Druid's costs more.

## What could be measured

**The 34% has not been measured again, so whether we reach 95% is not known.** The suite's files were not at hand when this work was done.
Every cause of a refusal in the first count has a test of its own now, but for the type `TIME`, names in another case and `CREATE VIEW`
(10 cases in all). That is not the same as passing those cases.

Instead we went through Druid's SQL reference page by page, and checked our list against `INFORMATION_SCHEMA.ROUTINES` of a running
Druid 33. Each function and clause got a few questions on nine rows with nulls, empty strings, negative numbers and ends of months. Questions that Druid
itself refuses were dropped. The questions are ours and seek out edges, so their share is no substitute for the suite's.

| Of 688 questions | Druid's answer | Refused | Another answer |
|---|---|---|---|
| Release 0.2, which has the functions that the first count had missed | 559 | 53 | 76 |
| Now | 597 | 39 | 52 |

A further 136 are on arrays, multi-value strings and JSON, which release 0.2 lacks. 121 get Druid's answer, 3 are refused and 12 differ.

`cargo test --release --test clients answers_are` repeats this against Druid's recorded answers. It fails if a question that is not marked differs,
or if one that is marked agrees. [clients.md](clients.md) says how to record them again.

## What was followed

| Found | Now |
|---|---|
| `(a, b) <> (1, 2)` and `NOT IN` held for the row `(1, NULL)`. That is wrong in any SQL: DataFusion compares structs | Tuples are compared member by member |
| `HAVING k > 3` read the table's `k` where Druid reads the alias, or was refused | The alias comes first |
| The parts of a `UNION ALL` came in any order. Druid cannot sort them, so its users rely on theirs | They come in order |
| `SUBSTRING` beyond the end gave the empty string, which is another group than null | Null |
| `\w` took `é`, `a*+` was two repetitions, and `(?U)` made repetitions lazy | Java's classes are translated, and the other two refused |
| `sqlOuterLimit` and `sqlCurrentTimestamp` were ignored | The first is obeyed, and the second refused |
| `0.06 + 0.01 < 0.07`, as in TPC-H's sixth query | Two decimal literals are added exactly |

The order of a `UNION ALL` was found only because one question passed in half of its runs.

## Changing a function that is stored

Summaries, deletions and grants store scans, which name their functions. A function that gave another result under its old name would change
which rows a stored deletion hides, and nodes of two releases would disagree. There were two ways out.

- **A new name for the whole function.** Then no stored summary matches a new query, which for rolled-up days means `rows_gone`.
- **A second function around the old one.** `SUBSTRING(x, 2)` becomes `empty_to_null(substr(x, 2))`, and a summary by the old `substr` still serves it,
  since any function of a key does. A pattern becomes `java_pattern(p)`, which planning folds, so a scan differs only if its pattern's meaning does.

We took the second. `NULLIF(substr(...), '')` would have needed no new function, but a scan writes that as a `CASE` that names its argument twice,
which doubles with each level of nesting.

## What was not followed

Of the 52 other answers, about half are where Druid 33 looks wrong: `BIT_AND` is always 0, `INTERVAL '1' WEEK` is an hour, a right join repeats
its unmatched rows for each segment, and a null count is taken for 0. The others are matters of form, such as `1.5E7` and `1` for true, or edges that are not worth a
second function for ever, such as how `HUMAN_READABLE_*` rounds halves. [docs/reference/compatibility.md](../docs/reference/compatibility.md) lists those that a user may meet.

Two differences will be met more often than the others, and were kept because the same SQL serves PostgreSQL's clients. `CAST('x' AS BIGINT)` is an error and not null; its message
names `TRY_CAST`. A backslash in `LIKE` escapes, which is silent.

The offset `+05:30` could be read as `Asia/Kolkata`, but would then be wrong before 1946, and other offsets have no such zone. It is refused with that advice.
