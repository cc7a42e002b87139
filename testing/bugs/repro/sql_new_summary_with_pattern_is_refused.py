#!/usr/bin/env python3
"""A new summary with `~` in its `where` is refused, though 0.3.0 took it. So a table file of that release no longer creates its table.

Promise: no document withdraws what 0.3.0 took. It is the rest of upgrade_summary_with_pattern_blocks_updates.
Cause: `~` compiles to a call that counts as able to fail, even with a constant pattern, and a summary's condition may have none.
Right: the table is created, as the control with LIKE is. The same conditions are taken for row filters and deletions, and select
the rows that Python's patterns do.
"""
import re
from _life import delete
from _secure import ADMIN, user
from _sql import *

PATHS = ["/api", "/api/a", "/API/a", "x/api", "/api\n", "a.b", "axb", "a_b", "a%b", "a\\b", "ab", "", None]
PATTERNS = ["^/api", "api$", "^/api$", "pi/", r"a\.b", "a_b|a%b", r"a\\b", "^(ab|/api)$", "^(x|)/(?:api|API)", "^$"]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", token=ADMIN) as c:
        for name, condition, holds in ("control", "path LIKE '/api%'", need), ("t", "path ~ '^/api'", promised):
            summary = {"by": [], "aggregates": ["SUM(n)"], "where": condition}
            table = {"name": name, "columns": [{"name": "__time", "type": "timestamp"}, {"name": "path", "type": "string"}, {"name": "n", "type": "long"}], "keep": {"raw": "2d"}, "summaries": [summary]}
            done = c.cli("table", "create", "-", stdin=json.dumps(table), check=False)
            holds(done.returncode == 0, f"a summary where {condition} got {done.stderr.strip()}")
        c.create("u", {"path": "string", "n": "long"})
        c.load("u", [{"__time": START, "path": path, "n": n} for n, path in enumerate(PATHS)])
        for number, (pattern, operator) in enumerate((it, operator) for it in PATTERNS for operator in ("~", "~*", "!~", "!~*")):
            search = re.compile(pattern.replace("$", r"\Z"), re.I if "*" in operator else 0).search
            wanted = [[n] for n, path in enumerate(PATHS) if path is not None and bool(search(path)) != ("!" in operator)]
            condition = f"path {operator} '{pattern}'"
            right(c, f"SELECT n FROM u WHERE {condition}", wanted)
            right(c, f"SELECT n FROM (SELECT * FROM u ORDER BY n LIMIT 99) WHERE {condition}", wanted)
            reply = c.sql("SELECT n FROM u ORDER BY 1", user(c, f"u{number}", "u", ["read"], condition))[1]
            promised(reply.get("rows") == wanted, f"a user with the row filter {condition} got {reply}")
        status, reply = delete(c, "u", where="path ~ '^/api'")
        promised(status == 200, f"a deletion got {reply}")
        right(c, "SELECT COUNT(*) FROM u", [[len(PATHS) - 3]])


run(main)
