# A replay brings an erased person back if an `as` was replaced before its operand was mended (open)

**How it showed.** An event was rejected for an operand of an `as`, and a deletion tested that computed column. One update mended the operand and replaced the `as`,
and a replay stored her.

**Found by** a tester of the fix for [life_replay_judges_by_later_column](life_replay_judges_by_later_column.md).

**Cause.** `gather` in `crates/broker/src/former_rows.rs` lets a definition with another `as` stand in. The former `as` is only tried with null for the
operand. The model in `histories.rs` excuses just this case as a guess.

**Why it stays.** No fix was tried, for lack of time. A row could count as changed if a formula that the rule needs differs and one of its operands could not be read. That also holds back
the other people in two cases of `life_replay_unreadable_operand_brings_erased_back`.

**Test.** `testing/bugs/repro/life_replay_replaced_as_brings_erased_back.py`, which is expected to fail.

**Cost.** None.
