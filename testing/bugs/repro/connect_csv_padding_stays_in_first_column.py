"""CSV that is padded as psql prints it keeps the spaces before its first column, and a space before a quoted name makes its column null.

Promise: docs/guides/loading.md: if the header has a space after each separator, the spaces around it belong to no cell.
Cause: `Splitter::split` in crates/import/src/input/cells.rs skipped spaces only after a delimiter, and only if all of the header's had one.
Right: padding belongs to no cell. In a file without it, spaces stay.
"""
from _connect_kit import SMALL
from _sql import right
from harness import Cluster, run

FILES = {
    "psql": (" city  | id |   __time\n Leeds |  1 | 2026-01-01\n", "Leeds"),
    "spaced": (' "city", "id", "__time"\n "Leeds, UK", 1, 2026-01-01\n', "Leeds, UK"),
    "first": (' "city","id","__time"\n "Leeds, UK",1,2026-01-01\n', "Leeds, UK"),
    "mixed": ('id, "city",__time\n1, " Leeds",2026-01-01\n', " Leeds"),
    "tight": ("city,id,__time\n Leeds ,1,2026-01-01\n", " Leeds "),
    "literal": ('city,id,__time\n "Leeds",1,2026-01-01\n', ' "Leeds"'),
}


def main():
    with Cluster(*SMALL) as c:
        for name, (text, city) in FILES.items():
            c.create(f"t_{name}", {"city": "string", "id": "long"})
            c.cli("load", f"t_{name}", c.file(f"{name}.csv", text))
            right(c, f"SELECT city, id FROM t_{name}", [[city, 1]])


run(main)
