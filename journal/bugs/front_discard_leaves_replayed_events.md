# A discard left replayed events in sys.rejected

**How it showed.** `rejected_events_are_replayed_once_each_however_many_ask` failed once in three runs, with 166 rows in
`sys.rejected` after a discard. No release had this.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A discard had just been bounded by the time of the newest event that its dry run counted. Events that were rejected
later and had been replayed were not counted, so they stayed.

**Fix.** The bound also covers all that `sys.rejected` shows at the dry run.

**Test.** `a_discard_also_takes_the_replayed_events_out_of_sys_rejected` in `crates/cli/tests/commands/changes.rs`, which does not
depend on chance.

**Cost.** None.
