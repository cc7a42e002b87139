# Reading only the pages that a scan needs

## The problem

A server is meant to hold 2 TB, and all earlier figures had every byte in memory. With 7.8 GB behind 1.9 GB of memory, on a disk of 3,000 IOPS and 250 MB/s, a fifth of
the analysts' queries failed at two a second. A query of 3,071 rows read 796 MB at its first use, and 442 MB after its pages had been evicted. There were three causes.

- A column's first use read and checksummed all of it, although the file has a checksum for each page of 8 blocks.
- Missing pages came by faults, one at a time and with 128 KiB around each. Of five cheap scan threads 3.7 were waiting for the disk, and a thread of the runtime did so a fifth of the time.
- Admission counted CPU time. A [count of slow faults](scheduling.md#when-the-disk-is-the-limit) then refused whatever had run for 250 ms.

Behind a store with S3's waits, 8 of 15 queries over a year timed out, and a store that said SlowDown failed a query after 3 s.

## Checking by blocks

A mapped column now opens from its head: the directory and the pages' checksums. The first check of a block verifies its page against the file's checksum, and leaves a running CRC
in memory for each block of that page (`segment/src/rot/blocks.rs`). Every later check reads only its block. As [before](rot.md), every byte is checked after every use.

| Option | Why or why not |
|---|---|
| Check the whole page each time | A lone block would cost eight |
| Keep chunks of 1 KiB, and learn them lazily | Chunks straddle pages, so a check would read a page that the scan does not need. A lone block also paid for 1 KiB beyond its ends |
| A file of checksums beside each copy | It would serve dictionaries and indexes too. But it is a second file to write, delete and distrust, and deep storage has none |
| **A CRC for each block, learned by pages** | Chosen. It needs no new format, and takes 5 bytes a block |

The directory's entries used to be checked from the first block that a scan touched to the last. Now only those of the zones that pruning left and of the selected blocks are, in chunks of 256 bytes.
The structure of a block is no longer checked when a mapped column opens. The server did that when it fetched the file, and the checksums say that nothing has changed since.

## Fetching ahead

Reader threads bind the scan's own selector to an input, and ask it which blocks it would test (`scan/src/select/needs.rs`). So there is one pruner, and whatever it learns spares reads too.
They ask the kernel which of those pages are missing (`mincore`), request them all (`MADV_WILLNEED`), and wait. If the filter is cheap they then run it once, and fetch the other columns only where a row
passed. A lane waits for its input without a thread. Readers stay 32 MiB ahead of the lanes.

**Knowing that everything is in memory must be free.** The kernel does not say when it evicts a page, and asking it costs more than a small scan. So a section remembers that it was found
wholly in memory in the current *generation*, which ends when the process has read 1 MiB from a disk, or after a minute. With all data in memory a scan pays one atomic load for each input.
If something else evicts pages in a quiet spell, the scans of the next quarter of a second meet faults, as they all used to.

**`MADV_RANDOM` was not used,** although it would stop a fault from reading around itself. Linux then also ignores that a mapping's pages are used, and would evict the hottest first.

**The hot set.** Scans of over 32 MiB, jobs and the scrub mark the pages that they had to read with `MADV_COLD`. Pages that were in memory already are left alone, and so are those of summaries.

**Admission.** Once a scan has had to read, it is expected to read as much for each further row. Scans share the disk evenly, so each of the others can delay it by at most its own size.
It is refused if that adds up to over 8 s at the disk's recent speed, or to over 1 s once scans have queued for 5 s without a break. A plain sum of the backlog would let one scan of a year shut out all small ones.

## Deep storage

Cold reads had a pruner of their own, which knew neither indexes nor the columns of summaries. They now bind the same selector to an *outline* of the file, which has heads and dictionaries but no blocks.
An index costs a round trip and must be fetched whole, so it is used only if the pages that are left without it take twice its size. The pages still become an [excerpt](cold-reads.md#an-excerpt-not-a-file-with-holes).

Requests in flight are bounded by 128 MiB, and each counts for at least 256 KiB. That allows 512 small ones, where there were 64. One that is slower than the running p90 of its size is sent again.
A 503 or 429 is now a type of error. It halves the bound, stops the hedges and is tried again, and it no longer causes a HEAD request.

## What it gains on a disk

```sh
scripts/time-paged-reads DIR target/release/baton-testkit OLD NEW --qps 40
```

One server held 45 million rows of `adx` in 1,175 MB, with 118 MB of page cache, on a disk of 3,000 IOPS and 250 MB/s. The old binary was 0.4.1, fully optimised. The new one had only its crates `segment` and `scan`
at `opt-level = 3`. The machine had three times as many runnable threads as cores, and its real disk was shared. **So the bytes and reads are reliable, and the times are not.**
0.4.1 and 1c20113d took turns three times. The figures for 68e8cd03 are of three runs of its own, on a still busier machine. All answers agreed, and none of those that the driver checked was wrong.

| MB; reads | 0.4.1 | 1c20113d | 68e8cd03 | A pool (one run) |
|---|---|---|---|---|
| A rare advertiser, at its first use | 380 to 382; 2,950 | 125; 1,300 | 125; 1,350 | 211; 6,500 |
| The same after other queries | 111 to 113; 1,120 | 26 to 41; 1,210 | 43 to 44; 1,050 | 73; 2,570 |
| One country's domains, at its first use | 375 to 393; 3,100 to 3,300 | 101; 1,210 | 101; 1,220 | |
| The same after other queries | 143; 1,540 | 56 to 57; 1,930 | 50 to 58; 1,940 to 2,100 | |
| Three whole columns of 295 MB, at their first use | 534 to 562; 4,300 to 4,600 | 295; 2,150 | 295; 2,280 | 453; 2,320 |
| The same again at once | 245 to 265; 2,600 | 299 to 456; 2,160 to 4,030 | 295 to 306; 2,360 | 336; 1,590 |

A country that no row has took 166 MB at its first use, and now takes 2.4. In the quietest run of 1c20113d the whole columns came in 1.18 s, which is the disk's 250 MB/s. In the worst they took 2.8 s, and with 68e8cd03 2.1 to 7.9 s.

| Two analysts a second among 38 dashboards' queries, three runs | 0.4.1 | 1c20113d | 68e8cd03 |
|---|---|---|---|
| Analysts that failed, of 42 | 5, 0, 2 | 0, 0, 0 | 0, 0, 0 |
| The slowest analyst, in s | refused, 1.2, refused | 7.2, 9.5, 6.3 | 28, 25, 13 |
| Dashboards' p99, in ms | 97, 5, 42 | 13, 70, 92 | 348, 48, 27 |
| First openings' p99, in ms | 311, 235, 311 | 1,328, 539, 1,070 | 1,054, 702, 249 |
| The server's other memory, in MB | 137 to 150 | 486 to 569 | 307 to 311 |

Each binary was driven by its own `baton bench`, and the new one checks more answers. **The slowest analyst and the first openings wait longer than they did, and we do not know why.** The likeliest cause is that
a scan of many scattered blocks now spends the disk's requests, where a fault's 128 KiB spent its bandwidth. 68e8cd03 joins such reads, but the machine was too busy to show whether that helps.

With everything in memory, the example `guard_cost` took turns three times with the commit before. The best checked times were 218 and 209 µs for a sum, 1,063 and 1,079 for a sum by country, 140 and 142
for a sum in one country, and 9 and 9 for one id. The worst were twice as long on both sides. A whole server has not been compared, and neither have scattered blocks.

## Mapped files, or a pool

Commit 64f3666b reads a server's own files as it reads cold ones: by explicit reads that the kernel does not keep, into a cache of the same 118 MB. The next commit removes it. It is the last column of the first table.
The rare advertiser took 1.9 s of CPU time at its first use, against 0.2 s, and 0.49 s later, against 0.1 s. In the mix the dashboards' p99 was 350 ms, and the server's own memory reached 1,264 MB.

**Mapped files stay.** The pool's unit is a page of 8 blocks even after the first use, it is empty after a restart, and it has to be given a size. Part of its loss is due to how it was built: it copies
pages into an excerpt for each query, and fetches every column wherever pruning leaves a block. A pool that scans read in place would be closer, but could not save the checks, since those must follow every use.

## What it gains on a store

`scripts/cold-reads` read 10 million rows of a year, in 30 files of 232 MB, from `baton-testkit s3 --like-cloud`. The binaries took turns three times, and the answers equalled the local ones, which took 0.01 to 0.05 s.

| Seconds; MB; requests | 0.4.1 | Now |
|---|---|---|
| A rare publisher, which has an index | 0.38, 0.52, 0.61; 83; 180 | 0.91, 0.93, 1.23; 33; 495 |
| One country, by the sort key | 0.63, 0.80, 2.23; 26; 270 | 0.45, 0.46, 0.50; 26; 270 |
| Two whole columns | 0.45, 0.56, 2.39; 71; 130 | 0.38, 0.46, 0.46; 71; 130 |

Hedges removed the stalls of 2 s. **The index saved 60% of the bytes and doubled the time,** since it adds a round trip and many short requests, and this store has bandwidth to spare. It should pay where a server's link
or cache is the limit, which has not been measured. A test counts four round trips for the first such query, and one for the next. In time that is far more than four median waits, since each step waits for its slowest request.

## What went wrong

- **Lanes first waited until 32 MiB had been fetched.** With 7 analysts a second, which filled the disk, 75 of 164 failed and the median waited 28 s. We took the cause to be scans that evicted one another's pages
  before using them, in a queue that was too long. Lanes now start at the first read, and the limit in overload is 1 s. That load has not been run again.
- **A scan's own reads evicted the pages that it had found in memory,** because the scan before had marked them cold. It read up to 456 MB for 295. Readers now touch those pages too.
- **Under a row filter, the estimate of a scan's cost sampled blocks that had not been fetched,** on the caller's thread. A generated test, which counts the faults of scan threads, found that.
- **64 reader threads cost 400 MB** of the allocator's memory. There are now 16, which still cost about 160 MB that no budget counts.

## Aims that are still missed

- **An index or a dictionary is read whole at its first use,** since it has only one checksum. So the rare advertiser reads three times what it does later, where the aim was twice. Checksums for their pages in the
  file would mend that, for deep storage too. Later look-ups in them are faults on a reader thread, with 128 KiB around each.
- A scan with a `LIMIT` and no aggregate reads by faults, on the threads for scans that may overrun. Finding the winners of a table with a key reads by faults too.
- Nothing shows yet that dashboards keep their limits during an erasure or just after a restart, or that `MADV_COLD` keeps the hot set. A year of many hundred cold files has not been tried.
- The cache of footers and directories on the disk is emptied by a restart, and after an hour, so that erased values do not live on.
- Tuning does not count cold bytes. An empty server still fills at `--repair-node-rate`, and 15,000 files on a server have not been tried.
