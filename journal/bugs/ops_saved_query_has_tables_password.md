# Saved query has tables password

**How it showed.** Any asynchronous query put every table's Kafka password under `results` in deep storage.

**Found by** following up a lead of the independent search for bugs.

**Cause.** The query is saved with its whole catalog, so that another broker can take it over.

**Fix.** The saved catalog has no credentials and no former definitions. A broker that takes the query over puts in the present credentials, which it
needs to check freshness. At first each query copied every definition before it had its turn to be saved, which `secure_async_copies_catalog` caught.

**Test.** The script of this name.

**Cost.** None.
