# A new label on an issuer's key broke its open sessions

**How it showed.** After a key's `x5t` had changed, open sessions got errors, while new ones with the same token worked.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `require_trusted` compared the whole text of the JSON Web Key.

**Fix.** `keys::is_among` compares the key's numbers where the texts differ.

**Test.** The script of this name.

**Cost.** A token that was verified before such a change has the keys parsed for each request. Not measured.
