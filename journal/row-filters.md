# What a user with a row filter may learn

Most scans now [run in place](tenants.md). The copies that this page describes serve the rest.

**The problem.** A row filter used to be one more condition of the scan. But a scan is fast because it compares conditions with
dictionaries, bounds and indexes, and those cover everybody's rows. Twice, a user could read hidden values from what that changed: first
from statistics, and then from whether a costly condition was refused. Time, errors and `missing` told the same.

| Option | Why or why not |
|---|---|
| Close each channel as it is found | That is what had been done |
| Bind the user's conditions without folding, and price them by a fixed length | Every later shortcut, such as a path column, would have to remember the rule. A fixed length refuses ordinary queries, or bounds nothing |
| **Copy the rows that pass the row filter, and run all that the user wrote on the copy** | Chosen. The ordinary code runs, and has nothing hidden to look at |

`Filter::Restricted` has the row filter and the user's conditions apart. The broker and the reader of cold rows prune by the first alone.
A node selects a step's rows by it, copies the columns that the conditions read into a segment in memory, and selects there. It then
copies the other columns of those rows, and aggregates the second copy (`scan/src/fold/own_rows.rs`). Summaries are read in the same way.

A copy has a number of the user's own rows, and one thread reads a whole file. At first a copy had those of a fixed number of the file's
rows, which [told of the hidden values between them](bugs/secure_sorted_hidden_values_show.md).

## What it costs

Microseconds of CPU time for a tenant with a quarter of a file of two million rows, from
`cargo run --release -p baton-scan --example guard_cost`. The machine was busy, and the build had `opt-level = 2`.

| Scan | As a plain condition | Under a row filter |
|---|---|---|
| A sum | 233 | 2,184 |
| A sum by 200 strings | 1,158 | 4,953 |
| A sum where a string has one value | 207 | 2,420 |
| An indexed id that the tenant has | 18 | 32,700 to 41,100 |
| An indexed id that only a hidden row has | 15 | 31,200 to 44,900 |
| An indexed id that no row has | 7 | 33,700 to 37,000 |

So a copy takes about 4 ns for each value, and 70 ns for each distinct string. A look-up now reads all of the tenant's rows in its window, and
`JSON_VALUE` parses each value. Summaries and the brokers' caches serve as before.

## What is left

The last two rows, which give the range of four runs, were the timing channel. They now do the same work, and differ only by noise.
On a real cluster, 150 queries each for a value that a hidden row has and for one that no row has took 22.1 and 22.0 ms at the median.
A query's time still depends on how many
hidden rows lie among the user's own, and on how dictionaries are compressed.

Files hold all tenants' rows, so their times, and the order of rows within them, depend on how many hidden rows there are. Hiding that
would take files for each tenant, which is what a table of its own gives. [SECURITY.md](../SECURITY.md) lists where it shows.
