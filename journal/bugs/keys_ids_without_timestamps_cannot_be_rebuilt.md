# Ids without timestamps cannot be rebuilt

**How it showed.** if Kafka records have no timestamps, a lost merged file of ids is not rebuilt from the log, and the partition waits for an
operator; 0.4.0 rebuilt it.

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: such records count as logged when they are read. `IdWindow::merge` in crates/catalog/src/id_window.rs keeps only the last
input's `read_at`, so `rebuild_ids` in crates/ingest/src/repair.rs finds another `oldest` time, and says that the events give other rows now.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
