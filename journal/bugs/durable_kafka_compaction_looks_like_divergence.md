# Compaction looked like a divergence

**How it showed.** With `start: latest`, compaction stopped a partition, and the skip read the whole topic.

**Found by** the search for bugs at 665e1bf.

**Cause.** The first bookmark was taken to stand for all offsets from 0.

**Fix.** A reader knows where its partition began (`Tail::log_start`), and compares nothing before that. A skip goes back further
only if the log ends before the start, or has records of a later leader epoch there, which a binary search finds. The status then
says so.

**Test.** The script, and `records_before_the_start_...` in `crates/log/src/divergence.rs`.

**Cost.** If Kafka diverged before the start within one leader epoch, and was filled again, its new events before the start are
not read. Nothing tells them from the old ones.
