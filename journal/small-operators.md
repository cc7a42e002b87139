# The operators above a panel's scans

**The problem.** With all its scans in the cache, a panel with a join or a window took 4 to 8 times the CPU of a plain one. The aim is 1.5 times.
Even a window over 24 rows took 0.7 ms more, so the cost was fixed, and not for each row. Each query cloned the logical plan, had DataFusion
choose and build its operators, made a runtime and a task context, and went to another thread and back.

| Option | Why or why not |
|---|---|
| Cache DataFusion's physical plan, and reset it for each query | Not built. A reset makes every operator anew, each registers its metrics and memory again, and a join hashes a dimension of 40,000 rows every time |
| Cache the final rows, for as long as the scans' results are the same | Not built. It would win the benchmark below, whose panels repeat many times a second. A real panel is asked every 30 s, and by then its rows have changed |
| **Compile the logical plan once into steps over whole batches** | Chosen (`sql/src/run/direct`) |

The steps keep DataFusion's expressions, accumulators, grouping and window functions. Only the join, the sort and the plumbing are ours.

- **Each step pays before it works,** by the rows that it really has. So a plan needs no bound on what its joins give. It starts on the thread of its
  connection, goes on from the same step on one of the engine's, and only then is left to DataFusion.
- **A dimension's hash table is cached by the addresses of its key arrays.** The broker returns the same arrays while a result is unchanged, so the cache
  needs no versions, and knows nothing of row filters. A weak pointer keeps an address from being used again.
- **Errors are left to DataFusion.** Under a `LIMIT` it may never reach a row that fails, and a whole batch does.
- **Sorts are stable,** so two windows by the same keys agree on ties.

Small test tables would now never reach DataFusion's operators, which large inputs still get. So `"join_rewrites": false` also turns the steps off,
and the cases and the generators ask both ways.

## Figures

`scripts/python scripts/time-panels BATON`, on 32 EPYC cores that ran nothing else, with the commits in turn. These are microseconds of all processes
for one query, beside 2,000 events/s. A twin reads copies of the dimension's columns in the facts, or is the subquery's plain part.

| Panel | 720d608 | b367f1a | Its twin at b367f1a | Ratio |
|---|---|---|---|---|
| A series, by a dimension's condition | 1,597; 934; 1,725 | 390; 405; 400 | 251; 251; 258 | 1.55; 1.61; 1.55 |
| A league table with labels | 1,420; 923; 1,578 | 372; 383; 389 | 257; 247; 259 | 1.45; 1.55; 1.50 |
| A left join of all 40,000 stores | 2,036; 1,200; 2,034 | 386; 379; 401 | 245; 249; 252 | 1.58; 1.52; 1.59 |
| Two dimensions | 1,545; 994; 1,670 | 382; 384; 403 | 252; 254; 282 | 1.52; 1.51; 1.43 |
| A running sum | 847; 944; 1,092 | 342; 342; 336 | 249; 268; 255 | 1.37; 1.28; 1.32 |
| `IN (SELECT ... LIMIT 3)` | 1,089; 1,594; 1,544 | 370; 396; 397 | 254; 254; 263 | 1.46; 1.56; 1.51 |

The twins took 187 to 277 at 720d608, so they have not become slower. What is left is flat: in the league table's profile Arrow's and DataFusion's kernels have 16%,
the allocator 14%, and listing and sorting the keys of the filter 4%. The limit is about one more cached scan for each dimension.
