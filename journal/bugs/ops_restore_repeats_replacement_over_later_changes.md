# Restore repeats replacement over later changes

**How it showed.** Repeating a replacement once the lag is 0, as step 6 of the restore says, silently removes every streamed change that had followed
it, although the log kept them all.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: a replacement's fence is always the present `saved` (`begin_load` in crates/catalog/src/history.rs), and step 6 has the
operator repeat it only when all later events are saved. The guide does not say what that costs, and a load cannot be given its fence.

**Fix.** The same went for a deletion, which took later events with it, and with a key for any load, which outranked later changes. So the leading
coordinator logs the offsets of every load and deletion before it commits it, and `baton table hold` reads a table exactly that far. The change is
repeated there by its usual command. While a held table is elsewhere, loads and deletions are refused. A replacement that was under way at the backup
has kept the later events apart, so its repeat takes over its fence.

Giving a load its fence was considered first. Compaction forgets offsets, so the fence would have to lie ahead of what is read, and with a key
deletions and loads go by versions, which a fence does not order. A time in the place of offsets is not exact, since saving lags.

The first version cut Kafka's fetch at the hold, and dropped its bookmark. A reader then took the unmarked records for a diverged log. Kafka's
reader now keeps to the limit itself.

Left: a deletion that ran during a replacement is repeated after it, and so also applies to its rows. With `dedupe`, a partition that was added since
the backup waits for its parent to catch up, which a hold can prevent; the command then times out and nothing is lost.

**Test.** The script of this name follows the guide for five tables: plain, with a key, with a key on Kafka, with `dedupe`, and with a replacement
across the backup.

**Cost.** One operation and one field of a tail in format 10, and a line in the log for each load. Operators must keep the coordinators' logs.
