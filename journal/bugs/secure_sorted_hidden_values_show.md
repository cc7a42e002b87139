# An error told where hidden values lie among a user's own

**How it showed.** In a table sorted by `email`, a user with two rows got "division by zero" if the hidden addresses began with `a` or `z`,
and "arithmetic overflows" if with `m`. A user who may also write chooses those two rows, and so can search for a hidden value.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A copy of the user's rows had those among a fixed number of the file's rows. Rows that share a copy are evaluated and priced together.

**Fix.** A scan searches on until it has a number of the user's own rows: 1,024 at first, and then twice as many each time. Threads no longer
divide a file among them under a row filter, since hidden rows would decide where.

**Test.** The script, and `scan/tests/generated/row_filters.rs`.

**Cost.** Under a row filter, a scan uses no more threads than it has files. For a tenant with 540,000 of 900,000 rows, on four threads
of a busy machine, that made the slowest of twelve queries take 0.8 to 2.1 s in place of 0.4 s. The newest 100 rows took 5 to 15 ms in place of 50.
Where files themselves are cut
[still depends on all rows](secure_files_are_cut_at_hidden_values.md).
