# An append's producer belonged to the name that its client claimed

**How it showed.** The repeat of an append counted twice if the admin's token came under another name, or if a cluster without users got it
once with a token and once without. No release had this bug.

**Found by** a review of the fix for [upgrade_repeat_of_released_append_is_refused](upgrade_repeat_of_released_append_is_refused.md).

**Cause.** The log keeps each user's producers apart, and was given the name in the request. Nothing checks that name beside the admin's token,
or in a cluster without users.

**Fix.** `Authenticator::identify` names the caller: nobody in a cluster without users, `admin` for the admin's token, and otherwise the user whose
token it is. The built-in log and the lines that say who made a change go by that name. An append's `Idempotency-Key` was at first still hashed
with the claimed name. The log now also gets a hash of the key alone (`AppendLog::own_producer`), and uses the other only to find receipts from
before the upgrade's finish.

**Test.** `testing/bugs/repro/secure_claimed_name_doubles_repeat.py`, and `a_caller_is_named_by_its_token_and_not_by_its_claim`.

**Cost.** A new field of format 8. The `Idempotency-Key` of any other request is still hashed with the claimed name, as in 0.3.0, since a repeat across
the upgrade would otherwise have a second effect. So such a request must be repeated with the same `Authorization` header, which the API's reference asks for.
