# With keep.tuned, no day was rolled up while tuning kept changing its choices

**How it showed.** Tuning changed its choices more often than one roll-up job took, and every job was refused.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each change gave a new list to all days without a leaf, and refused all jobs that had begun before.

**Fix.** From format 8 on, a day that is due and has rows keeps its list. No job can be at work on another day, so none is refused. Empty
days still follow tuning, for a later load. A deletion of a value that a listed summary names, and an update of the table file, still give
new lists.

**Test.** `testing/bugs/repro/known_tuning_restarts_roll_ups.py`, and `tuning_leaves_the_list_of_a_day_that_is_being_rolled_up_alone`.

**Cost.** A day that waits long for its job keeps older choices than before.
