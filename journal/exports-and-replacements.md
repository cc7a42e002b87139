# A replacement may not hide what came after its export

**The problem.** The only way to correct an hour in one commit is `baton export`, and then `baton load --replace`. A replacement spares the events that are saved after it begins.
Those between the export and that moment were in neither, and vanished without a count. A trial as a new user found it with one late event.

**The rule.** A replacement is refused if its interval has got rows since its user exported that time. `--overwrite` says that the files come from elsewhere.

## Options

| Option | Why, or why not |
|---|---|
| A flag that names the export's version | The default would still lose the events |
| The version in the exported file | CSV and JSON have no place for it, and pandas drops it from Parquet. The point of such an export is that another tool rewrites it |
| The file's time of change | An edit moves it, and it comes from another clock |
| Look up the table's log of changes at the replacement | The log has 16,384 changes, which 40 partitions fill in seven minutes. A correction by hand takes longer |
| Remember only each user's last export of a table | Whoever exports two hours and then loads both would be protected only for the second |
| Remember everybody's exports together | An analyst's download would stop a nightly job that replaces yesterday from its own files |
| **The table remembers which time each user exported, and notes where rows are added to it** | Chosen. It works for any format and any tool in between, and over HTTP too |
| Keep the later events, by setting the fence at the export's offsets | It would be kinder, but a compaction merges rows from both sides of a fence unless that is known beforehand. Every export would then hold up compaction for days. And if the files are not from the export, they may have those events too, which would count twice. Not built |

The check runs before the replacement begins, and again after it, so that no row can come between it and the fence. At first it ran only afterwards, and the command never saw its refusal,
since a request with an idempotency key gets the reply of its commit. It costs an export one more commit for each table that its user could replace, and a checkpoint one comparison of
intervals for each remembered export. Neither was timed.

## When the watch ends

At first any later export by the same user took over the time that it had read. An independent check then lost a late event by an export of `COUNT(*)` in between, and another by an export that ended at `NOW()`, inside a chunk.
Now whole chunks are watched, and a later export ends the watch only over the very time that it read, in two cases.

| Option | Why, or why not |
|---|---|
| Never end it | Whoever was refused could go on only with `--overwrite`, which would hide the next late event too |
| End it by a scan without a filter or an aggregate | A `LIMIT`, a join or a choice of columns above the scan would pass |
| **End it by the same text and parameters** | Chosen. It serves an export that makes its correction in SQL. The catalog keeps a hash of them with the export |
| **End it by a scan of all rows and columns, if the result has as many rows** | Chosen too. Otherwise one download of a whole table would refuse every correction for a week. A sorted export is not counted, and so does not pass |

## What is left

- An hour that gets events all the time cannot be corrected by files until they stop. [`REPLACE`](#replace) corrects it by a query.
- Files from another user's export, from a plain query or from over a week ago are not protected. Nor are those of `COPY TO`: a small result has no lease that knows its time, and each would need a commit.
- If a broker dies between the two checks, a row that was saved in those milliseconds is hidden. The catalog would have to make the check itself.
- A deletion between the export and the load is undone by it, as by any load.

## Other replacements, and plain queries

At first another replacement's rows did not count as added, so that one correction could be run twice. But the table cannot tell that from a second correction, whose rows were then lost. Now they count, and the second run needs `--overwrite`.

For files from a plain query no rule was found that is both whole and bearable, and `connect_correction_hides_unwatched_rows.py` still shows the loss.

| Option | Why not |
|---|---|
| Refuse every replacement that hides rows which its user has not exported | It is the only whole rule. But every existing `--replace` would fail until it had `--overwrite`, and would then be as unprotected as now |
| Watch each query that reads all rows and columns of some time | Queries would commit, and could not while the catalog is down. A look at a small table would refuse its next replacement, and files that are pieced together from filtered queries would pass |
| Refuse a replacement with fewer rows than it hides, or with files older than those rows | Both are guesses: a correction may remove rows, and an edit moves the file's time |
| Refuse where a stream has written into the time, unless its user has exported it | It leaves the loss where the later row came by a load, as in the script |

Since `REPLACE` gives a safe way, one rule is now bearable: refuse unless the user has exported the time, or all its rows came by one load or one replacement. A nightly job and a
reloaded dimension would pass. It needs a mark in the table's changes that tells a replacement from a load, and `--overwrite` in about 75 files of tests. It has not been built.

## `REPLACE`

A statement knows the version that it reads, so it needs no watch. Its fence is that version's offsets (`catalog/src/replace.rs`).

| How the query and the fence get one version | Why, or why not |
|---|---|
| Begin the load, and read exactly the version of that commit | The same commit may save more events after it, and a broker need not ever hold that version |
| Begin the load, and read a later version up to the fence | Every way of reading a table would need a limit on its offsets |
| **Lease a version, and begin the load with that version's fence** | Chosen. The catalog refuses if a later event has left the tail meanwhile, since it may have lost its offset. The statement then takes a new version, up to five times |

A load, a deletion or another replacement in its time would be hidden or undone, so it makes the statement fail. Sparing a load's rows would have meant freezing its files against compaction
until the statement ends, and a deletion would have had to be applied to the new rows, whose columns may mean something else by then. In a table with a key, a load's rows outrank the
changes that were streamed during it, so there every change makes it fail.

The columns go by name, since Druid's do and its form was promised. An `INSERT`'s go by position, so the example of the guide would have put a price into the campaign's column.

`DELETE` and `OVERWRITE WHERE` plan their condition as that of a query, and take the scan's time and filter (`sql/src/plan/inspect.rs`). The route's compiler for conditions knows no zone,
parameter or dialect, so in a session in Tokyo a `DELETE` would have removed other hours than the `SELECT` before it had shown.
