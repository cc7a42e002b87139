"""`1.250` and `1,250` in CSV are stored as their writer meant them, or the load is refused until their column has a `format`.

Promise: docs/guides/loading.md, "Decimal signs".
Cause: 0.4.1 weighed what other cells, columns and files had. Each case below fooled one version of that, in one way or the other.
Right: each load has the outcome that its case names, into a new table and into a declared one. With the format, it gives the meant values.
"""
import os
import re
from pathlib import Path

from _connect_kit import SMALL, said
from harness import Cluster, promised, run

POINT, COMMA = "1,234.5", "1.234,5"
# The separator, the cells of x, the format that its writer meant, and what other columns have. No such column may settle the sign.
UNCLEAR = [
    ("\t", "1.250 0 2.375", POINT, ["19.99 2.50 3.10", "19.99 - 3.10", "1767607200.123456 1767607201.123456 1767607202.500000"]),
    ("\t", "1.250 -9", POINT, ["19.99 0.5"]),
    ("\t", "78.114 194.191 78.114", POINT, ["Benzene Phenol 1,4-Dioxane", "Lobby Lobby Rooms_3,4", "4 1,2,5 3,17"]),
    ("\t", "1.250 0 2.375", COMMA, ["19,99 2,50 3,10", "19,99_€ 2,50_€ 3,10_€", "19,9% 2,5% 3,1%", "2.1 beta 3.1", "2.1 2.2 3.1", "Pack_2,5_l Box_4 Box_5"]),
    *(("\t", f"1.000 12.000 {last}", COMMA, []) for last in ("750", "3.000", "0")),
    (";", "1.250 0 12.500", COMMA, ["Nov Nov Dez", "11.2026 11.2026 12.2026", "2.1 2.1.3 beta"]),
    *((";", cells, COMMA, []) for cells in ("1.250 980 12.400", "-1.250 -980 -12.400", "1.250 -980 12.400", "1.000 12.000 0", "1.000 12.000 750")),
    (";", "1.250 980 12.000", COMMA, [f"19,99 2,50 {it}" for it in ("1.299,00", "3,10", "-", "k.A.", "+3,10", "3,10_EUR", "3,-")]),
    (";", "48.137 52.521", POINT, ["19,99 19,99", "11.575 13.405", "11.5754 13.4"]),
    (";", "48.137 980", COMMA, ["19,99 19,99", "1.2 1.3"]),
    (";", "1.250 12.000", POINT, ["1,999 250"]),
]
# The separator, the cells of x, their values, and what another column has.
CLEAR = [
    ("\t", "1.250 0.000", [0, 1.25], "19.99 0.5"),
    (";", "0.500 1.250", [0.5, 1.25], "19,99 19,99"),
    (",", "1.250 980", [1.25, 980], "a b"),
    (",", "9.459 10.129 9.999", [9.459, 9.999, 10.129], "4 3;17 12"),
]
LISTS = '__time,pumps,x\n2026-01-01,4,9.459\n2026-01-02,"3,17",10.129\n2026-01-03,12,9.999\n'
GERMAN = "day;price;x\n2026-01-01;19,99;2,5\n2026-01-01;5,50;980\n"
# The files of a new table, and the values of x. None is a refusal.
FOLDERS = [
    (['day,x\n2026-04-01,"1,5"\n2026-04-02,"1,250"\n'], [1.25, 1.5]),
    (['day,x\n2026-04-01,"1,5"\n', 'day,x\n2026-04-02,"1,250"\n'], None),
    (['day,price,x\n2026-04-01,"19,99",1.250\n'], None),
    ([GERMAN, "day,price,x\n2026-01-02,20,1.250\n"], None),
    (["day,price,x\n2026-01-02,20,1.250\n", GERMAN], None),
    ([GERMAN, 'day,price,x\n2026-01-02,20,"1,250"\n'], None),
    ([GERMAN, "day;rate;x\n2026-01-02;0.75;1.250\n"], None),
    ([GERMAN, "day;price;x\n2026-01-02;20;1.250\n"], None),
    ([GERMAN, "day;price;lat;x\n2026-01-02;2,50;52.52;1.250\n"], None),
    (["day;price;x\n2026-01-01;19,99;1,250\n", 'day,price,x\n2026-01-02,20,"1,249.50"\n'], None),
    (["day;price;x\n2026-01-01;19,99;1.250\n", "day,price,x\n2026-01-02,20,0.75\n"], None),
    (["day;x\n2026-04-01;19,99\n", "day,x\n2026-04-02,1.250\n"], None),
    (["day;price;x\n2026-04-01;19,99;3\n", "day,price,x\n2026-04-02,5,1.250\n"], None),
    ([GERMAN, "day,price,x\n2026-01-02,20,7\n"], [2.5, 7, 980]),
    (["day,x\n2026-01-02,1.250\n", 'day,x\n2026-01-02,"1,249.50"\n'], [1.25, 1249.5]),
    (["day;price;x\n2026-01-01;19,99;192.168.100.101\n2026-01-01;19,99;1.250.300.000\n"], None),
    *(([f"day;price;x\n2026-01-01;19,99;{a}\n2026-01-01;19,99;{b}\n"], [a, b]) for a, b in [
        ("172.217.168.110", "192.168.100.101"), ("10.200.100.102", "192.168.100.101"), ("10.20.30.100", "192.168.10.101"), ("1.12.100", "2.10.250"),
    ]),
]


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        tables = (f"t{number}" for number in range(1000))

        def load(path, wanted, column=None, table=None):
            table = table or next(tables)
            if column:
                c.create(table, {"x": column})
            done = c.cli("load", table, path, "--holds=events", check=False)
            status, reply = c.sql(f"SELECT x FROM {table} ORDER BY 1")
            stored = [it for [it] in reply["rows"]] if status == 200 else []
            # Another column's amounts would have a new table refused too.
            blames_x = re.search(r"numbers in (\w+, )*x\b|\bx: the point", done.stderr)
            is_right = stored == wanted if wanted else done.returncode == 1 and not stored and COMMA in done.stderr and blames_x
            promised(is_right, f"{Path(path).read_text() if os.path.isfile(path) else path!r} gives {stored} for {wanted} in {column}: {said(done)}")

        def file(separator, cells, beside):
            rows = [("__time", "other", "x"), *(("2026-01-05", it.replace("_", " "), x) for it, x in zip(beside.split(), cells.split()))]
            return c.file("a.csv", "".join(separator.join(row) + "\n" for row in rows))

        for separator, cells, meant, others in UNCLEAR:
            for beside in others or ["a b c"]:
                path = file(separator, cells, beside)
                for column in None, "double", *["long"] * all(it.endswith(".000") for it in cells.split() if "." in it):
                    load(path, None, column)
                load(path, sorted(float(it.replace(".", "") if meant == COMMA else it) for it in cells.split()), {"type": "double", "format": meant})
        for separator, cells, wanted, beside in CLEAR:
            for column in None, "double":
                load(file(separator, cells, beside), wanted, column)
        load(lists := c.file("a.csv", LISTS), [9.459, 9.999, 10.129], "double")
        c.cli("table", "create", "-", stdin=c.cli("infer", "--name", "inferred", lists).stdout)
        load(lists, [9.459, 9.999, 10.129], table="inferred")
        for number, (files, wanted) in enumerate(FOLDERS):
            os.mkdir(f"{c.dir}/{number}")
            for place, text in enumerate(files):
                c.file(f"{number}/{place}.csv", text)
            load(f"{c.dir}/{number}", wanted)
        os.mkdir(f"{c.dir}/x=1.100")
        load(c.file("x=1.100/de.csv", "day;price\n2026-04-01;19,99\n"), [1.1])
        c.create("mixed", {"price": {"type": "double", "format": COMMA}, "x": "double"})
        load(c.file("a.csv", '__time,price,x\n2026-04-01,"19,99",1.250\n'), None, table="mixed")


run(main)
