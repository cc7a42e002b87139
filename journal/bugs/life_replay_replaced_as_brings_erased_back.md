# A replay brings an erased person back if an `as` was replaced before its operand was mended

**How it showed.** An event was rejected for an operand of an `as`, and a deletion tested that computed column. One update mended the operand and replaced the `as`,
and a replay stored her.

**Found by** a tester of the fix for [life_replay_judges_by_later_column](life_replay_judges_by_later_column.md).

**Cause.** `gather` in `crates/broker/src/former_rows.rs` let a definition with another `as` stand in. The former `as` was only tried with null for the
operand. The model in `histories.rs` excused just this case as a guess.

**Fix.** A definition that replaces an `as` no longer stands in where that `as` lacked an operand. The event is held back, unless a definition has
kept the `as` and can read the operand. The guess with null is gone. An `as` now has a value in spite of an unreadable operand only where its form shows
that the operand was not used: in a branch of `CASE` that was not taken, or as the last argument of a `COALESCE` that had a value before it.

**Test.** The script. The model in `histories.rs` no longer excuses a replaced `as`, whether the event is stored or discarded.

**Cost.** Such an event is held back even if it is somebody else's, as long as a later deletion or replacement tests that column. To replay it, put the
former `as` back beside the mended operand. If that `as` does not fit the operand's new type, the event can only be discarded.
