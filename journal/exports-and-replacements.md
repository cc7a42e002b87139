# A replacement may not hide what came after its export

**The problem.** The only way to correct an hour in one commit is `baton export`, and then `baton load --replace`. A replacement spares the events that are saved after it begins.
Those between the export and that moment were in neither, and vanished without a count. A trial as a new user found it with one late event.

**The rule.** A replacement is refused if its interval has got rows since its user last exported that time. `--overwrite` says that the files come from elsewhere.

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

## What is left

- An hour that gets events all the time cannot be corrected until they stop. A `REPLACE` statement whose fence is the offsets that its own query read would do that.
- Files from another user's export, from a plain query or from over a week ago are not protected.
- If a broker dies between the two checks, a row that was saved in those milliseconds is hidden. The catalog would have to make the check itself.
- A deletion or another replacement between the export and the load is undone by it, as by any load.
