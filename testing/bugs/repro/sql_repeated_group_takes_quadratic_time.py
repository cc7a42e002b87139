r"""`SUBSTRING(page FROM '<body>((.|\n)*)</body>')` is refused as too costly for one value of 60 kB. 0.4.0 answers at once.

Promise: UP1: what the last release answered goes on working.
Cause: for each round of a repeated group, `Piece::last_round` in crates/sql/src/functions/postgres_match.rs searches all the rest of the
text, although `SUBSTRING` does not even read that group.
Right: the body is returned.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, need, promised, run

BODY = "some words,\n" * 5000


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"page": "string"})
        c.load("t", [{"__time": "2026-01-01", "page": f"<body>{BODY}</body>"}])
        control(c, r"SELECT LENGTH(SUBSTRING(page FROM '<body>((?:.|\n)*)</body>')) FROM t", [[len(BODY)]])
        status, reply = c.sql(r"SELECT LENGTH(SUBSTRING(page FROM '<body>((.|\n)*)</body>')) FROM t")
        need(status, "no reply came")
        promised(reply.get("rows") == [[len(BODY)]], f"the pattern with a repeated group got {status} {reply}")
        right(c, r"SELECT SUBSTRING(page FROM '<body>(.|\n)*</body>') FROM t", [["\n"]])
        right(c, r"SELECT LENGTH(REGEXP_REPLACE(page, '<body>(([a-z]+|.|\n)*)</body>', '\1', 'g')) FROM t", [[len(BODY)]])


run(main)
