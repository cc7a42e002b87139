# PostgreSQL's numbers over its protocol

**The problem.** A trial with Superset and with Grafana's macros found two silent differences from PostgreSQL 15. `ROUND(SUM(micros) / 1000000, 2)` was 1 and not 1.75.
`FLOOR(EXTRACT(EPOCH FROM t) / 0.2) * 0.2` gave whole seconds, each with five times the count. Both followed the manual, but a tool that takes Baton for PostgreSQL
writes them without its user seeing them.

The class is every value that is a `BIGINT` here and no integer there: a `SUM` of `bigint`s, `EXTRACT` and `DATE_PART`, and `FLOOR`, `CEIL`, `ROUND`, `TRUNC` and `DIV` of longs.

**The rule.** Over PostgreSQL's protocol, a quotient of these keeps its fraction, and a cast to an integer rounds it. The fields have PostgreSQL's values.

| Option | Verdict |
|---|---|
| Change the meaning on every route | No. Druid's clients expect longs, and every stored summary and formula with such a quotient would change |
| Refuse these quotients | No. The tools write them, so their users cannot mend them |
| Make these values doubles at once | No. A sum would lose its digits from 2^53 on, and no summary of longs would be found |
| A real decimal type | Not built. Scans, results and all three protocols would need it. It is the only way to more than 16 digits in a quotient |
| **Keep them longs until they are divided** | Chosen. Scans and summaries see what they saw before, unless the answer has to differ |

## What the comparison with PostgreSQL needed

- **`SUM(CASE WHEN won THEN 1 ELSE 0 END) / COUNT(*)` is 0 there,** since a sum of `integer`s is a `bigint`. So each number has a few flags for its type in PostgreSQL. The notes that
  carry `JSON_VALUE` through subqueries carry these too. Only a text that divides or casts pays for them.
- **Doubles put some times into the wrong bucket.** 1767225600.6 / 0.2 is a little less than a whole number. So a chain of constants around a long becomes one ratio, and is divided once.
  `FLOOR` of that is computed on longs. The first version did so only in place, and the comparison found the wrong buckets again above a subquery or a `MAX`. So a flag
  says which doubles are seconds, and those become their milliseconds again.
- **`FLOOR(EXTRACT(MINUTE FROM t) / 5) * INTERVAL '5 minutes'` must go on working,** and an interval takes only a long. So `FLOOR` of such a quotient is a long again.
- **Grafana's buckets must still find summaries.** Where the other dialects have a form with the same value, the ratio is written in that form, as for `FLOOR(EXTRACT(EPOCH FROM t) / 60)`.
- **A condition on `EXTRACT(EPOCH FROM __time)` must still limit what is read.** So one that has a constant bound becomes a comparison of times.
- **A view records its dialect,** so it gives every reader the same rows. That field needs format 11, and a server of 0.4.1 could not plan the new forms. So the dialect begins at the finish of the upgrade.

## Still different

- A cast of an ordinary double to an integer truncates, also that of an `AVG`. To round those would change the keys of stored summaries.
- `DATE_PART` and `FLOOR` of a `bigint` are doubles there, whose halves are rounded to even. Here all halves go away from zero.
- A `TIMESTAMP '...'` is an instant here, so outside UTC its `EPOCH` differs.
- Table files are in Baton's dialect. A summary whose key is a truncated quotient, such as `EXTRACT(HOUR FROM t) / 6`, is read over this protocol by `FLOOR(EXTRACT(HOUR FROM t) / 6)` or by `DIV`.
  The query that `rows_gone` quotes is in Baton's dialect too.

**Tests.** `testing/bugs/repro/clients_postgres_numbers_differ.py` asks a real PostgreSQL and Baton for 45 values in up to 19 uses each, in place and through a subquery, and compares every cell.
It also reads views of both dialects and rolled-up days. `upgrade_stored_sql_keeps_its_meaning.py` does so across an upgrade from 0.4.1.
