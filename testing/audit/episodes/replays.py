"""Rejected events are replayed beside deletions and replacements.

A replay must not bring back what a confirmed deletion or replacement has removed, and a replacement must not take events that came
after it began. Either command may be refused instead, as long as the events stay kept.
"""

import json
import random
import time
import uuid

from .. import web
from ..data import DAY
from ..questions import interval
from ..table import now_ms
from ..waiting import poll, wait
from .side_table import SideTable, answer_in_a_storm, definite, in_a_storm, require

EVIDENCE = ["replays beside deletions"]
STORM_SECONDS, PEOPLE, MOST_REPLAY_BATCHES = 8, 40, 20
COSTS = [1, 2.5]  # While the column is a long, the second is rejected.


def columns(cost):
    return [dict(name="__time", type="timestamp"), dict(name="person", type="long"), dict(name="cost", type=cost)]


def events(day):
    return [json.dumps({"__time": day + 1, "person": person, "cost": cost}).encode() for person in range(PEOPLE) for cost in COSTS]


def send(table, path, body):
    """The reply to a change, or None if it was refused for the present state."""
    status, reply = definite(table.cluster, f"{table.path}/{path}", body, headers={"Idempotency-Key": str(uuid.uuid4())})
    require(status in (200, 409), "honest-errors", f"{path} got {reply}")
    return reply if status == 200 else None


def replay(table):
    """Whether it came to the end."""
    body = {}
    for _ in range(MOST_REPLAY_BATCHES):
        if not (reply := send(table, "replay", body)) or reply["done"]:
            return bool(reply)
        body = dict(up_to=reply["up_to"])
    return False


def reject(table, days):
    """Half of each day's events are rejected, and then the table is mended."""
    for number, day in enumerate(days):
        table.append(number, events(day))
    wait("the rejected events are kept", lambda: table.status()["replayable"] == PEOPLE * len(days))
    table.change("?confirm=true", table.file | dict(columns=columns("double")), "PUT")


def require_all(table, days, people):
    """After a last replay, each of these people has each event of those days, once."""
    wait("a replay comes to its end", lambda: replay(table))
    rows = table.rows(f"SELECT TIMESTAMP_TO_MILLIS(__time), person, cost FROM {table.name} ORDER BY 1, 2, 3")
    right = [[day + 1, person, cost] for day in days for person in people for cost in COSTS]
    require(rows == right, "replay-once", f"it has {len(rows)} rows, not {len(right)}; these are too many: {[row for row in rows if row not in right][:3]}")


def beside_deletions(nemesis):
    rng, today = random.Random(nemesis.rng.random()), now_ms() // DAY * DAY
    days, erased = [today - 3 * DAY, today - 2 * DAY], {}  # The version of each person's deletion.
    with SideTable(nemesis, "replayed", columns=columns("long")) as table:
        def erase(rng):
            person = rng.randrange(PEOPLE // 2)
            if person not in erased and (reply := send(table, "delete", dict(where=f"person = {person}"))):
                erased[person] = reply["version"]

        def replay_later(rng):
            time.sleep(rng.uniform(0, STORM_SECONDS / 2))
            replay(table)

        def ask(rng):
            sql = f"SELECT person, COUNT(*) FROM {table.name} GROUP BY 1"
            if reply := answer_in_a_storm(web.call(rng.choice(table.cluster.brokers), "/v1/sql", dict(query=sql))):
                require("rows" in reply, "honest-errors", f"{sql} got {reply}")
                for person, count in reply["rows"]:
                    require(erased.get(person, float("inf")) > reply["as_of"]["version"], "erasure", f"{person} was erased, and is back at {reply['as_of']}")
                    require(count <= len(days) * len(COSTS), "replay-once", f"{person} has {count} rows at {reply['as_of']}")

        table.create()
        reject(table, days)
        table.load_file("ndjson", b"\n".join(events(days[0])), "--replace", interval([days[0], days[0] + DAY]))  # The gap is filled from a file.
        erase(rng)
        with in_a_storm(table, STORM_SECONDS, [(erase,), (erase,), (replay_later,), (replay_later,), (ask,)]) as storm:
            storm.join()
        nemesis.recover()
        require_all(table, days, [person for person in range(PEOPLE) if person not in erased])
        nemesis.record.add("count", counts={"replays beside deletions": 1, "people erased beside replays": len(erased)})
    nemesis.recover()


def within_a_replacement(nemesis):
    """The events come after the replacement has begun, and are replayed before it finishes."""
    day = now_ms() // DAY * DAY - 2 * DAY
    with SideTable(nemesis, "replayed", columns=columns("long")) as table:
        table.create()
        load = table.change("/loads", dict(replace=interval([day, day + DAY])))["load"]
        reject(table, [day])
        poll(lambda: replay(table), 2)
        status, _ = definite(table.cluster, f"{table.path}/loads/{load}/finish", dict(files=0))
        if status != 200:
            definite(table.cluster, f"{table.path}/loads/{load}", method="DELETE")
        require_all(table, [day], range(PEOPLE))
        nemesis.record.add("count", counts={"replacements that finished after a replay": status == 200})


KINDS = [(beside_deletions,), (within_a_replacement,)]
