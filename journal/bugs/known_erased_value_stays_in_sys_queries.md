# Erased value stays in sys queries

**How it showed.** On a quiet broker, sys.queries keeps the text of a query that named an erased value without any limit of time.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: crates/api/src/running.rs (`MAX_ENDED_QUERIES`) drops an ended query only for a newer one, and neither by its age nor after a
deletion.

**Fix.** An ended query leaves `sys.queries` after `--query-log-retention`, by measured time. The broker's other caches had no limit either. A cached
window now goes within an hour of its 24th, and look-ups, erased rows, plans, key indexes and idle workers go daily. The count of a dry run, which
names the value that is about to be erased, no longer enters the query log.

Emptying the caches at each deletion was rejected, since a steady stream of erasures would leave dashboards without any.

**Test.** The script of this name. The daily emptying has no test on real processes.

**Cost.** Each broker plans its queries and builds its look-ups anew once a day.
