# The benchmark and the audit of a portal

**The problem.** `baton bench` asked bare aggregates as an admin, which is the one shape that was fast. Real dashboards have tenants under a row filter, joins of
a table that changes, and events that come twice. Making that load is easy. Judging it is not, since an answer under a row filter names no offsets,
and no answer says which revision of the joined table it read.

## Which state an answer is of

| Option | Why not, or why |
|---|---|
| Ask each sampled query again as an admin | Both answers could be wrong alike, and the second is of a later version. Not built |
| Search the offsets between two probes | That is exponential in the partitions. Not built |
| **Take the offsets and the revision from probes, by the answer's version** | Chosen. The probe of visibility already sees about 20 versions a second |

If no probe saw the version, each value must lie between those of the nearest two, and the order and the cut of a top-N must be possible. That is weaker, so such answers
are counted. With 4 partitions, none of 33 needed it. With many partitions versions come faster, and more will; that has not been measured.

## Other choices

- **Repeats** stay a pure function of the offset. A slot copies an earlier event of its partition, unless that one is a repeat itself, so the oracle follows no chain.
- **The labels** are replaced whole, since there are no tables with a key. With 100,000 tenants they have 2.2 million rows.
- **Only advertisers are tenants.** A second row filter, by publisher, would measure the path for filters that are not on the tenant column.
- **Each viewer has its own `sub`.** With one for each tenant, the largest would have several percent of all dashboards under one limit.

## The audit

It has no generator to replay, and under faults probes fail just when they matter. So its data describe themselves: each record of a batch has its own bit in `v`, and
a sum by batch lists exactly the records that were counted. A repeat shares only the id with its original, so the listing also shows which of the two was kept.
Totals by label alone can only be held between bounds: in the first run, 12 of 3,546 had bounds that met.
Seven wrongs were planted by hand in that record, such as a lost group, a kept repeat and another tenant's label, and each was found.

| Binary, and flags | Faults | Tenants' answers | Of those, without etcd's quorum | Repeats to be dropped | Verdict |
|---|---|---|---|---|---|
| b73eb44, `--etcd` | 58 | 9,544 | 693 | 11,362 | No wrong answer, but it **failed**: an etcd member was never replaced. The audit had sent Baton's token to etcd, which refused it |
| 422d677, `--etcd`, with the same seed | 63 | 2,068 | 200 | 2,453 | Held |
| 716d079, `--etcd` | 48 | 2,758 | 468 | 3,394 | Held |
| 716d079, `--s3` | 35 | 1,415 | 0 | 2,100 | Held |
