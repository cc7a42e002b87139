"""PostgreSQL's forms of patterns take the first choice that fits, where PostgreSQL takes the longest, so `https` is grouped as `http`.

sql.md says that patterns have Java's syntax, but these two forms are PostgreSQL's alone, and no page lists this difference.
Promise: SQ17 (docs/reference/sql.md): `SUBSTRING(text FROM 'pattern')` and `REGEXP_REPLACE` with flags are PostgreSQL's.
Cause: crates/sql/src/rewrite/patterns.rs gives them PostgreSQL's classes, but the search in crates/sql/src/functions/regexp.rs is leftmost-first.
Right: the longest match, as in PostgreSQL 15, or a refusal.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"url": "string"})
        c.load("t", [{"__time": "2026-01-01", "url": it} for it in ["http://a", "https://a", "https://b"]])
        for check, pattern in [(control, "https|http"), (right_or_refused, "http|https")]:
            check(c, f"SELECT SUBSTRING(url FROM '^({pattern})'), COUNT(*) FROM t GROUP BY 1", [["http", 1], ["https", 2]])
            check(c, f"SELECT DISTINCT REGEXP_REPLACE(url, '{pattern}', '', 'g') FROM t", [["://a"], ["://b"]])


run(main)
