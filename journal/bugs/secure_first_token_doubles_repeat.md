# A repeat counted twice once the brokers asked for a token

**How it showed.** Producers already sent the admin's token, and the broker was restarted with `--admin-token-file`. Their repeats were
appended again, so 200 events counted as 400.

**Found by** a tester of [the fix for claimed names](secure_claimed_name_doubles_repeat.md), with which it came.

**Cause.** The log kept the receipts of a cluster without users apart from the admin's.

**Fix.** They are the admin's, whose rights every client of such a cluster has.

**Test.** The script.

**Cost.** None. A producer that changes to a named user's token is that user's producer from then on, and must have no append in doubt.
