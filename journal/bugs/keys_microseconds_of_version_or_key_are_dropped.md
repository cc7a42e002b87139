# Microseconds of version or key are dropped

**How it showed.** A timestamp in a version or key silently loses its microseconds, so an older change wins or two rows become one (arguable:
table-file.md says that finer digits are dropped).

**Found by** a later independent test of the clients and connectors.

**Cause.** By reading: `Input::convert` in crates/decode/src/cell.rs cuts a time to milliseconds, also where rows are ranked or told apart by it.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
