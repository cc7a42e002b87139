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

- An hour that gets events all the time cannot be corrected until they stop. A `REPLACE` statement whose fence is the offsets that its own query read would do that.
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
