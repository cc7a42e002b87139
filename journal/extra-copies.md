# Extra copies that earn their bytes

**On 120 servers, extra copies wrote 690 MB/s to the disks for a stream of 20, with or without analysts. A file is now copied only once its queries have paid for that.**
[The manual](../docs/concepts/fan-out.md#extra-copies-on-servers) has the rule, and [fan-out](fan-out.md) says why there are stripes.

## The cause

Five scans a second made a table busy. From then on, every new file was copied to its whole stripe before its commit, whether anybody would read it or not. A stripe of 15 servers has 13 or 14 that do not hold the file.
An event is written about two and a half times, by its seal, its merges and its summaries, and that makes 35. This comes from reading the code and from that arithmetic, not from a trace.

Two lesser causes added to it. One tenant's read of a few rows made a server fetch the whole file. And a full server evicted any copy after 10 idle seconds, so files that were read in turn evicted each other for ever.

## Options

Only the last was built.

| | |
|---|---|
| Delete extra copies | The newest samples and summaries, which every analyst reads, would again be on two servers |
| A limit on each server's rate of copying | It bounds the bytes, but brokers would go on asking for files that are not there, and each such query would take a second round trip |
| A server fetches a file after declining it often | The same second round trip, until then |
| **The broker counts what each file would save, and sends to a stripe only those that have earned their copies** | No query is declined for a file that is not worth copying, and no message changes |

A query that reads many files earns them the requests that stripes would save it. One that reads a few saves none, but spares their holders, and earns an eighth. A saved request pays for 32 KB. That is a third of what its CPU time would buy,
at an estimated 0.3 ms for a request and 3 ns for a byte. Earnings fade within a minute, and a striped file counts four times, so that it does not come and go.

Copying ahead stays for a table whose new files have together earned their copies, since thousands of scans a second would otherwise fall on two holders. There are now always eight stripes, since fewer mean more copies of each file.
So an analyst of a small table may ask eight servers, where it asked three.

A server keeps a copy until it has been idle for four of its usual pauses, and one that has not been read for two minutes.

## Counted

The unit tests of `broker/src/busy/stripes/earnings.rs` run the rule for 20 minutes on a model of that cluster. It has a stream of 20 MB/s, with a seal each second, a sample of 1% and merges of ten. The old rule copies all of those, which is 26 times the stream.

| Queries | Copies, as a multiple of the stream | Reads of files that go to a stripe |
|---|--:|--:|
| 150 openings a second, of a few files each | 0 | None |
| 75 estimates a second, of all samples | 0.13 | 98% |
| 75 scans a second, of all files | 0.13 | 81%, which are the samples |
| 5,000 scans a second, of all seals | 25 | 99.8% |

With 1,000 busy files and room for 152, the room is filled once. **These are counts on a model, and no cluster has been measured.**

## What is left

- A broker takes the others to have its queries. Where tenants stick to one broker, their files are overrated by the number of brokers.
- Copying ahead is all or nothing for a table's recent files, so in the last row half of the bytes are merges that nobody reads.
- Each table plans with the whole room. If several do not fit together, servers decline the surplus, and no broker remembers that.
