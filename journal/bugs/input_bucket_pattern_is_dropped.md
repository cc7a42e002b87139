# A bucket's address with an invalid pattern loaded the whole folder

**How it showed.** `s3://b/exports/eu-**.ndjson` loaded every object in and below `exports`.

**Found by** a tester of the clients and of loads.

**Cause.** A pattern that could not be parsed counted as no pattern.

**Fix.** Such an address is refused.

**Test.** The script.

**Cost.** None.
