"""A view of 0.4.0 with `REGEXP_REPLACE(url, '[[:alnum:]]{24}', ':id', 'g')` fails after the upgrade.

So do `SUBSTRING(url FROM '[[:alnum:]]{24}')`, and such a search whose pattern has a cast or an umlaut.
Promise: UP1: what the last release accepted goes on working. The changelog says that named classes go beyond ASCII, but names no refusal.
Cause: `with_unicode_classes` in crates/sql/src/rewrite/patterns.rs refuses a pattern whose wide classes are too large, as they are
with 24 repetitions. Only a search with a plain ASCII literal gets the stand-ins.
Right: the view answers as before.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from _upgrade import V0_4, OldCluster
from harness import run

ID = "507f1f77bcf86cd799439011"
MASKED = "REGEXP_REPLACE(url, '[[:alnum:]]{24}', ':id', 'g')"
VIEWS = {
    "unbounded": ("REGEXP_REPLACE(url, '[[:alnum:]]{2,}', ':id', 'g')", "/u/:id"),
    "masked": (MASKED, "/u/:id"),
    "extracted": ("SUBSTRING(url FROM '[[:alnum:]]{24}')", ID),
    "with_cast": ("url ~ '[[:alnum:]]{24}'::text", True),
    "with_umlaut": ("url ~ '[[:alnum:]äöü]{24}'", True),
}


def main():
    with OldCluster(V0_4, *ONE_OF_EACH) as c:
        c.create("t", {"url": "string"})
        c.load("t", [{"__time": "2026-01-01", "url": f"/u/{ID}"}])
        for name, (term, value) in VIEWS.items():
            c.rows(f"CREATE VIEW {name} AS SELECT {term} AS v FROM t")
            control(c, f"SELECT v FROM {name}", [[value]])
        c.upgrade()
        for name, (_, value) in VIEWS.items():
            (control if name == "unbounded" else right)(c, f"SELECT v FROM {name}", [[value]])


run(main)
