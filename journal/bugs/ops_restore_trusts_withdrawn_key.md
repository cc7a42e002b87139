# Restore trusts withdrawn key

**How it showed.** After a restore, tokens of a key that its issuer had withdrawn were accepted for 30 s.

**Found by** an independent test of the operator's tools.

**Cause.** A broker slept before its first fetch, and the restored catalog had the old keys. The same went for a start after any long outage.

**Fix.** A broker fetches all keys as soon as it has the catalog. Until that round has ended, a signed token waits for a fetch from its own issuer.

**Test.** The script of this name.

**Cost.** In a broker's first moments, a signed token can wait for up to 5 s. If the issuer is down, the known keys stay.
