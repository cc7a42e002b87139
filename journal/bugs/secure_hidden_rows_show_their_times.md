# A row filter did not hide when the other rows are

**How it showed.** Two tables that differ only in hidden rows gave a user other intervals in `missing`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Files are shared by all tenants. The catalog knows the time that a file covers, but not whose rows it has.

**Fix.** The scans of a user with a row filter are refused for all the time that would
be gone if every rolled-up hour had rows (`Table::possibly_gone`), so narrow windows find nothing either. If a file cannot be read,
the scan's whole window is named.

**What is left.** A file that cannot be read may hold the user's rows, so the windows that touch it must fail, and narrower ones find its
time while it is away. Failing every query of the table instead would let one lost file end all tenants' service. `rows_gone` begins with a
table's first leaf, since queries without a window would otherwise fail from its first day. How rows are divided among files
[follows from all of them](secure_files_are_cut_at_hidden_values.md), and [offsets count all events](secure_offsets_count_hidden_events.md).
[SECURITY.md](../../SECURITY.md) lists these.

**Test.** The script, `catalog/tests/erasure.rs` and `commands/secured.rs`.

**Cost.** Under a row filter, rolled-up time without rows gives `rows_gone`. A partial answer has no rows of
a window with an unreadable file.
