# A tenant's scans run in place

**The problem.** Under a row filter, all that a user wrote ran on [copies of that user's rows](row-filters.md). That cost 2 to 16 times the CPU
of the same `WHERE` for a group-by, and up to 145 times for a look-up. The roofline is the admin's scan, which reads the same bytes.
But its speed comes from dictionaries, bounds and indexes that cover all rows, and nothing that the user sees may depend on a hidden value.

## What a scan in place could tell, and what stops it

| Through | What is done (`scan/src`) |
|---|---|
| Skipping a block by its bounds | Only blocks in which the row filter holds for every row are pruned. Others are compared without a branch on the constant (`select/own_blocks.rs`) |
| Finding a string's code | It is found among the user's own rows (`select/blind.rs`) |
| An index | Each block has a Bloom filter instead (`segment/src/block_filters.rs`) |
| Refusals and the length of steps, which went by a file's longest value | A scan is priced for strings of 1,024 or 128 bytes. Own rows with longer ones go to a copy (`select/price.rs`) |
| The last digits of a sum, and which error comes first | A batch has 1,024 own rows wherever blocks end (`fold/own_rows/row_set.rs`) |
| Shortcuts by a column's bounds, such as "`x + c` cannot overflow" | They are off. A search for `c` would have found the greatest hidden value |
| The memory at which a scan is too large | A dictionary of groups is counted by its values, and no longer by the room that it has made |
| Hashes of strings that earlier scans cached | Only a complete table is used |
| The order of groups, which showed which levels of a summary were worth keeping | Groups without `ORDER BY` are ordered by their keys. The test of twin tables found this one: 9 of its 800 replies differed |

None of this needs a tenant column. That only gives a tenant whole blocks, and files of its own. So any row filter is now cheap, and the plan to keep an
unencoded copy for other filters was dropped.

## Finding a constant

| Option | Why or why not |
|---|---|
| Search the shared dictionary, and compare an absent value with a stand-in code | The first plan. But two searches in one scan touch the same pages until a hidden value parts their paths, and each page is checked for rot in 0.5 µs. That would give away the dictionary's median, then its quartiles. Not built |
| Decode each of the user's distinct values | About 1 ns a row and 30 ns a value, where comparing packed codes takes under 0.1 ns. It serves lists of over 16 strings and most `LIKE`s |
| **Narrow the range of possible codes by the user's own rows** | Chosen. Like quickselect, it decodes about 2 ln n values, and the pass that finds the next one is the comparison itself |

## Look-ups

| Option | Why or why not |
|---|---|
| The shared index, padded to its longest list | Its search has the same fault. And a value with over 3% of the rows has no list, so the time would tell of it. Not built |
| An index for each tenant | About 25 µs for each run of a tenant's rows, by estimate, and 3 bytes a row. Not built |
| Filters that a server builds in memory when first asked | 50 ns a row at the first look-up, where a scan takes 0.3. Not built |
| **A stored Bloom filter for each block, transposed** | Chosen. Four cache lines answer for 512 blocks, and their addresses follow from the sought value alone. It costs 1.5 bytes a row for each index |

## Cuts

A file is cut between tenants, unless one alone is too large. Rewriting older files one by one would have kept their cuts, so the files of one job or load that
overlap in time are rewritten together (`coordinator/src/upkeep/regroup.rs`). A cut stays if one of those files is purged before that, or if they span over a day and outgrow a job's memory.

## What it costs

CPU time of all nodes under a row filter, divided by that of an admin with the same condition, from `scripts/tenant-cost`: six million rows of 100,000 tenants, no summaries
and no cache. This is one run on a busy machine, where equal work differed by up to a tenth, and in short queries by more.

| | A fifth of the rows | One in 1,400 | One in 300,000 | `device <> 'tv'` |
|---|---|---|---|---|
| Seven group-bys, geometric mean | 1.12 | 1.00 | 0.98 | 1.12 |
| The top of 20,000 pages | 1.23 | 0.94 | 1.08 | 1.21 |
| `page LIKE '%7%'`, by `UPPER(device)` | 1.39 | 1.17 | 1.05 | 1.29 |
| An indexed string | 1.31 | 1.35 | 1.00 | |
| An indexed long | 1.05 | 0.45 | 0.97 | |
| The newest 20 rows | 0.21 | 1.16 | 0.98 | |

The aims were 1.2 for tenants and 2.5 for other filters. A second run gave 1.20, 1.33 and 1.19 for the large tenant's three misses. Their likely causes were not profiled: an admin's
scan uses the vocabularies that all scans share, and searches a whole dictionary for a pattern at once.

Queries that the design was not tried on did worse. These are for a tenant with a fifth of two million rows, whose column was a string that tuning had found:

| Query | Ratio | What the tenant lacks |
|---|---|---|
| Two that tuned summaries answer | 0.99 and 1.03 | |
| A join to 50,000 users | 1.09 | |
| The five costliest rows; a look-up by a tuned index | 1.23; 1.29 | |
| `MIN` and `MAX` alone; filtered aggregates | 1.28; 1.31 | Blocks' bounds, and comparisons of packed blocks |
| The top of 400,000 ids; their exact count | 1.55; 1.64 | Partitioned tables of codes, and the dictionary's forecast of the groups. Both would let its size decide how sums are divided |

For 10,000 look-ups of hidden and of absent values, Mann and Whitney's z was -0.41. A first try gave 2.06. It repeated 20 values of each kind, so its requests were not independent:
each value has its own false positives among the tenant's blocks.

Three runs of 716d079 on eight quiet EPYC cores gave these geometric means, with the worst query of any run:

| | Group-bys | Look-ups |
|---|---|---|
| A large tenant | 1.14; 1.14; 1.15 (1.44) | 0.62; 0.56; 0.55 (1.45) |
| A middling one | 1.03; 1.02; 1.05 (1.19) | 1.10; 1.16; 1.14 (1.61) |
| A tiny one | 0.92; 0.98; 1.02 (1.16) | 1.05; 1.11; 1.04 (1.39) |
| A filter on another column | 1.10; 1.12; 1.14 (1.33) | |

`z` was 1.48, -0.02 and -0.74. 720d608 did not finish the script in the 100 s that it was given.

## The length of hidden strings

At first a tenant's values were measured only in columns whose longest value was over 128 or 1,024 bytes, so the time showed whether a hidden one was.
Reading for other uses of that length found four more: whether a small scan stays on its caller's thread, the memory that a lane reports (and so how many lanes run),
whether an expression gets a table of its results, and the pace at which the table of hashes is filled. None of the five depends on it now.

| Option | Why or why not |
|---|---|
| A bitmap of the long codes, made once for each open column | Making it only where there are any is the same leak, once. Making it always has a tiny tenant decode everybody's strings. Not built |
| Notice a long value when it is decoded | By then a batch is half added to the groups. Not built |
| **Always measure the tenant's own values** | Chosen. A length needs no decoding, unless the value has more symbols than an eighth of the limit. A code that was measured costs one bit test a row |

## Answers that do not depend on files

Moving the cuts never ended the leak: a rewrite takes time, can fail, and helps only filters that name one tenant. So the answer itself no longer depends on them.

| Option | Why or why not |
|---|---|
| Round a tenant's sums to fewer digits | Values that cancel, such as 1e16, 1 and -1e16, move the error into the first digit. Not built |
| Compensated sums | They are nearer, but still depend on the order. Not built |
| A fixed-point accumulator over all exponents | 272 bytes for each group. Not built |
| **128 bits and an exponent, which grow into a big integer** | Chosen (`scan/src/sketch/exact.rs`). Variances keep exact sums of products, and are centred at the end |
| Exact sums in summaries | It needs a new stored form, and old summaries would still leak. At first such scans read the rows instead, except in rolled-up days. [It was built later](tools-cliffs.md#exact-sums-in-summaries) |

Rows without an order are sorted by their values, time first, and a `LIMIT` keeps the least. Twin tables differed in all of 12 queries before, and in none after.

## Traces that other promises need

These were reasoned from the promises, and no change was tried.

| Trace | Why it stays |
|---|---|
| `as_of.version` | Clients compare it with the version of an acknowledged change, and across brokers and users. It must pass each commit that may hold one of the user's rows, and the catalog does not know which do. A number that advances only with time would hide the count, but be another protocol |
| `stale` | The waiting events have not been decoded, so nothing knows whose they are. Twin logs whose one waiting event is the user's or not look alike to a broker, and one of them must be reported |
| `rows_gone` | Under a row filter it already names all time that may have been rolled up, with rows or without (`possibly_gone`) |
| An unreadable file | Likewise: it may hold the user's rows, and an answer is never silently partial. A file whose bounds exclude the tenant is not read |
| Time, by the number of hidden rows | A filter on any column must look at each row. Only files of its own spare a tenant that, and a tenant column gives those |
| Tuning's choices | A layout that makes others' queries faster makes the same query of this user faster, which is what a guess measures. Writers must sort their files by it. `"tuning": "off"` ends both |

## What is left

- Tenants get no estimates. A level could be chosen from their own rows, but the bounds go by the table's greatest values.
- A rolled-up day's sums of doubles were made from all rows together, so their last digits depend on where blocks end.
- **One hidden value can change how a column is compressed,** and so a query's time: an id of another length turns a dictionary of ids into one of symbols. A list of exceptions would end that case, but not the class.
  One value also sets a block's bit width, whether doubles are scaled, and whether strings go into pages. Any encoding that is chosen from shared rows has such a step. What would end it is a fixed encoding, at
  [three times the bytes for ids](compression.md), or dictionaries and blocks for each tenant, which no other row filter can have. This was reasoned, not measured, and has not been checked independently.
