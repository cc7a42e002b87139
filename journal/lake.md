# Loads from a lake

**The problem.** A load ran on its client, so a backfill had one machine's cores and ended with a laptop's connection: 20 million rows took 32 to 45 s.
Loading a folder twice doubled the table, and an Iceberg table could not be read.

## Who does what

| Option | Why not, or why |
|---|---|
| Jobs of the coordinator, with the manifest and the keys in the catalog | It would outlive a broker, but the keys would be in snapshots and backups. Not built |
| A broker lists the bucket and cuts the parts | It would parse files that anybody wrote, and list what only the cluster's network may. Not built |
| Presigned URLs in place of keys | They expire with the keys that signed them, and there is one to renew for each object. Not built |
| **The client lists and cuts, a broker drives, and servers' worker processes read** | Chosen. The keys are only in memory. If broker and client are both lost, nothing is loaded |

**Exactly once.** An upload's key comes from its bytes, and a second attempt at a part may cut other files. So `StagePart` takes all files of one attempt, once for
each part. Since the client makes the parts, two drivers of one load do no harm, and resuming is only sending them again. The client also sends what it took each
file for. A worker that guessed anew after a short read could take JSON lines for one document, and read another part's rows too.

**Nothing that the writer could not reach.** The client's keys are not enough, since a bucket's policy may trust the servers' network. So a worker reads only with an
ETag, and compares the reply's: `If-Match: *` matches everything, and the test S3 ignores the header. Sending the client's `AWS_*` variables would have let it name a
token file on the server, so the access is five values.

## Measured

`scripts/measure-lake` loads 32 million rows of seven columns from 64 Parquet files, with two cores for each server.

On a machine with twice as much work as cores, one server took 7.9 s and four 3.9 s, with 10.6 and 12.6 s of CPU time. That is 2.1 times as fast.
The aim of three times with cores of their own has not been measured.

A script killed or paused clients, servers, brokers and the coordinator at random, 36 times in 27 loads of 6 million rows. Every load ended with the right count and
sum, and each of 1,794 answers meanwhile had all rows or none.

## Wrong guesses

- **A row group was fetched whole, and a worker sorted in half of whatever it had.** So one group of three million strings of 64 bytes failed on a server of 1 GiB. It is now read
  in blocks of 32 MiB together, each attempt sorts less, and pyarrow's file loads there. The two were not measured apart. DuckDB's file of those rows, whose pages seem far larger, failed
  at 2 GiB too, and now needs that much.
- **Parts were cut by rows alone,** so 3,000 objects of one row were one part, read one after the other. A part now has at most 128.
- **A table with a key drops its tombstones in its own place,** so a replaced load stayed in force there. A test of both together showed it.

## Which objects are loaded

A table keeps 25 bytes for each object, by load, with the load's time. Time for each object would let one dropped day be appended again, but segments mix objects, so
it would have to be tracked row by row. Expiry does not end a load: a folder that is loaded daily would offer its oldest objects again, and fail as too old.

Names and ETags are not enough for Iceberg, where a compaction puts loaded rows into new files. So the table is a *marker* among the objects, whose tag is its last
snapshot that was not an append. That first version missed a rollback, and a table that was made anew in the same folder. The tag now also has the table's UUID, and counts
the snapshots and the steps of the log that are no such appends.

## Why not the `iceberg` crate

Version 0.11 adds 84 packages to our 503, among them a second Arrow, Parquet, Avro and HTTP client, and it changes the features of `uuid` and `crc32fast`. Its batches
are of Arrow 58 and ours of 60, so each would have to be converted. Its metadata alone costs the same build. That build was not timed. What a load needs of the format
is under 700 lines over the Avro and Parquet readers that we have. The price is that equality deletes, which Flink writes, are refused.

pyiceberg's deletions rewrite files, so the test writes position deletes through its manifest writer, and compares with what it reads. No table of Spark or Trino was tried.

## From Druid

`LOOKUP` becomes a left join, and gets the same plan as the join written out: 2 to 11 ms for a repeated panel over 1.5 million rows, against 2 to 4. The first version
lost a subquery's order, which a function must keep, so such rows are numbered before the join.

librdkafka fetches OAuth tokens only if it is built with libcurl. A callback with the HTTP client that we have is 140 lines, and adds no C library. It was not compared with that build.
