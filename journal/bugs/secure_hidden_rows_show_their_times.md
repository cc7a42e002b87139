# A row filter does not hide when the other rows are, nor how many (open)

**How it showed.** Two tables that differ only in hidden rows give a user other intervals in `missing`, and other `as_of.offsets`.

**Cause.** Files and logs are shared by all tenants. The catalog knows the time that a file covers, but not whose rows it has.

**Why it stays.** A file that cannot be read may hold the user's rows, and nothing else can say whether it does. So `missing` must name at
least its time. Naming the query's whole window would hide which time that is, but not that there is such a file, and would leave
a partial answer without any rows. Offsets say which of a writer's appends an answer counts, and they are those of the shared log.

How rows are divided among files also follows from all of them, and for a dense day from the values of the first sort column. Within a
file [that no longer shows](secure_sorted_hidden_values_show.md). Hiding all of it takes files and a log for each tenant, which is a table of its own.

**Test.** The script, which is expected to fail.

**Cost.** None.
