# Native filters on dates matched nothing

**How it showed.** A selector, `in`, `bound` or `like` with `2024-03-01` matched no row of a `date` column, and a `groupBy` named
the days by milliseconds.

**Found by** the search for bugs at 665e1bf.

**Cause.** The column was a long, and a value that was no number was dropped.

**Fix.** Beside times a value is read as a date, a time or milliseconds, or is refused. As strings, dates and times other than
`__time` are written in ISO 8601.

**Test.** The script, and `crates/cli/tests/commands/native.rs`.

**Cost.** Such dimensions have other names than before, unless `outputType` is `LONG`. Values such as `20240301` are refused.
