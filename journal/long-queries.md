# Long queries and exports

**The problem.** A query could last 300 s, because files are deleted ten minutes after the last version that has them, and its result had to fit
in a broker. An exact answer over cold years, or a table's rows for another system, fits neither. [docs/guides/long-queries.md](../docs/guides/long-queries.md) has the result.

None of the alternatives below was built, so the choices rest on reasoning, and the sizes of rounds are guesses.

One run, on a machine that was busy with compilers: `baton export "SELECT * FROM clickstream" out.parquet` of the shop workload's 20 million rows of 28 columns took 44 s
and wrote 558 MB, with one of two servers killed after 5 s. The client peaked at 140 MiB and used 23 s of CPU, and the broker stayed below the 472 MiB that loading the
table had taken. Loaded into a second table, the file gave the same count, distinct count and three sums.

**Beside dashboards.** On [a billion rows](erasure.md#a-billion-rows) that were cold but for 8 days, with S3 behind 50 ms, an asynchronous query summed four columns of the whole year.
It took 5.3 s when all was local. Each figure is one run, and every result was the same.

| | The long query | Dashboards' p99, at 300 queries a second |
|---|---|---|
| No long query | | 17 to 19 ms |
| Rounds of 30 million rows, alone | 99 s | |
| The same, beside dashboards | 78 s | 20 ms |
| Rounds of 30 million rows for each server | 57 s | 22 to 23 ms |
| The same, with one of four servers killed after 9 s and started again 40 s later | 63 s | 24 to 29 ms; none failed |

A round of a fixed size had about four files, so it kept at most four servers busy however many there were. Rounds now grow with the servers. The last two rows had no stream of events,
and the others 20,000 a second. 57 s is still only about 170 MB/s from three stores, whose own limit was not measured, so the aim of half the network's speed is not shown.

**What holds the version.** A longer grace period would keep every checkpoint of every table for a day. Stopping collection while a lease
exists would do the same, and overlapping leases would keep erased rows for ever. So a file waits only for the leases whose version lies between
its stamp and the version that let go of it, which takes two comparisons and no list of files. A new leader knows only that a file was unused when it
first looked, so it may wait for one more lease. The lease is not what makes the answer right: a file that is gone is missing data, as for any query.
That is why a timer may end it.

**Where the state lives.** In the catalog, with the lease, and not in files beside the result. Then one commit decides between done, cancelled and
lapsed, any broker can answer from the head that it reads anyway, and `Idempotency-Key` works as for any change. The price is a commit every 2 s for
each running query, which is why their number is bounded.

**A broker's death** at first failed its queries. Now the broker saves the request and the pinned catalog in deep storage, which keeps literals out of the
catalog, and the record has that object's hash. Another broker that sees no renewal for 10 s runs it again. The old broker is not fenced, because two runs of one
version are both right. The rounds that were done are lost: saving partials would need a stored form of every operator above the scan too.

**How an export streams.** The obvious way is a streaming DataFusion plan. But operators run in worker processes with limits on memory and time,
and hours in one worker would hold it against everybody else. Instead, a plan of only filters and projections is run anew for every 2 MiB of its scan, on a
snapshot that gives just those rows (`sql/src/stream.rs`). All the bounds of ordinary queries then apply unchanged.

**Cutting a file.** At first a file was halved in time until a slice fitted, which needed no change on data nodes. That reads the time column of a file that is
sorted by something else once for each slice, and cannot cut one millisecond. So a large file is now [cut by its blocks](streamed-results.md).

**Priority.** Rounds have the standing of new reads, which are refused first and, unless they are tiny, run on the threads of lowest priority. They share
that class with analysts. A class below it would be better for those, and has not been tried.

**Checks.** The simulation asks one query in 24 again as a long one, which waits for up to twice the grace period and then reads in rounds of 200 rows.
Its answer is checked like any other, and the ledger fails a run that deletes a leased file.
Two of the first 1,050 seeds failed: the leases of dead brokers counted towards their owner's limit until they lapsed, so a healthy cluster refused
it for a minute. Leases that have missed three renewals no longer count.
