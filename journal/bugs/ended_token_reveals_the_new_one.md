# A replaced token could fetch its successor for good

**How it showed.** A token is often replaced because it has leaked. Its holder could guess a key such as `rotate-1`, or find it in a
log much later, and got the new token.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix of `promise_own_token_repeat_refused` took any key, for as long as the catalog kept the receipt.

**Fix.** Such a request is refused unless its key has 16 bytes, and its reply is given for 10 minutes, by the brokers' clocks.
Whoever sees the whole request in that time still gets the reply, since nothing tells it from the sender.

**Test.** `a_replaced_token_fetches_the_new_one_only_with_a_key_that_cannot_be_guessed` and
`a_replaced_token_opens_its_reply_only_for_a_while`.

**Cost.** A new refusal, and a later repeat gets 401.
