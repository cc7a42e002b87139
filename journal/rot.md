# Bits that rot after they were checked

**The problem.** A server maps its files, checks each column when it is first read, and trusts it from then on. A write to the file
is noticed by its change time, but a failing disk or cable leaves no such trace. A trial flipped one bit through a mapping, which
changes no time either. Queries gave wrong sums, and a merge then wrote the wrong value to deep storage under a valid checksum. The
good files were collected, so the sums stayed wrong after every server had been wiped.

## Jobs: check a copy, and use only the copy

| Option | Why or why not |
|---|---|
| Check the inputs again before the job | Rot between the check and the use gets through |
| Check them again after the job | A page that is misread once, evicted and read well the next time gets through |
| **Copy each column into memory, and check the copy** | Chosen. The bytes that are used are the bytes that were checked |

`Rows`, through which every file is written, copies one column of one input at a time, so merges, purges, seals and bundles need
little more memory than before. Filters and summaries read a `Segment::private_view`, a few inputs at a time. A restore verifies a
copy of the whole file. Copying and checking cost 0.1 to 0.6 ns a value (below), where sorting and encoding cost tens.
The exception is a job that cuts 16 files along the sort key: it copies its inputs again for each output.

## Queries: check again soon after each use

We would have taken a checksum for each block, checked at each read, at a cost of under 5%. These are nanoseconds of CPU time a
row, for 4 million random values, from `cargo run --release -p baton-segment --example verify_cost` on a busy machine with AVX-512:

| Bits a value | Unpack and sum | With a checksum for each block | Recheck of the column | Checked copy |
|---|---|---|---|---|
| 8 | 0.166 | 0.199 (+20%) | 0.040 | 0.082 |
| 20 | 0.169 | 0.253 (+50%) | 0.080 | 0.214 |
| 40 | 0.199 | 0.483 (+143%) | 0.168 | 0.596 |

This is a kernel's cost, with the checksum added beside it; the format was not changed to try it in whole queries. A group-by would
lose less, and a scan that takes one row from each block far more. Checking only what comes from the disk would be cheap, but a
mapping does not say when the kernel reads a page again.

Letting a check expire would make the next query pay for whole columns, though it may want one block of each. So the server checks
*afterwards*, off the queries' path: every 2 s, it compares the columns that scans have used since the last time with their
checksums. It pauses for longer when that would take over 0.5% of its threads, by the CPU time that the last round took.
At first it went by a fixed 100 MB a second for each thread, which was meant to be 1% and [measured 2 to 3.5%](adx-regression.md).

A wrong answer can thus be given for some seconds, but is then noticed, and the server replaces its copy.

## Caches: believe only what was confirmed

At first a server that found rot sent a new mark in its heartbeat, and all brokers dropped all their partials. That took silence for good
news. A server that died between a scan and its recheck, as one with a failing disk well may, left a wrong partial cached for a day.

| Option | Why or why not |
|---|---|
| Drop all partials whenever a server dies | Every kill would start the caches cold, just when the cluster is short of a server |
| Cache a partial only after its recheck | Queries that arrive together would no longer share their work |
| **Use it at once, and drop it unless the recheck confirms it** | Chosen. A death costs only what that server read in its last 2 s |

Each reply names the round of rechecks that will cover it. A broker asks for each round's outcome once, which is one small request for each
busy server and 2 s, and a partial holds on to the outcomes that it still waits for (`broker/src/rechecks.rs`). It need not remember its files.
The mark in the heartbeats is gone, and with it the cold start of all caches after rot.

Writing down what a confirmation promises showed a second gap. A round cleared a column's "used" flag even while a long scan was still
reading it, so what that scan read afterwards was never checked. The flag now stays for as long as the file has a scan.

**Still open.** Bits that flip back before the recheck leave nothing to find, and only a check at each read, at the cost above, would see them.
No cached partial is therefore used for more than a day. An ingester's tail is in memory, and queries trust it; its seals do not.
