# After `upgrade finish`, a repeat was refused once the log had released its events

**How it showed.** In a cluster without users, the repeat of an append from before the finish got a 400, whose advice would have doubled
the events. The audit of an upgrade from an earlier release repeated such an append without end. No release had this bug.

**Found by** a tester of the operator's tools.

**Cause.** A receipt from before the finish names no user, so it counted only if the log still had the same events to compare.

**Fix.** An append without a user's name needs no comparison, since there is no other user. For a user's append, the refusal now says
whether the events differ or cannot be compared, and what to do. [That case](upgrade_users_repeat_of_released_append_is_refused.md) was fixed later.

**Test.** The script, and `without_users_a_repeat_across_the_upgrade_...` in `crates/log/tests/logs/builtin.rs`.

**Cost.** None.
