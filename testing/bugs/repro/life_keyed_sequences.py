"""Promise: a table with a key shows exactly its winners, to every kind of query (docs/guides/changing-rows.md).
Cause: none is known. This is a check.
Right: after each of a random sequence of appends, loads, replacements, deletions, new columns and restarts, every answer is a plain model's.
A seed may be given as the argument."""
import random
import sys
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
from _life import *
from _secure import ADMIN, user

KEYS, FACTS = 6_000, 20_000
dice = random.Random(int(sys.argv[1]) if len(sys.argv) > 1 else 1)
name_of = lambda key: f"campaign-{key}"


def some_rows():
    key = lambda: int(KEYS ** dice.random()) if dice.random() < 0.5 else dice.randrange(KEYS)
    row = lambda: {"id": name_of(key()), "v": dice.randrange(4), "gone": dice.random() < 0.1, "owner": dice.randrange(4),
                   "budget": dice.randrange(10**6), "extra": {"tier": dice.choice("abc")}}
    return [row() for _ in range(dice.choice([3, 200, 9_000]))]


def append(c, rows):
    appended = c.append("k", rows, partition=dice.randrange(3))
    saved = lambda: c.sql("SELECT COUNT(*) FROM k")[1].get("as_of", {}).get("offsets", {}).get("k", {})
    need(until(lambda: saved().get(str(appended["partition"])) == appended["to"], 60), "an append was not saved")


def check(c, winners, token, when):
    live = {key: row for key, row in winners.items() if not row["gone"]}
    own = [row for row in live.values() if row["owner"] == 1]
    joined = [live[name_of(n % KEYS)] for n in range(FACTS) if name_of(n % KEYS) in live]
    counts = lambda values: [list(pair) for pair in sorted(Counter(values).items())]
    budgets = lambda owner: [row["budget"] for row in live.values() if row["owner"] == owner]
    for query, expected, fields in [
        ("SELECT id, budget FROM k ORDER BY id", sorted([key, row["budget"]] for key, row in live.items()), {}),
        ("SELECT COUNT(*) FROM k", [[len(live)]], {"estimate": True}),
        ("SELECT COUNT(DISTINCT id), MAX(budget) FROM k", [[len(live), max((row["budget"] for row in live.values()), default=None)]], {}),
        ("SELECT owner, SUM(budget), MIN(budget) FROM k GROUP BY 1 ORDER BY 1 LIMIT 3",
         [[owner, sum(budgets(owner)), min(budgets(owner))] for owner in range(4) if budgets(owner)][:3], {}),
        ("SELECT budget FROM k ORDER BY budget DESC LIMIT 3", sorted(([row["budget"]] for row in live.values()), reverse=True)[:3], {}),
        ("SELECT v FROM k WHERE id = 'campaign-1'", [[row["v"]] for row in live.values() if row["id"] == "campaign-1"], {}),
        ("SELECT JSON_VALUE(extra, '$.tier'), COUNT(*) FROM k GROUP BY 1 ORDER BY 1", counts(row["extra"]["tier"] for row in live.values()), {}),
        ("SELECT k.owner, COUNT(*) FROM t JOIN k USING (id) GROUP BY 1 ORDER BY 1", counts(row["owner"] for row in joined), {}),
        ("SELECT COUNT(*) FROM t WHERE id IN (SELECT id FROM k WHERE v = 3)", [[sum(row["v"] == 3 for row in joined)]], {}),
        ("SELECT v, COUNT(*) FROM k WHERE id LIKE '%1%' GROUP BY 1 ORDER BY 1", counts(row["v"] for row in own if "1" in row["id"]), {"token": token}),
        ("SELECT COUNT(*) FROM k", [[len(own)]], {"token": token}),
    ]:
        rows = c.rows(query, **fields)
        promised(rows == expected, f"{when}, {query} gave {str(rows)[:200]}, not {str(expected)[:200]}")


def check_large_load(c):
    """A load with more changes than one piece applies, and an export that reads each piece in shares."""
    columns = [{"name": name, "type": "long"} for name in ("id", "line")]
    c.cli("table", "create", "-", stdin=json.dumps({"name": "big", "key": ["id"], "columns": columns}))
    lines, keys, path = 1_200_000, 700_000, f"{c.dir}/big.parquet"
    pq.write_table(pa.table({"id": [line % keys for line in range(lines)], "line": range(lines)}), path, row_group_size=100_000)
    c.cli("load", "big", path, "--replace", "all", "--memory", "64MiB")
    c.cli("export", "SELECT line FROM big", f"{c.dir}/exported.parquet")
    exported = sorted(pq.read_table(f"{c.dir}/exported.parquet")["line"].to_pylist())
    promised(exported == list(range(lines - keys, lines)), f"the export has {len(exported)} lines from {exported[:1]} on")


def main():
    with Cluster(*QUICK, "--rollback-window", "3s", token=ADMIN) as c:
        kinds = {"id": "string", "v": "long", "gone": "boolean", "owner": "long", "budget": "long", "extra": "json"}
        table = {"name": "k", "key": ["id"], "version": "v", "deleted": "gone", "tenant": "owner", "indexes": ["owner"],
                 "source": {"partitions": 3}, "columns": [{"name": name, "type": kind} for name, kind in kinds.items()]}
        c.cli("table", "create", "-", stdin=json.dumps(table))
        c.create("t", {"id": "string"})
        c.load("t", [{"__time": TODAY, "id": name_of(n % KEYS)} for n in range(FACTS)])
        token, winners = user(c, "tenant", "k", ["read"], "owner = 1"), {}
        steps = ["append"] * 14 + ["load", "delete", "restart"] * 3 + ["replace", "alter"] * 2
        dice.shuffle(steps)
        for number, step in enumerate(steps):
            rows = some_rows() if step in ("append", "load", "replace") else []
            if step == "append":
                append(c, rows)
            elif rows:
                c.load("k", rows, *(["--replace", "all"] if step == "replace" else []))
                winners = {} if step == "replace" else winners
            elif step == "delete":
                owner = dice.randrange(4)
                c.cli("table", "delete", "k", "--where", f"owner = {owner}", "--yes")
                winners = {key: {**row, "gone": row["gone"] or row["owner"] == owner} for key, row in winners.items()}
            elif step == "alter":
                table["columns"].append({"name": f"added{number}", "type": "long"})
                c.cli("table", "update", "-", stdin=json.dumps(table))
            else:
                node = dice.choice(c.role("server"))
                c.restart(node, wipe=dice.random() < 0.5)
                check(c, winners, token, f"while {node['name']} starts in step {number}")
                need(until(lambda node=node: call(node["url"] + "/ready")[0] == 200, 60), "a server did not come back")
            for row in rows:
                if row["v"] >= winners.get(row["id"], row)["v"]:
                    winners[row["id"]] = row
            check(c, winners, token, f"after step {number} ({step})")
        check_large_load(c)


run(main)
