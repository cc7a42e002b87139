# Asynchronous queries copied the catalog all at once

**How it showed.** With a catalog of 63 MB, one reader's 16 queries killed a broker of 1 GiB.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each query encoded its pinned catalog on a thread of its own, uncounted. A takeover decoded one for each query.

**Fix.** Queries are saved one at a time. A takeover first reserves memory for its catalog, or leaves the query to other brokers.

**Test.** The script.

**Cost.** A query may be saved later, and fails with its broker until then. A broker that is short of memory takes no query over.
Not measured.
