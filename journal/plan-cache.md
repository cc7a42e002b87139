# The plan cache

**The problem.** The target is 15,000 dashboard queries a second on 16 cores: about 1,000 µs of CPU a query for the
whole cluster. Planning one such query with DataFusion takes 550 to 900 µs, and running even a trivial physical plan
over ten rows takes 340 µs more. And no text repeats, since the window's end moves each second and there are thousands
of tenants.

## Options

| | |
|---|---|
| Key on the whole text | Never hits. Not built |
| Plan with the literals in place, find them again in the scan, and patch them | Not built. The simplifier folds `a = 'x' AND a = 'x'`, drops `from > to`, and merges equal literals, and nothing tells us that it did. Every such rule, and every new one, would be a way to be wrong |
| A planner of our own for simple queries | Not built. Two planners that must agree on types and nulls |
| **Plan the text with typed placeholders where the literals were** | Chosen. The planner cannot depend on a value that it never saw |

So the key is itself SQL (`crates/sql/src/parse/shape.rs`), and it is the key that gets planned. What is left to trust is that
a small lexer finds literals where the parser does; it gives up on prefixed strings, nested comments and the like.
Literals and placeholders then go through the same code to become a filter and intervals (`template.rs`). `NOW()` and a
client's parameters are placeholders too, and `TIME_PARSE('...')` or `NOW() - INTERVAL '1' HOUR` is evaluated when the
plan is bound, by the function that would otherwise have folded it.

A hidden value can make a plan worse: with `UPPER(country) = $1` it would have to be filled in above the scan, and in a
`CASE` it would stop a pushdown. So a plan is kept only if all its placeholders ended up in scans' filters. Otherwise we
try again lifting only times, and then plan afresh. Errors always come from planning the client's own text.

A plan that is one scan and a projection runs without DataFusion's operators, on the caller's thread.

## Measured

`cargo run --release -p baton-sql --example cost`: one thread, scans that cost nothing, another window and tenant in
every query. Median µs, as the range of three runs, on a machine that was busy with other work.

| | Cached | Uncached |
|---|---|---|
| Top-N | 2.0 to 2.1 | 650 to 740 |
| Time series | 1.9 to 2.0 | 640 to 990 |
| Five totals, three with `FILTER` | 2.5 to 2.6 | 740 to 1,290 |
| A ratio, over `NOW() - INTERVAL` | 2.9 to 3.0 | 760 to 870 |
| Superset's `TIME_FLOOR` and `TIME_PARSE` | 1.7 to 2.8 | 530 to 610 |
| `HAVING`, then `ORDER BY` (needs operators) | 360 to 490 | 1,510 to 1,950 |
| `GROUP BY UPPER(x)` (needs operators) | 335 to 345 | 1,410 to 1,650 |

A cold start plans once for each shape, not for each tenant. Binding returns the very same `Arc<Scan>` when only times
differ; with a lifted tenant it builds an equal one, which is in the 2 µs, so a second cache by tenant was not built.

**Left on the table:** the last two rows. Physical planning is most of that, and DataFusion's physical plans hold state
and cannot be reused. `HAVING` and a sort on a computed column could join the direct path.

## Planning afresh

An analyst's new shape, and any query with the cache off, is still planned. Of that, the optimiser was 43%, resolving types 28%, and parsing and
resolving names 20%. The optimiser runs 16 rules until nothing changes, to push filters and limits down a plan that we then flatten anyway.

So a plain query (one `SELECT` from one table, without `HAVING` or `DISTINCT`) is simplified once and offered to the same pushdown. If that gives
one scan and a projection, it is the plan; otherwise all the rules run as before. Subqueries in `FROM` are left out because the rules drop their
unused columns, which might fail. There is still one parser, one analyser and one translation.

We hoped for 40%. The broker's CPU for a tenant's year from summaries went from 1.47 to 1.27 ms, and its latency from 2.0 to 1.6 ms (the least
of five, on a busy machine, with faster scans too). Planning is now half of that CPU, with no hot spot: DataFusion names and types each
expression several times. Most of the rest is system calls and waking threads; reading the catalog's head is 2%.
Planning on the caller's thread would save two wake-ups, but its stack is too small for the deepest query allowed. Not built.

The generated queries at once found what the skipped rules had hidden: a key that is grouped by twice has one column, and the pushdown gave it
two. It now declines such a plan until the rules have run. 8,000 further seeds found nothing.

## How we know it is right

`tests/sql/generated.rs` asks each random form three times with other literals, cached and not, so that the later two run
on the first one's plan. `tests/sql/cache.rs` has the cases that patching would get wrong, and puts quotes, comments and
prefixes on every side of a literal. Neither has found a wrong cached plan.
