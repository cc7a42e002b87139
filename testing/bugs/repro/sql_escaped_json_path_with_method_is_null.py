#!/usr/bin/env python3
"""A JSON path with a method still gives null if it is written as `U&'...'`.

Promise: docs/reference/arrays-and-json.md: "A path is refused if it seems to have one".
Cause: `check_path` in crates/sql/src/nested/syntax.rs does not know this kind of literal, and `with_checked_path` in lower.rs skips every literal.
Right: a refusal.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": "2024-03-01", "j": {"a": [7]}}])
        ask = lambda path: c.sql(f"SELECT JSON_VALUE(j, {path}) FROM t")
        need(ask("U&'$.a[0]'")[1].get("rows") == [["7"]] and ask("'$.a.size()'")[0] == 400, "a control failed")
        for path in ["U&'$.a.size()'", "$p$$.a.size()$p$", "(U&'$.a.size()')", "CAST(U&'$.a.size()' AS VARCHAR)"]:
            status, reply = ask(path)
            promised(status == 400, f"the path {path} gave {reply.get('rows')}")


run(main)
