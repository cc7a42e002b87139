# Quiet topic keeps ids of replaced rows

**How it showed.** A quiet Kafka partition still keeps the hashes of dedupe's ids for ever, if their rows were removed by a replacement.

**Found by** an independent check of the fixes.

**Cause.** That of [the same bug after a deletion](keys_quiet_topic_keeps_ids.md), whose fix was undone.

**Fix.** Open, for the reason that is given there.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
