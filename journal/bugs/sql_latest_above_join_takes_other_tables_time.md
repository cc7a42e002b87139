# Above a join, LATEST goes by the only time there is

**How it showed.** A `WITH` query of orders left out their `__time`, and was joined to users. `LATEST(cost)` then went by the users' time.

**Found by** an independent test of queries.

**Why it is no bug.** `LATEST(x)` is `LATEST_BY(x, __time)`, as in Druid, and that query has only one `__time`. The ordinary
`SELECT LATEST(name) FROM events JOIN (SELECT id, name FROM campaigns) ...` has the very same form, and there the other table's time is what
is meant. A refusal was built, and was taken out again because it refused those queries too.
`generated::joins_agree_with_and_without_their_rewrites` draws them. The reference now says which time is taken above a join.
