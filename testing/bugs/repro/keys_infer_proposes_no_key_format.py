#!/usr/bin/env python3
"""`baton infer` says nothing of a topic's Kafka keys, so their columns and their format have to be guessed.

Promise: docs/guides/changing-rows.md: it names both.
Cause: inference looked only at the values.
Right: with what its note says, a deletion removes its row. It proposes no key that is only a part of the Kafka key.
"""
import json
import re

from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, Registry, avro_long, avro_record, framed, has_saved, send
from harness import Cluster, need, promised, run

ROWS = [{"shop": shop, "id": id, "serial": 100 * shop + id} for shop in (7, 8) for id in (1, 2)]
# How each topic's Kafka keys are written, and the key and format that this stands for.
TOPICS = {
    "of_text": (lambda it: it["serial"], ["serial"], "text"),
    "of_binary": (lambda it: it["serial"].to_bytes(8, "big"), ["serial"], "integer"),
    "of_fields": (lambda it: {"id": it["id"], "shop": it["shop"]}, ["shop", "id"], "json"),
    "of_avro": (lambda it: framed(1, avro_long(it["serial"])), ["serial"], "like_values"),
    "of_more_fields": (lambda it: {"id": it["id"], "region": it["shop"]}, None, None),
    "of_another": (lambda it: b"customer", None, None),
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, registry = Kafka(c), Registry()
        registry.add(1, avro_record("Key", serial="long"))
        registry.add(2, avro_record("Value", shop="long", id="long", serial="long"))
        for name, (key_of, key, key_format) in TOPICS.items():
            flags = ["--avro", "--registry", registry.url] if name == "of_avro" else []
            kafka.create(name)
            send(kafka, name, [(key_of(it), framed(2, b"".join(map(avro_long, it.values()))) if flags else it) for it in ROWS])
            inferred = c.cli("infer", "--kafka", kafka.address, "--topic", name, *flags)
            note = re.search(r'"key": (\[.*\]), .*"key_format": "(\w+)"', inferred.stderr)
            proposed = (json.loads(note[1]), note[2]) if note else (None, None)
            promised(proposed == (key, key_format), f"for {name}, it proposes {proposed}")
            if key:
                table = {**json.loads(inferred.stdout), "key": key}
                table["source"]["key_format"] = key_format
                c.cli("table", "create", "-", stdin=json.dumps(table))
                send(kafka, name, [(key_of(ROWS[0]), None)])
                need(has_saved(c, name, 5), "the records were not saved")
                promised(c.rows(f"SELECT MIN(serial), COUNT(*) FROM {name}") == [[702, 3]], f"the deletion in {name} missed its row")


run(main)
