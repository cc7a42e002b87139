# Nodes started on an empty catalog, and answered 503

**How it showed.** The commits were removed from a cluster in which no client had changed anything, or whose notes were gone too.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only the note of a confirmed change was held against the catalog's head.

**Fix.** An empty catalog is refused if deep storage has a snapshot of it.

**Test.** `an_empty_catalog_is_refused_though_no_change_was_confirmed`.

**Cost.** One more listing when a coordinator or a broker starts.
