# Erased value stays in sys queries

**How it showed.** On a quiet broker, sys.queries keeps the text of a query that named an erased value without any limit of time.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: crates/api/src/running.rs (`MAX_ENDED_QUERIES`) drops an ended query only for a newer one, and neither by its age nor after a
deletion.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
