# An append by the admin without a name was acknowledged and dropped

**How it showed.** An append by `curl -u :ADMIN_TOKEN` got a 200 and was not stored, since another user had used that producer and sequence before
`upgrade finish`. No release had this bug.

**Found by** a review of the fix for [upgrade_repeat_of_released_append_is_refused](upgrade_repeat_of_released_append_is_refused.md).

**Cause.** The admin's token is valid under any name, and the log takes the empty name for a cluster without users, where it compares no events.

**Fix.** That of [secure_claimed_name_doubles_repeat](secure_claimed_name_doubles_repeat.md): the log is given the verified name.

**Test.** The script, which needs an older binary, and `a_caller_is_named_by_its_token_and_not_by_its_claim`.

**Cost.** None.
