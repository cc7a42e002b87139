# The built-in log outgrew its memory

**How it showed.** Small appends to a table with `dedupe` and many partitions took the log beyond `--memory`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The index has an entry for each partition of each append until its release, and nothing bounded them.

**Fix.** The log takes no further batch while its index has as many as `--memory` allows. It answers 503, and the status says why. A
snapshot makes one copy fewer, released entries give their memory back, and a compaction plans for a bounded number. An index on disk would
refuse nothing, but needs another format of the log.

**Test.** The script of this name.

**Cost.** A log of 1 GiB holds 2.7 million batches, and each further GiB 4.8 million. Before, about seven million fitted in the first.
