# Restore repeats replacement over later changes

**How it showed.** Repeating a replacement once the lag is 0, as step 6 of the restore says, silently removes every streamed change that had followed
it, although the log kept them all.

**Found by** a later independent test of the operator's tools.

**Cause.** By reading: a replacement's fence is always the present `saved` (`begin_load` in crates/catalog/src/history.rs), and step 6 has the
operator repeat it only when all later events are saved. The guide does not say what that costs, and a load cannot be given its fence.

**Fix.** Open. An exact repeat needs the first replacement's offsets, which nothing outside the lost catalog records, and a load that can be given
them. The guide now says what each order of the steps costs, which is no fix.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
