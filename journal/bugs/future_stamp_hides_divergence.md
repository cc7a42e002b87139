# One record from the far future hid a divergence of a compacted topic

**Seen.** Seed 2558010 at 520e5873 lost the events from offset 1574 to 1608. Kafka dropped its newest records and gave their offsets to new ones, in the same leader epoch. Before the next leader looked,
compaction had removed the record at the last bookmark, so no fingerprint or digest could be compared. What was left to go by was that new records are stamped later than all that were read.
But one that had been read was stamped in 2127. An earlier fresh seed had shown the same, and the known issues admitted it.

| Option | Why not, or why |
|---|---|
| Leave stamps from the future out of the maximum | The true record would then look new, and stop a healthy partition |
| Stop whenever the last record is gone and the maximum is in the future | It stops healthy compacted topics that have one producer with a wrong clock |
| Give such a record a bookmark of its own | A fetch has one bookmark, and a partition keeps 32 |
| **Keep the longest time in which no record of the bookmark is stamped** | Chosen. It needs no clock, never takes a true record for a new one, and costs about 20 bytes a bookmark |

**Checked.** With only this change, the seed runs as before up to that look, and then stops the partition at offset 1574. `divergence.rs` has the case as a unit test.
A second reading found that a bookmark which has been voided stands for the former records, so it loses its lull too. The cost for each fetched record was not measured.

**The first version broke skips,** and five other seeds failed at once. A skip compares a stop's bookmarks with the tail's, to tell a gap from another history. A lull depends on the order in which bookmarks were joined,
and a stop may lack it, so a gap by retention passed for another history and its offsets were mapped differently. That comparison now leaves lulls out. Two readers had missed this.

**Why no rule ends the rest.** A stamp that lies further in the past than the other lies in the future takes the longest lull for itself. So does the time between two producers that are both ahead.
The question is whether the records that compaction has left are among those that were read. No summary of a fixed size answers that for every set: it takes some bits for each record.

| Option | What still hides new records |
|---|---|
| Keep the two longest lulls, or any number | One more wrong clock than that |
| Count only the part of a lull that lies in the future | Producers that are an hour and a year ahead. It also needs a clock |
| Keep the lull around the time of reading | A producer that is 50 ms ahead ends it, and the next join of bookmarks then has none |
| Stop whenever the last record is gone | Nothing. But every healthy compacted topic would stop after a long enough pause of its reader |

So it is a limit, which [the guide](../../docs/guides/log.md#what-cannot-be-seen) states. It takes a loss within one leader epoch, no loss of committed offsets, and a compaction before Baton next connects.
Records that were read before format 11 have no lull.
