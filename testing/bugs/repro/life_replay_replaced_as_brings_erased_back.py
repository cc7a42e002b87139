#!/usr/bin/env python3
"""A replay brings an erased person back if the deletion tested a computed column whose `as` was replaced before its unreadable operand was mended.

Promise: docs/guides/changing-tables.md, a replay "does not bring back an erased person", and "a row is stored only if it is spared by the present
definition, and by every one from its rejection to the deletion". Only the value that could not be read counts as a later definition reads it.
Cause: `gather` in broker/src/former_rows.rs lets a definition with another `as` stand in. The former `as` is only tried with null for the
unreadable operand, and a null result is thrown away, so nothing asks what it makes of the mended operand.
Right: her row is left out or held back, like her valid twin's, and as in the controls, which keep the `as`.
"""
from _life import *


def attempt(c, name, person, event, condition, later):
    """Both of Ann's events are covered by the deletion. One is rejected, since its `score` has a fraction. Gives the rows in the end."""
    columns = {"email": "string", "id": "long", "score": "long", "person": {"type": "long", "as": person}}
    table = c.create(name, columns, source={"partitions": 1})
    c.append(name, [{"__time": TODAY, "email": "ann", "score": score, **event} for score in (2, 2.5)])
    rows = lambda: c.rows(f"SELECT email, score FROM {name}")
    need(until(lambda: status(c, name)["replayable"] == 1 and len(rows()) == 1), "no event was rejected")
    need(delete(c, name, where=condition)[0] == 200 and rows() == [], "the deletion did not cover the valid event")
    changes = {"score": {"type": "double"}, "person": {"as": later}}
    update(c, table, columns=[{**it, **changes.get(it["name"], {})} for it in table["columns"]])
    c.cli("table", "replay", name, check=False)
    return rows()


def main():
    score = "CAST(score AS BIGINT)"
    cases = {
        "is_null": (f"id + {score}", {}, "person IS NULL", f"COALESCE(id, 0) + {score}"),
        "in_range": (f"id * 1000 + {score}", {"id": 7}, "person BETWEEN 7000 AND 7999", f"id * 100000 + {score}"),
        "equal": ("CASE WHEN score > 0 THEN id ELSE 0 END", {"id": 7}, "person = 7", "CASE WHEN score > 0 THEN id + 1000 ELSE 0 END"),
        "coalesce": (f"COALESCE({score}, id)", {"id": 7}, "person = 2", f"COALESCE({score}, id) + 1000"),
        "greatest": (f"GREATEST({score}, id)", {"id": 1}, "person = 2", "id"),
        "unused": (f"COALESCE(id, {score}) * 2", {"id": 7}, "person = 14", f"COALESCE(id, {score}) * 3"),
    }
    with Cluster(*QUICK, "--servers", "1", "--ingesters", "1") as c:
        for name, (person, event, condition, later) in cases.items():
            need((got := attempt(c, f"{name}_control", person, event, condition, person)) == [], f"the control of {name} has {got}")
            got = attempt(c, name, person, event, condition, later)
            promised(got == [], f"after `{condition}` was erased and `{person}` was replaced, the replay stored {got}")


run(main)
