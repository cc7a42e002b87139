# Druid's native queries, and PostgreSQL's protocol

**The problem.** A team's dashboards must keep working, and a second way into the data must not be a second planner, nor a
way around rights.

## Native queries become SQL text

The choices were to build scans directly, to build DataFusion's plans, or to write SQL. Scans would have been quickest, but
regular expressions, extraction functions and `having` would then need a fallback of their own. Text costs a parse, but
the plan cache removes that ([plan-cache.md](plan-cache.md)), and every quoted value passes through two small functions.
Only text was built. All statements of one query run on one snapshot.

Requests are read with unknown fields refused, because a field that is skipped (`virtualColumns`, say) is a silently
different answer. Nulls and empty lists are dropped first, since clients write out what they leave unset.

## Compared with a real Druid

We wrote the functions from Druid's documentation, and then asked Druid 33 and Baton the same 96 questions over 40 rows
with nulls, empty strings and a change of clocks. 90 answers agreed at the first attempt.

| The six | |
|---|---|
| `TIME_FORMAT` writes UTC as `+00:00`, not `Z` | followed |
| A `topN` with no rows is one bucket with an empty list, not no bucket | followed; clients read `[0]` |
| An inverted `topN` still puts a null dimension first | followed |
| The theta sketch leaves out the empty string | not followed |
| With a window function, `ORDER BY` puts `Ü` before `a` | not followed; Druid does not elsewhere |
| `search` ignores the granularity | not followed |

Druid's answers are stored, so the tests need no Druid. To record them again, from an empty Druid with the DataSketches extension:
`python3 crates/cli/tests/clients/druid/compare.py record BROKER_URL OVERLORD_URL`.

## PostgreSQL: pgwire's messages, and a conversation of our own

pgwire has a whole server, but it accepts messages of a gigabyte, and we also wanted bounds on prepared statements and
open results, and a query that stops when its client leaves. With its codec alone, that is one loop, and it adds five
small crates. datafusion-postgres would have brought `pg_catalog`, but is built around a DataFusion session, where our
queries must go through the service that pins a version and applies rights.

So at first there was no `pg_catalog`. The listing queries of `psql` and the JDBC driver were recognised by their result's columns and
answered from `INFORMATION_SCHEMA`. That broke with the driver's next releases, and [pg-catalog.md](pg-catalog.md) says what replaced it.

Passwords are sent as they are, inside TLS. SCRAM would need a second secret stored for each token.

## Fuzzing

Ten minutes each of valid queries with parts swapped for others, without guidance by coverage, found no panic, hang or
internal error: 520,000 in SQL (`SEEDS=300000..820000 cargo test --release -p baton-sql mangled`), and 407,000 native ones,
most of which were refused with a reason (`crates/cli/tests/clients/druid/mangle.py URL 600`, on a cluster with that folder's table).

## Weeks, rounding and written times

Asking Druid 33 about edge cases showed answers that differed without a word.

- **Weeks.** We had guessed that any whole number of weeks starts on Monday. In Druid only `P1W` does; `P7D` and `P2W` count from 1970.
- **`ROUND`.** DataFusion multiplies by a power of ten, so 1.005 became 1.0, and 400 places gave NaN. We now round the shortest decimal
  digits of the double, as Druid does. `TRUNCATE` does the same, although Druid's multiplies and so makes 0.28 of 0.29.
- **`TIME_PARSE`.** Translating Joda's patterns to chrono's could not express short fractions, either length of a month's name, or Joda's
  defaults, so we read and write the fields ourselves. On 4,000 generated pairs of a pattern and a time, a third of the texts with a character dropped or
  changed, Joda-Time 2.12.7 wrote the same text every time, and never read another time than we did. It read 80 damaged texts for which we give null
  (a year without four digits, a wrong weekday), and we read 27 that it did not (a zone in lower case). We did not follow its two-digit years, which move with the clock.
- **A long and a decimal literal** were compared as doubles, so `id = 9007199254740993.0` matched two ids. Reading every literal as a decimal
  would have added a sixth type. Instead, the few literals whose double can mislead carry their digits to where types are known (`sql/src/decimals.rs`), and stay in the plan cache's key.
