"""A table with a key refuses a wider `where`, and says that it can only be widened.

That is so from `LIKE 'eu-west%'` or `= 'eu-west'` to `LIKE 'eu%'`, and for any `where` of 0.4.0 with a pattern that now compiles otherwise.
Promise: docs/guides/changing-rows.md: it can be widened or removed once the table has rows. 0.4.0 accepts all three.
Cause: `keeps_no_more_than` in crates/types/src/keyed.rs refuses whatever `Filter::implies` cannot prove from the compiled formulas.
Right: the updates are accepted.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import create
from _upgrade import V0_4, OldCluster
from harness import need, promised, run

AREA = "SUBSTRING(region FROM '^(?:aws-)?([a-z]+)')"
CHANGES = {
    "listed": ("region = 'eu-west'", "region IN ('eu-west', 'eu-north')"),
    "shorter": ("region LIKE 'eu-west%'", "region LIKE 'eu%'"),
    "prefix": ("region = 'eu-west'", "region LIKE 'eu%'"),
    "extracted": (f"{AREA} = 'eu'", f"{AREA} = 'eu' OR {AREA} = 'us'"),
}


def main():
    with OldCluster(V0_4, *ONE_OF_EACH) as c:
        tables = {}
        for name, (narrow, wide) in CHANGES.items():
            table = create(c, name, {"region": "string"}, key=["region"], replicas=1, source={"partitions": 1, "where": narrow})
            c.load(name, [{"region": "eu-west"}])
            tables[name] = {**table, "source": {"partitions": 1, "where": wide}}
        c.upgrade()
        for name, table in tables.items():
            done = c.cli("table", "update", "-", stdin=json.dumps(table), check=False)
            (need if name == "listed" else promised)(done.returncode == 0, f"{' to '.join(CHANGES[name])}: {done.stderr.strip()}")


run(main)
