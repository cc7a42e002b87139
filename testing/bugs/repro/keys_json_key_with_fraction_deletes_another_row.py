"""A record without a value whose Kafka key is `{"id": 1.10}` deletes the row of 1.1, and leaves its own.

Kafka Connect writes decimals so with `decimal.format=NUMERIC`. It is leads_long_json_key_deletes_nothing with short numbers, so a fix
that spares only the numbers which a double would round does not mend it.
Promise: KY4 (docs/guides/changing-rows.md): a Kafka record without a value deletes its key's row.
Cause: a string column keeps a number's digits, but `parse_json` in crates/decode/src/kafka_key/reader.rs makes a double of one in an object.
Right: only the row of 1.10 goes.
"""
from _drivers_kit import ONE_OF_EACH
from _durable import Kafka
from _keys_kit import create, has_saved, send
from harness import Cluster, need, promised, run


def left_after_deletion(c, kafka, name, quote):
    kafka.create(name)
    create(c, name, {"id": "string"}, key=["id"], source={"kafka": kafka.address})
    ten, one = [f'{{"id": {quote}{it}{quote}}}'.encode() for it in ["1.10", "1.1"]]
    send(kafka, name, [(ten, ten), (one, one)])
    need(has_saved(c, name, 2), "the records were not saved")
    need(c.rows(f"SELECT id FROM {name} ORDER BY 1") == [["1.1"], ["1.10"]], "the two keys are not two rows")
    send(kafka, name, [(ten, None)])
    need(has_saved(c, name, 3), "the deletion was not saved")
    return c.rows(f"SELECT id FROM {name}")


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka = Kafka(c)
        need(left_after_deletion(c, kafka, "quoted", '"') == [["1.1"]], "the control with strings failed")
        rows = left_after_deletion(c, kafka, "bare", "")
        promised(rows == [["1.1"]], f"after the deletion of 1.10, the table has {rows}")


run(main)
