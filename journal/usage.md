# What each tenant and each panel costs

**The problem.** In a trial of an ad exchange's first quarter, `sys.queries` held 3.6 s of history at 300 queries a second, without any CPU time. The query log is a sample of scans, names no subject, and held
7 of the 31 CPU seconds that some alerts took. So 100,000 tenants could not be charged, and nobody could find the panel that costs a thousand times the others.

## Counting CPU time

Users' limits already passed an account from thread to thread. A query's *meter* now travels with it (`types/src/cpu_usage.rs`), into worker processes too.

| Option | Why, or why not |
|---|---|
| Only the `cpu_us` in nodes' replies | It has no broker's time, and a query that times out costs nothing, although those are the dearest |
| Each node sums by account, and one broker collects that | It gives no figure for a query or a shape, admins have no account, and each request becomes an entry that must travel |
| **Replies, and nodes keep what no reply has told** | Chosen. A remainder of 1 ms or more is listed by query. A broker asks for those every 5 s, and only while it has slow, dear or failed queries |

Reading a thread's CPU clock is a system call. So there is one reading at each end of a poll of the client's connection, and all scopes inside share them. That also charges a query for its socket.

| CPU seconds of a series of queries | The processes, less their idling | `sys.usage` |
|---|--:|--:|
| Scans of half a second | 4.15 | 4.13 |
| Scans that time out | 3.94 | 3.87 |
| Uncached queries of 3 ms | 6.0 | 4.5 |
| Cached answers | 0.86 | 0.56 |
| Uncached, once a query also pays for up to 200 µs of its thread before its poll | 5.0 | 4.4 |
| Cached, likewise | 0.90 | 0.91 |

Each is one run at a low optimisation level on a busy machine, with one client. The first design missed the aim of a fifth for small queries, since it lacked the runtime's parking and waking of threads and the reading of replies.
Data nodes' own sockets are still left out, which may matter for wide queries of tiny pieces. **We have not compared the sums on many machines.** To try: let each node report its mean remainder for a request, and add that for each reply.

## Keeping the sums

| Option | Why, or why not |
|---|---|
| A hidden table that brokers load into | It would scale, with scans, compaction and retention. But each broker would commit twice a minute, and every list of tables, the status, restores and upgrades would need an exception. Not built |
| A file for each broker, as the query log has | Brokers' names come and go, so nothing would bound the sum of the files |
| **Parts that any broker merges into one base** | Chosen (`api/src/usage/archive.rs`). The base records each writer's last part, so a repeated or late write counts once. It needs no commit and no leader |

A bound in bytes and a row for each minute of a million subjects cannot both hold: that is 20 MB a minute. We chose to keep the sums. Old minutes become hours, days and months, and the column `minutes` says so.

| It meets | What happens | Test |
|---|---|---|
| Row filters | No costs, also after the filter has gone | `commands`, `signed::usage` |
| A user who is dropped and made again | The new one sees nothing of the old | The same |
| Erasure and retention | Texts go with `--query-log-retention`. Shapes have no values. A dry run's count is never kept | `usage_is_exact_through_restarts` |
| Restarts | SIGTERM saves. A kill loses what was not saved | The same, against the clients' own counts and the kernel's |
| Faults in mid-write, and merges that race | Each part counts once | `usage::tests`, on a store whose writes fail, or land late |
| A damaged file | `sys.usage` fails and names it. The history skips it | `usage::tests` |
| Deep storage is down | Counts wait in bounded memory. `sys.queries` answers after 2 s, with a row that says so | Only the first, in `usage::tests` |
| Upgrades | Both tables are refused until the finish, since older brokers count nothing | `upgrade_usage_waits_for_finish` |
| Restores, renames, keys, `dedupe` and roll-ups | Nothing here refers to a table or a version | None needed |

## What it costs

`scripts/time-usage` sends cached answers, which are the cheapest refreshes. In one profile of an optimised build, all functions of the meter, the fingerprint, the registry and the CPU clock had **3.3% of the broker's samples
with one subject, and 2.7% when each query had a new one.** That includes what limits and `sys.queries` took before, and lacks their allocations. The machine was too busy to compare two builds to within 3%.
Such an answer takes the broker 0.15 to 0.38 ms here, and a refresh of the production mix 1.6 ms, so there it is about 1%.
We ran 150,000 subjects and not a million. A broker keeps only the last half minute's in memory, so the cost of a query does not depend on their number.

| With 150,000 rows, which take 6.5 MB in deep storage | Time |
|---|--:|
| The ten dearest tenants, over HTTP; over PostgreSQL's protocol | 448 ms; 486 ms |
| A tenant's own rows | 34 ms |
| `sys.queries` | 12 ms |

## Still open

- **Every read of `sys.usage` reads all of it,** since system tables get no conditions. A portal should not offer it to each tenant at each page. A base that is sorted by owner could be read by range.
- The default bound holds about a million rows, so a million subjects keep their sums for one month only, unless the rows are copied to a table.
- A base that is too large for a smaller broker's memory is merged and read only by the larger ones.
- A query that fails or is cancelled has no phases of its run. Native queries' shapes all show as `{?}`, though their fingerprints differ.
