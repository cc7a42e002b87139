# 5,000 kept results stopped everybody's exports and INSERTs

**How it showed.** After one user's tenants had run 5,000 asynchronous queries, an admin's `INSERT` got a 429, although nothing ran.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Ended queries counted against the catalog's limit on records, and only an owner's own ones ever made room.

**Fix.** A record names its user. When the records are full, a new query takes the place of the oldest ended one of the user who has the most.
Refusing that user was turned down: its tenants could then not export for a day, and many users could still fill the catalog.

**Test.** The script of this name, and the tests in `catalog/src/long_query.rs`.

**Cost.** Beyond 5,000, results go before their 24 hours are over. It needs format 10. Speed not measured.
