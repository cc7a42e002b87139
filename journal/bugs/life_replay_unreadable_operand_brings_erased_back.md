# An unreadable operand let a replay bring an erased person back

**How it showed.** An event with a readable `user_id` and an unreadable `guest_id` was rejected, and `COALESCE(user_id, guest_id) = 7` was erased.
After both columns had got a new `from`, a replay stored it. So it did if the deletion's column had an `as` that could not be computed when
the event was rejected, or that came later. No release had the fixes that these cases slipped through.

**Found by** a review of the fix for `life_replay_unreadable_neighbour_brings_erased_back`.

**Cause.** A replay asked only the definition that rejected an event. Where that could not read all that a comparison needs, it believed
the next one, whatever else that had changed. Five fixes had each narrowed the case, and none had made doubt the default.

**Fix.** `broker/src/former_rows.rs` now states one rule. A row is stored only if every definition from its rejection to the deletion spares
it, and the present one. A later definition stands in for one that could not read a value only if it changes none of the values that could be
read, down to the operands of each `as`. If there is none, the comparison may have had either answer, and the event is held back. An `as`
that has been replaced is also tried with null for its unreadable operands, which can only hold more back.

**Test.** The script, and `a_replay_stores_no_event_that_a_deletion_covered_by_any_definition_and_discards_none_that_it_spared`. That replays
144 events after every history of two or three out of 16 definitions, for five conditions, against a naive model. It also requires that an
update which only mends what could not be read holds nothing back.

**Cost.** More events are held back. One that a deletion covered only by a definition between its rejection and that deletion can only be
discarded. For events that a definition could not read, a replay decodes the batch once more for each operand and definition.
