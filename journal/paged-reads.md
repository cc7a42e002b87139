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
It is refused if that adds up to over 8 s at the disk's recent speed. A plain sum of the backlog would let one scan of a year shut out all small ones.

## Deep storage

Cold reads had a pruner of their own, which knew neither indexes nor the columns of summaries. They now bind the same selector to an *outline* of the file, which has heads and dictionaries but no blocks.
An index costs a round trip and must be fetched whole, so it is used only if the pages that are left without it take twice its size. The pages still become an [excerpt](cold-reads.md#an-excerpt-not-a-file-with-holes).

Requests in flight are bounded by 128 MiB, and each counts for at least 256 KiB. That allows 512 small ones, where there were 64. One that is slower than the running p90 of its size is sent again.
A 503 or 429 is now a type of error. It halves the bound, stops the hedges and is tried again, and it no longer causes a HEAD request.
