"""Promise: a Kafka record without a value deletes its own key's row, however that key is computed and written (KY2).
Cause: none is known. This is a check.
Right: of three rows, only that of the deleted key goes, also after the key's columns were renamed."""
import json

from _durable import Kafka
from _keys_kit import SMALL, create, has_saved, send, status_of
from harness import Cluster, promised, run


def fields(n):
    return {"shop": "East", "id": n}


# The key's formula, and Kafka keys that have its inputs or its result.
CASES = {
    "shop || '-' || CAST(id AS VARCHAR)": [fields, lambda n: f"East-{n}".encode(), lambda n: f"East-{n}", lambda n: {"k": f"East-{n}"}],
    "'1' || CAST(id AS VARCHAR)": [lambda n: n, lambda n: f"1{n}".encode(), lambda n: n.to_bytes(8, "big")],
    "LOWER(shop) || CAST(id + 1 AS VARCHAR)": [lambda n: {"schema": {}, "payload": fields(n)}, lambda n: f"east{n + 1}".encode()],
}


def check(c, kafka, name, formula, key):
    def has_only(ids, records):
        is_right = has_saved(c, name, records) and c.rows(f"SELECT n FROM {name} ORDER BY 1") == [[n] for n in ids]
        promised(is_right, f"{formula} with Kafka keys like {key(1)} has not just the rows {ids}: {status_of(c, name)}")

    kafka.create(name)
    send(kafka, name, [*((key(n), {"after": fields(n), "n": n}) for n in (1, 11, 111)), (key(11), None)])
    columns = {"id": {"type": "long", "from": "after.id"}, "k": {"type": "string", "as": formula}, "shop": {"type": "string", "from": "after.shop"}}
    table = create(c, name, {**columns, "n": "long"}, key=["k"], source={"kafka": kafka.address, "where": "k <> 'test'"})
    has_only([1, 111], 4)
    table["columns"][0].update(name="serial", was="id")
    table["columns"][1]["as"] = formula.replace("(id", "(serial")
    c.cli("table", "update", "-", stdin=json.dumps(table))
    send(kafka, name, [(key(1), None)])
    has_only([111], 5)


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        for number, case in enumerate((formula, key) for formula, keys in CASES.items() for key in keys):
            check(c, kafka, f"t{number}", *case)


run(main)
