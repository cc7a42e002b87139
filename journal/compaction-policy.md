# Which files are merged, and when

## The problem

Forty partitions that seal every few minutes make millions of files a year, and late events land in any month. Merging
must keep the count of files near rows ÷ 8 million, rewrite no row more than five times, and never make a trickle of
late events wait for, or undo, work on the large files.

## The policy (`crates/coordinator/src/upkeep`)

Each part has a *home*: the hour that it starts in while that hour is filling, then its day, then its month. Seals
with rows from many months share one more home, "scattered", and are split into months only once there are a million
rows. The children of a summary are a home of their own, so compaction never costs a summary.

Within a home the smallest files are merged when there are ten that together are five times the largest, or when they
fill half a file. Summaries are built over 200,000 rows or more, and merged in fours. Above 256 MiB they are not merged
but get a parent with coarser levels only, which keeps every file and every job bounded at any density.

A summary job ([density.md](density.md) says when and how) keeps a level only if it has five times fewer rows than a query would
read without it. So nobody declares levels: a thin table ends up with days and months, a dense one with minutes.

Files are cut by time, which keeps a window's ragged edges in few files. Where eight full files lie within a day, they are cut anew
along the sort key, up to sixteen at once and a range of keys at a time, so that a tenant's raw rows are on few servers. The price is that
a ragged edge that is *not* filtered by the key reads every shard. Only the simulation has exercised this so far; its gain is not measured.

## What was wrong at first

`crates/coordinator/tests/upkeep.rs` runs the policy over two days of seals (3,600 of them, a fifth scattered).

| Policy | Files left for 18 million rows |
|---|---|
| Ten at a time, everywhere | 444 |
| Also: one home for all children of a summary, merged in threes; summaries in closed homes merged in twos | 275 |
| Also: threes in closed hours, days and months, for rows that have been rewritten less than two or three times | 111 |

The test's first bounds, about 80 files and 60 pieces, were guesses that this policy does not meet. They are now about 200 and 100.

The first guess was that size tiers alone would do, since each leaves at most nine files. But the leftovers multiply:
nine a tier, in each of 24 hours and 30 days, under each summary. Merging in threes everywhere is no answer either: five
rewrites would then be spent after 243 seals. Eagerness has to be limited to where nothing more is expected, and to the
first few rewrites.

## Files follow the density

At 600,000 events/s, files of at most 8 million rows made 5.8 million segments in 18 months ([levelling-off.md](levelling-off.md)), unless the operator knew to raise two settings.
The limits are now raised for each home by itself, so that a file holds about a minute of that home's rows (`Policy::grown_for`). Going by the table's rate instead would
give a trickle of late events the same large files. Going by its size alone would give a thin table files of months, which make every window's edges dear. A table must
also have 250 files' worth of rows first, since a small one is better off spread over many servers.

`cargo test --release -p baton-coordinator --test upkeep eighteen -- --nocapture` runs the policy over eight hours of that stream, with jobs that only make up their files, and
scales the last four hours to 18 months. It assumes 3.8 million cells of summaries in a minute.

| | Raw | Summaries | Samples | All |
|---|---|---|---|---|
| Growing from 1,000 files on, which was not over when the count began; before there were samples | 1,990,000 | 480,000 | | 2,470,000 |
| From 250 files on; 12 million cells in an hour | 1,280,000 | 260,000 | 170,000 | 1,700,000 |
| The same; shards filled to nine tenths, not three quarters; 5 million cells in an hour | 1,100,000 | 170,000 | 170,000 | 1,440,000 |
| Shards wait for eight whole files; small summaries are merged before they get a parent (15f0f7a) | 1,030,000 | 90,000 | 90,000 | 1,210,000 |
| **The same, with partitions that seal in turn, as they now do** | 1,040,000 | 80,000 | 70,000 | **1,190,000** |

The third row changed the code and an assumption at once: 12 million was a guess, and 5 million follows from the cells that we had modelled for the dashboards' summaries.
In it, eight files of 20 million rows were cut into six shards of 27 million, and the small summaries at the end of each hour stayed apart for good.

**The aim was a million, and this is a fifth more.** A section has at most 33.5 million rows, so 850,000 raw files are the floor, or 940,000 with shards that are nine tenths full.
Sealing in turn costs a rewrite: once files have grown, a row is rewritten three times and not twice. The count has the default samples only. Each further order or method that
tuning chooses adds about as many files of samples again, and a sample of 1 in 8 adds one for each raw file for as long as that is on servers.
