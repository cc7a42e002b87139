# The repeat of a request for one's own new token got 401

**How it showed.** An admin who replaced its own token and lost the reply was locked out. The repeat of dropping oneself got 401
too.

**Found by** the search for bugs at 665e1bf.

**Cause.** The token was checked before the key was looked up.

**Fix.** For these two requests a token that has ended may still open its own receipt, which takes the same token, key and
request.

**Test.** The script.

**Cost.** Whoever has both the old token and the key can learn the new token for a while; see `ended_token_reveals_the_new_one`.
