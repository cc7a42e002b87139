# A needless token got the repeat of an append refused

**How it showed.** In a cluster without users, the repeat of a released append from before `upgrade finish` got a 400 if it had any `Authorization`
header. No release had this bug.

**Found by** a review of the fix for [upgrade_repeat_of_released_append_is_refused](upgrade_repeat_of_released_append_is_refused.md).

**Cause.** The name in that header made the append a user's, whose events the log must compare.

**Fix.** That of [secure_claimed_name_doubles_repeat](secure_claimed_name_doubles_repeat.md): the log is given the verified name.

**Test.** The script, which needs an older binary, and `a_caller_is_named_by_its_token_and_not_by_its_claim`.

**Cost.** None.
