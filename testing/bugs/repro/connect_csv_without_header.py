"""CSV without a header loses its first row and loads as nulls, if its time is not in the file, as under `day=2026-01-05/`.

Promise: README, promise 7; docs/guides/loading.md: a load is refused if nothing shows that line 1 is a header.
Cause: a header was checked only for the time's field, and then for any cell that the table reads, as a column from `$` reads all.
Right: the load is refused, into a declared table and into a new one. A real header loads, at worst with `--header`.
"""
import os

from _connect_kit import SMALL, said
from harness import Cluster, promised, run

COLUMNS = {"__time": {"type": "timestamp", "from": "day"}, "source": "string", "campaign": "string", "clicks": "long"}
WHOLE = {"raw": {"type": "json", "from": "$"}}
ROWS = "search,winter,7\nsearch,summer,9\n"
# None is a new table. A line that is no header must be refused, and one that is unproven until --header is given.
CASES = [
    *((columns, line, ROWS, "none") for columns in (COLUMNS, COLUMNS | WHOLE, None) for line in ("mail,spring,500", "campaign,spring,500", "mail,spring,")),
    ({"__time": COLUMNS["__time"], **WHOLE}, "mail,spring,500", ROWS, "none"),
    (None, 'mail,"1,249.50"', 'search,"2,000.00"\n', "none"),
    (None, "DE,Berlin", "FR,Paris\nIT,Rome\n", "none"),
    *((columns, "source,campaign,clicks", ROWS, "proven") for columns in (COLUMNS, COLUMNS | WHOLE, None)),
    (COLUMNS, "source,campaign", "search,winter\nsearch,summer\n", "proven"),
    (COLUMNS, "source,campaign,clicks,cost", ROWS.replace("\n", ",1\n"), "proven"),
    (COLUMNS, "source,campaign,views", ROWS, "unproven"),
    (None, "source,campaign,2025", ROWS, "unproven"),
]


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        for number, (columns, line, rows, header) in enumerate(CASES):
            table = f"t{number}"
            if columns:
                c.create(table, columns)
            os.makedirs(f"{c.dir}/{table}/day=2026-01-05")
            c.file(f"{table}/day=2026-01-05/part-00000.csv", f"{line}\n{rows}")
            done = c.cli("load", table, f"{c.dir}/{table}", check=False)
            if header != "proven":
                stored = c.sql(f"SELECT * FROM {table}")[1].get("rows")
                promised(done.returncode == 1 and "--header" in done.stderr and not stored, f"{line!r} gives {stored}: {said(done)}")
            if header == "unproven":
                done = c.cli("load", table, f"{c.dir}/{table}", "--header", check=False)
            if header != "none":
                stored = c.sql(f"SELECT source, campaign FROM {table} ORDER BY 2")[1].get("rows")
                promised(stored == [["search", "summer"], ["search", "winter"]], f"{line!r} gives {stored}: {said(done)}")


run(main)
