# An error told where hidden values lie among a user's own

**How it showed.** In a table sorted by `email`, a user with two rows got "division by zero" if the hidden addresses began with `a` or `z`,
and "arithmetic overflows" if with `m`. A user who may also write chooses those two rows, and so can search for a hidden value.

**Cause.** A copy of the user's rows had those among a fixed number of the file's rows. Rows that share a copy are evaluated and priced together.

**Fix.** A scan searches on until it has a number of the user's own rows: 1,024 at first, and then twice as many each time. Threads no longer
divide a file among them under a row filter, since hidden rows would decide where.

**Test.** The script, and `scan/tests/generated/row_filters.rs`.

**Cost.** Under a row filter, a scan uses no more threads than it has files. Where files themselves are cut
[still depends on all rows](secure_hidden_rows_show_their_times.md).
