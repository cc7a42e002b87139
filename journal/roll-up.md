# Raw rows that go before their summaries

**The problem.** Eighteen months of raw rows do not fit the disks that we aim at, and old time is mostly asked about through
summaries. But the code relied on a summary never being needed. It removed one without children, dissolved one that a compaction
split or a rollback tainted, and descended to the children for whatever a summary could not answer. Deleting raw files from under their
summaries would have made each of those lose rows silently.

**The choice.** Leaves are originals, and parents stay disposable. Rolling up is a compaction whose output has summaries in place of
rows (`catalog/src/leaves.rs`), in days that a commit has closed with a list of what they keep (`catalog/src/closing.rs`).
[docs/guides/roll-up.md](../docs/guides/roll-up.md) says what users see. The options below were weighed by reasoning; only the chosen ones were built.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Do leaves get parents? | No: a leaf is always a root, and small ones are merged | A parent would have to record which time each of its summaries covers, and every descent would have to report gaps. Without parents, one function plans leaves and one field of the plan, `gone`, carries the gap to the one place that reads plans. The price is that there is no level of months. |
| Which summaries are kept? | The declared ones | Tuning's too. Each further summary is one more that a deletion must suit, so the owner could not know which deletions will be possible, and tuning could keep a person's id for good. The price is that a self-tuned table must declare its summaries first. |
| Which levels? | Hours and days | Days alone are smaller, but answer no other time zone. Lists cannot be shortened later yet, so the hours stay until the retention. |
| A day that has partly expired | Cannot exist: with `keep.raw`, expiry goes by whole days | Not closing such a day would make the closed days a set with holes that moves when a retention is lengthened. |
| A summary that cannot be built | The job fails, and the raw rows stay | Leaving it out would take a day's answers away because of one late row. Sums are still stored in 64 bits, so an overflow blocks its rows' roll-up. |
| Cached answers from before a roll-up | Dropped, although they are right | Otherwise the same query would be answered by one broker and refused by another, for up to a day. |

A roll-up dissolves the summaries above its raw inputs, and those parts of them that cover open days are built again. Where one
summary covers a whole month, that is a rebuild of the month's remaining rows each day. Dense tables have deep forests and lose only their
coarse parents. This has not been measured.

A summary with a filter may have no rows in a leaf, and files cannot hold an empty section. Since a job builds the whole list or fails,
a missing section means "no rows" for such a summary. The catalog refuses a leaf that lacks one without a filter.

**Erasing a person** (`catalog/src/forget.rs`) blanks columns in the cells, since their rows cannot be taken out of every summary.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Raw rows in closed days | Deleted | Blanked too, so that the outcome would not depend on how far the roll-up has got. That would need blanking in tails, compactions, copies and parents, and would erase less. The price is that a roll-up whose raw rows were matched meanwhile must start again. |
| Between the commit and the rewrite | The scan reads the key as `CASE WHEN condition THEN NULL`, and the job that rewrites the leaf is the same scan | Refusing queries of that column meanwhile. A steady stream of erasures would refuse them for good. |
| A summary that cannot forget | Refused, unless the request allows dropping it | Dropping it unasked would let one routine request destroy the answers of 18 months. |
| Two masks, of which one reads what the other blanks | The later one is refused until the rewrite, unless they commute | Substituting one condition into the other nests them as deep as there are deletions. |

A sketch of distinct values also counts its non-null values, and that count cannot be corrected. It would have made `COUNT(user_id)` differ by plan, so
such a summary stops answering it. The simulation does not forget, since its model would have to know which rows are in leaves. The audit does, with `--roll-ups`.

**How it is checked.** Seeds from 1,000,000 on run the simulation with `keep.raw`. The model knows nothing of leaves: every answer must
equal the one from all rows, and `rows_gone` is accepted only for time that was due, and for a query that the lasting summary could answer only in the hours that its window cuts.
`cargo run --release -p baton-sim -- --first 1000200 --seeds 2000` passed, with 104,714 roll-ups, 668 reopenings of closed days, 40,090 refused queries, and
117,524 leaves in answers, besides 29,690 under a mask. `scripts/plant-bugs raw-rows-go-before-their-summary leaf-dissolved` plants a job that builds only
some of its list and a tidying that takes a leaf for a childless summary. The first nine seeds catch both.
`scripts/plant-bugs --audit` plants them in real processes. The audit caught the second at once, and **missed the first**: the summary that was left answered all that it asked.
Now each summary of its table answers something that the other cannot, and it catches both.

**What it saves, and where it does not.** One trial on real processes loaded a year of the adx workload, 20 million rows, with a summary of sums by advertiser
and event type, and one with two sketches by country and device. `keep.raw` was then set to 30 days, with `--expiry-undo 1s`. Rolling up 18.3 million rows
took 6 s of wall time on a busy machine, and the 144 answers that were asked for meanwhile all equalled those from raw rows.

| Sizes from `sys.segments` | Raw | Disposable summaries | Leaves | All |
|---|---|---|---|---|
| Before | 365 MB | 189 MB | | 554 MB |
| After | 30 MB | 16 MB | 304 MB | 350 MB |

That is a poor saving. This table has about 2,300 rows an hour, so its hourly cells probably have only a few rows each, and they are kept whether or not they pay.
A table of millions of rows an hour should not have that problem, but was not measured. Thin tables can keep days alone, with a grain of `1d`. Nothing drops the hours of old leaves.

## Any window, at a grain

**The problem.** Grafana and Superset write windows whose edges are not whole hours. Once such an edge lay in a rolled-up day the panel was refused, so with `"raw": "90d"` "the last six months"
never worked, and nor did any day in India. With `keep.grain`, a cell counts if its start is in the window. That is additive over any division of time, so caches, rounds and partial answers needed no change.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Is it the default? | No | An answer would silently differ from the one that the raw rows gave the day before. |
| Where are finer cells kept? | In sections of new levels, of 5 to 30 minutes | Times floored into a section of minutes need no new level. But the leaf would then claim a precision that it lacks, once the option was taken out. |
| Who knows a day's grain? | Each leaf, by its finest section. Leaves merge only with their like | The day's list. It would have to be rewritten when the option changes, and hourly leaves of earlier releases would need a migration. |
| May a scan read `__time` of a cell? | Only if its piece says so | Always. Servers would lose the check that stops a planner's bug from giving rounded times as exact. |
| What does the reply name? | The part of the window before the end of the rolled-up days, and the table's coarsest grain | The leaves that were read. That would tell a user with a row filter when hidden rows are, and a cached answer reads none. |

A roll-up now moves rows to earlier times, so it drops cached answers for whole days. Setting or removing the option drops them too. A query that no summary answers is refused for the same time as before,
so that a window between two starts of buckets does not seem empty. `promise_sketches.py grains` holds sliding windows against a model, for three grains, with and without a row filter.
Estimates from the kept sample count rows at their own times, and so can differ from the summary's answer by the buckets at a window's edges.
