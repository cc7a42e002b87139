# An expired token ran further statements

**How it showed.** The later statements of one text ran after the token had expired.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Expiry was checked once for each message.

**Fix.** `Session::simple` checks it before each statement.

**Test.** The script of this name.

**Cost.** Not measured.
