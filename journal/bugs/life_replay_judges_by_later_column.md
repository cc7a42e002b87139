# A replay judged an event by a column that was added after its rejection

**How it showed.** Events were rejected, a column `app` was added, and a deletion named it. `app IS NULL` deleted all older rows, and a replay stored their
rejected neighbours. `app = 'web'` spared them, and the replay discarded their neighbours.

**Found by** a review of the fix for [life_replay_unreadable_operand_brings_erased_back](life_replay_unreadable_operand_brings_erased_back.md).

**Cause.** Adding a plain column left no former reading. And a column that a definition lacked was taken for a value that it could not read.

**Fix.** Each change of the columns leaves a former reading, and a definition has null in the columns that it lacks. Where null and the event's value
get different verdicts, the event is held back. The first definition with the column still stands in as well, which can only add doubt.

**Test.** The script, and the generated histories in `crates/broker/src/replay/histories.rs`, whose model now has null there.

**Cost.** Such events are held back until they are discarded or expire. Added columns count towards the 100 changes that a table remembers.
