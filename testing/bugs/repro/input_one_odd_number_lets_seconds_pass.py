#!/usr/bin/env python3
"""One odd number, or another file of early milliseconds, lets a load store any number of epoch seconds in January 1970.

Promise: README, never silently wrong; table-file.md: a load is refused if a column's numbers look like epoch seconds.
Cause: `TimeNumbers::are_early_millis` in types/src/time_numbers.rs lets one number that is milliseconds of before 1978 speak for all others, in
all files. Seconds with a digit too many, or of after 2199, are such a number. The earlier check refused each of these loads.
Right: a refusal, as in the control, or the seconds' true times. With the format epoch_ms, all are milliseconds.
"""
from _input import *

SECONDS = [1709625601 + 7 * n for n in range(3000)]
BIRTHS = [(365 * years + 100) * DAY for years in range(3, 40)]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def misread(table, *files, **options):
            c.create(table, {"at": {"type": "timestamp", **options}}, replicas=1)
            text = lambda cells: "__time,at\n" + "".join(f"2024-03-05T08:00:00Z,{cell}\n" for cell in cells)
            c.cli("load", table, *(c.file(f"{n}.csv", text(cells)) for n, cells in enumerate(files)), check=False)
            return count(c, table, "\"at\" BETWEEN TIMESTAMP '1970-01-20' AND TIMESTAMP '1970-01-21'")

        need(misread("control", SECONDS) == 0, "seconds alone were stored in 1970")
        for number, odd in enumerate([17096256011, 10422432000, -62135600400]):
            promised((wrong := misread(f"t{number}", SECONDS + [odd])) == 0, f"before one {odd}, {wrong} epoch seconds were stored in January 1970")
        promised((wrong := misread("files", BIRTHS, SECONDS)) == 0, f"beside a file of milliseconds, a file of {wrong} seconds was stored in January 1970")
        many = [(365 * 3 + n) * DAY + 1 for n in range(5000)]
        mixes = {"late": [[0] * 1000 + SECONDS + [17096256011] * 4000], "first": [SECONDS + many], "other": [many, [0] * 1000 + SECONDS], "even": [[1728000000, 1731600000]]}
        for table, files in mixes.items():
            promised((wrong := misread(table, *files)) == 0 == count(c, table), f"in {table}, {wrong} epoch seconds were stored in January 1970")
        promised(misread("births", many + SECONDS[:9], format="epoch_ms") == 9, "dates of birth were refused for a few in January 1970")

        millis = {"type": "timestamp", "format": "epoch_ms"}
        rows = [{"__time": "2024-03-05T08:00:00Z", "at": cell, "n": 1} for cell in [1709625601000] + SECONDS]
        path = c.file("rows.ndjson", "".join(json.dumps(row) + "\n" for row in rows))
        computed = lambda sql, **options: {"at": {"type": "timestamp", "as": sql, **options}, "n": "long"}
        converted = """CASE WHEN "at" < TIMESTAMP '1971-01-01' THEN MILLIS_TO_TIMESTAMP(TIMESTAMP_TO_MILLIS("at") * 1000) ELSE "at" END"""
        c.create("converted", computed(converted, **millis), replicas=1)
        c.create("rounded", computed("""DATE_TRUNC('day', "at")"""), replicas=1)
        c.create("dropped", {"at": millis, "n": "long"}, replicas=1, source={"where": """"at" > TIMESTAMP '2000-01-01'"""})
        for table, stored in ("converted", len(rows)), ("rounded", 0), ("dropped", 1):
            said = c.cli("load", table, path, "--holds", "events", check=False).stderr
            promised(count(c, table) == stored == count(c, table, "EXTRACT(YEAR FROM \"at\") = 2024"), f"{table} has {count(c, table)} rows after {said}")

        for number, zero in enumerate([-3600, 28800]):
            done = c.cli("load", f"zone{number}", c.file("zone.csv", "__time\n" + "".join(f"{cell}\n" for cell in SECONDS + [zero])), check=False)
            promised(done.returncode == 0, f"inferred seconds beside one {zero} got {done.stderr}")


run(main)
