# A change that was confirmed only to its repeat could be lost without a word

**How it showed.** A deletion was committed, but could not be noted, and got a 503. Its repeat got a 200. The catalog then lost its newest
commits, and the cluster started and counted the erased row.

**Found by** a tester of the core.

**Cause.** Only the leader [noted a version](known_catalog_goes_back.md). A repeat is answered by a broker, from the receipt in the catalog.

**Fix.** That broker notes the receipt's version before it replies. Every other reply to a change comes from the leader, also when it changes nothing.

**Test.** `testing/bugs/repro/durable_repeated_change_is_not_noted.py`.

**Cost.** A repeat writes up to three empty files, and gets a 503 if neither deep storage nor the broker's folder takes one.
