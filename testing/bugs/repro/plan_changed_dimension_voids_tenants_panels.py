#!/usr/bin/env python3
"""Each change of a dimension made every tenant's joined panels read their whole windows again.

The dimension's keys filtered the facts' scan, and so were a part of its cache's key. One tenant's facts need no such filter.
Right is that the next answer shows the change, and takes the facts from the cache.
"""
from harness import *

START, ITEMS = 1_761_350_400_000, 40
PANEL = "SELECT COUNT(*), SUM(f.item) FROM facts f JOIN items i USING (item) WHERE f.__time > '2025-01-01' AND label <> 'hidden'"


def main():
    with Cluster("--threads", "2", token="t" * 40) as cluster:
        def hide(hidden):
            items = [{"__time": START, "item": it, "owner": f"shop-{it % 2}", "label": "hidden" if it == hidden else ""} for it in range(ITEMS)]
            cluster.load("items", items, "--replace", "2025-10-25T00:00:00Z/2025-10-26T00:00:00Z")

        # Some facts have the other shop's item, and some an item that nobody has.
        facts = [{"__time": START + n, "shop": f"shop-{n % 3}", "item": n % (ITEMS + 3)} for n in range(5_000)]
        cluster.create("facts", {"shop": "string", "item": "long"}), cluster.load("facts", facts)
        cluster.create("items", {"item": "long", "owner": "string", "label": "string"})
        ann = cluster.call("/v1/users", {"name": "ann"})[1]["token"]
        for table, where in {"facts": "shop = 'shop-1'", "items": "owner = 'shop-1'"}.items():
            need(cluster.call("/v1/users/ann/grants", {"table": table, "rights": ["read"], "where": where})[0] == 200, "no grant")
        for hidden in (1, 3, 5, 7):
            hide(hidden)
            shown = [it["item"] for it in facts if it["shop"] == "shop-1" and it["item"] in set(range(1, ITEMS, 2)) - {hidden}]
            for text, token in ((f"{PANEL} AND shop = 'shop-1' AND owner = 'shop-1'", None), (PANEL, ann)):
                plan = str(cluster.sql(f"EXPLAIN ANALYZE {text}", token)[1]["rows"])
                of_facts = plan.partition("Scan: facts")[2].partition("Scan: ")[0]
                # Under a row filter the plan does not say what came from the cache.
                is_cached = "only rows whose" not in of_facts if token else hidden == 1 or "cache: the whole result" in of_facts
                promised(is_cached, f"the facts were read again: {plan}")
                rows = cluster.sql(text, token)[1]["rows"]
                promised(rows == [[len(shown), sum(shown)]], f"without item {hidden}, {text} gave {rows}")


run(main)
