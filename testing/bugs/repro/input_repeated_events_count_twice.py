#!/usr/bin/env python3
"""An event that its producer sends again counts twice. Usage: input_repeated_events_count_twice.py [SCENARIO...]

Promises: DD1 to DD9.
Cause: only offsets were counted once.
Right: with `dedupe`, it counts once, whatever happens between the two.
"""
import datetime
from glob import glob

from _durable import *

DEDUPE = {"by": ["n"], "within": "1h"}


def send(c, rows, table="t", query="", **options):
    body = "".join(json.dumps(row) + "\n" for row in rows).encode()
    replies = []
    until(lambda: replies.append(c.call(f"/v1/tables/{table}/events{query}", body, **options)) or replies[-1][0] != 503)
    return need(replies[-1][0] == 200 and replies[-1][1], f"an append got {replies[-1]}")


def expect(c, rows, duplicates, when, table="t"):
    seen = lambda: (count(c, table), status_of(c, table).get("duplicates"))
    promised(until(lambda: seen() == (rows, duplicates), 60), f"{when}: (rows, duplicates) is {seen()}, not {rows, duplicates}")


def update(c, table, **changes):
    return c.call(f"/v1/tables/{table['name']}?confirm=true", {**table, **changes}, method="PUT")


def restart(c, *roles, meanwhile=lambda: None):
    nodes = [node for role in roles for node in c.role(role)]
    for node in nodes:
        c.signal(node, signal.SIGKILL)
    meanwhile()
    for node in nodes:
        c.restart(node)


def problem(c, table="t"):
    return status_of(c, table).get("problem") or ""


def meaning():
    with Cluster(*SMALL) as c:
        table = c.create("t", {"n": "long", "who": "string"}, tenant="who", dedupe=DEDUPE, source={"partitions": 3})
        of = lambda who, rows: [{**row, "who": who} for row in rows]
        first = send(c, of("a", events(0, 300) * 2), query="?producer=p&sequence=0")
        promised(sorted(it["partition"] for it in first["partitions"]) == [0, 1, 2], f"the reply is {first}")
        send(c, of("b", events(0, 300)) + [{**row, "n": str(row["n"])} for row in of("a", events(0, 100))])
        send(c, of(None, events(0, 5) * 2) + [{"__time": now_ms(), "who": "a"}] * 10)
        expect(c, 620, 400, "with tenants, nulls and numbers as text")

        c.cli("table", "delete", "t", "--where", "who = 'b'", "--yes")
        table["columns"][1] = {"name": "number", "type": "long", "was": "n"}
        table.update(dedupe={**DEDUPE, "by": ["number"]}, source={"partitions": 14})
        need(update(c, table)[0] == 200, "no update")
        restart(c, "ingester", "log")
        again = send(c, of("a", events(0, 300) * 2), query="?producer=p&sequence=0")
        promised(again == first, f"a repeated append got {again}, not {first}")
        c.cli("produce", "t", stdin="".join(json.dumps(row) + "\n" for who in "ab" for row in of(who, events(0, 400))))
        expect(c, 520, 1000, "after an erasure, a rename, more partitions and restarts")
        promised(all(offsets(c, number=it)["saved"] for it in range(14)), "a new partition got no event")
        promised(not problem(c), f"the table has the problem {problem(c)}")

        widened = [{**it, "type": "string"} if it["name"] == "number" else it for it in table["columns"]]
        for change in [{"tenant": None}, {"columns": widened}, {"dedupe": {**DEDUPE, "by": ["__time"]}}]:
            promised(update(c, table, **change)[0] == 400, f"{change} was accepted")
        said = c.load("t", of("a", events(0, 1)))
        promised("not deduplicated" in said.stdout + said.stderr, f"a load said only {said.stdout} {said.stderr}")
        promised(update(c, table, source={"kafka": "127.0.0.1:9"})[0] == 400, "a move to Kafka was accepted")
        need(update(c, table, dedupe=None)[0] == 200, "no update")
        again, new = (c.call(f"/v1/tables/t/events?producer=p&sequence={it}", b"{}") for it in (0, 1))
        promised(again == (200, first) and new[0] == 400, f"without dedupe, a repeat got {again} and a new append {new}")

        c.create("brief", {"n": {"type": "long", "stored": False}}, dedupe={**DEDUPE, "within": "1s"}, source={"partitions": 2})
        for _ in range(2):
            send(c, events(0, 50) * 2, "brief")
            time.sleep(1.1)
        expect(c, 100, 100, "after the window", "brief")

        columns = {"n": "long", "bid": {"type": "long", "from": "bids.id"}}
        c.create("bids", columns, dedupe={**DEDUPE, "by": ["n", "bid"]}, source={"partitions": 4, "explode": "bids"})
        for bids in [1, 2], [3, 2]:
            reply = send(c, [{**row, "bids": [{"id": it} for it in bids]} for row in events(0, 100)], "bids")
            promised(len(reply["partitions"]) == 4, f"exploded records went to {reply}")
        expect(c, 300, 100, "with exploded records", "bids")


def damage():
    with Cluster(*SMALL, "--tail-scrub-interval", "300ms") as c:
        files = lambda: glob(f"{c.dir}/c/deep/segments/*.seg")
        lose = lambda: [os.remove(it) for it in files()]
        table = c.create("t", {"n": "long"}, dedupe=DEDUPE, source={"partitions": 1})
        for step in range(3):
            send(c, events(50 * step, 100))
            expect(c, 100 + 50 * step, 50 * step, "at first")
        restart(c, "ingester", meanwhile=lose)
        send(c, events(0, 300))
        expect(c, 300, 300, "after the tail and its ids were rebuilt from the log")
        promised(c.rows("SELECT SUM(n) FROM t", cache=False) == [[sum(range(300))]], "the rebuilt tail has other rows")

        table["chunk"] = "1s"
        need(update(c, table)[0] == 200 and until(lambda: offsets(c)["cut"] == 600), "no handoff")
        need(until(lambda: status_of(c)["partitions"][0]["state"] == "reading"), "the partition does not read")
        restart(c, "ingester", meanwhile=lose)
        send(c, events(0, 1))
        expect(c, 300, 301, "after ids from before the tail were rebuilt from the log")

        # The log's records now give other ids than were stored.
        table["source"]["where"] = "n <> 7"
        need(update(c, table)[0] == 200, "no update")
        send(c, events(1, 1))
        need(until(lambda: offsets(c)["cut"] == 602), "no handoff")
        restart(c, "ingester", meanwhile=lose)
        send(c, events(0, 1))
        promised(until(lambda: "cannot tell which events are repeats" in problem(c)), f"without its ids, the table says {problem(c)!r}")
        expect(c, 300, 302, "without its ids")
        need(update(c, table, dedupe=None)[0] == 200, "no update")
        expect(c, 301, 302, "once the ids were given up")


def memory():
    with Cluster(*SMALL, "--tail-memory", "3MiB") as c:
        c.create("t", {"n": "long"}, dedupe=DEDUPE, source={"partitions": 1})
        for first in range(0, 300_000, 20_000):
            send(c, events(first, 20_000))
        expect(c, 300_000, 0, "with a window that outgrows memory")
        for round in 1, 2:
            send(c, events(0, 300_000)[::100])
            expect(c, 300_000, 3_000 * round, "with a spilled window")
            promised(until(lambda: "outgrown" in problem(c)), f"with a spilled window, the table says {problem(c)!r}")
            restart(c, "ingester")


def kafka():
    from confluent_kafka import Producer
    with Cluster(*SMALL) as c:
        server = Kafka(c)
        server.create("t", 2)
        c.create("t", {"n": "long"}, dedupe={**DEDUPE, "within": "10m"}, source={"kafka": server.address})
        producer, start = Producer(server.config), now_ms() - HOUR

        def produce(rows, after, partition=0):
            for row in rows:
                producer.produce("t", json.dumps(row).encode(), partition=partition, timestamp=start + after)
            need(producer.flush(30) == 0, "Kafka did not take the events")

        # A dropped row prolongs nothing, and a timestamp that goes back is its record's own.
        for n, after in (0, 0), (0, 600_000), (0, 600_001), (1, 5), (1, 600_005), (0, 1_200_002):
            produce(events(n, 1), after)
        produce(events(10, 5_000), 1_300_000)
        produce(events(10_000, 5_000), 1_300_000, partition=1)
        expect(c, 10_004, 2, "at the window's edges")
        promised(not problem(c), f"a producer that routes is told {problem(c)}")
        produce(events(10, 500), 1_300_000, partition=1)
        promised(until(lambda: "does not route" in problem(c)), f"a producer that does not route is told {problem(c)!r}")


def rerouted():
    from confluent_kafka import Producer, admin
    with Cluster(*SMALL) as c:
        server = Kafka(c)
        server.create("t", 2)
        source = {"kafka": server.address}
        table = c.create("t", {"n": "long"}, dedupe=DEDUPE, source=source)
        grow = lambda count: server.admin.create_partitions([admin.NewPartitions("t", count)])["t"].result()

        def produce(rows, partitions, topic="t", **more):
            producer = Producer(server.config)
            need(until(lambda: len(producer.list_topics(topic, 10).topics[topic].partitions) >= partitions), "no new partitions")
            for row in rows:
                producer.produce(topic, json.dumps(row).encode(), partition=row["n"] % partitions, **more)
            need(producer.flush(30) == 0, "Kafka did not take the events")

        produce(events(0, 3_000), 2)
        expect(c, 3_000, 0, "at first")
        back_up(c)
        grow(3)
        produce(events(0, 4_000), 3)
        expect(c, 4_000, 3_000, "after a topic has gained a partition")
        # Both copies wait in Kafka, from a producer that has heard of the new partitions and from one that has not.
        restart(c, "ingester", "coordinator", meanwhile=lambda: [grow(7), *(produce(events(4_000, 5_000), it) for it in (7, 3))])
        expect(c, 9_000, 8_000, "after a topic has gained partitions during an outage")
        need(restore(c).returncode == 0, "no restore")
        need(until(lambda: c.call("/v1/status")[0] == 200), "the restored cluster does not answer")
        expect(c, 9_000, 8_000, "after a restore from before the topic grew")

        for topic in "next", "old":
            server.create(topic, 2)
        need(update(c, table, source={**source, "topics": ["t", "next"]})[0] == 200, "no update")
        need(update(c, table, source={**source, "topic": "next"})[0] == 200, "no update")
        restart(c, "ingester")
        produce(events(8_000, 2_000), 2, "next")
        expect(c, 10_000, 9_000, "after a move to another topic")
        promised(c.rows("SELECT SUM(n) FROM t") == [[sum(range(10_000))]], "other rows than the repeats were dropped")
        promised(until(lambda: not problem(c)), f"the table has the problem {problem(c)}")
        produce(events(20_000, 2), 2, "old", timestamp=now_ms() - 3 * HOUR)
        need(update(c, table, source={**source, "topics": ["next", "old"]})[0] == 200, "no update")
        promised(until(lambda: "from before the other" in problem(c)), f"after a topic of old events, the table says {problem(c)!r}")


def restored():
    with Cluster(*SMALL) as c:
        table = c.create("t", {"n": "long"}, dedupe={**DEDUPE, "within": "6s"}, source={"partitions": 1})
        send(c, events(0, 1))
        expect(c, 1, 0, "at first")
        back_up(c)
        logged = [send(c, events(1, 300))]
        need(update(c, table, source={"partitions": 2})[0] == 200, "no update")
        logged.append(send(c, events(1, 300)))
        first, second = (datetime.datetime.fromisoformat(it["logged_at"]) for it in logged)
        need((second - first).total_seconds() < 6, "the repeats were sent too late")
        time.sleep(6.1)
        send(c, events(301, 300))
        expect(c, 601, 300, "before the restore")
        need(restore(c).returncode == 0, "no restore")
        need(until(lambda: c.call("/v1/status")[0] == 200), "the restored cluster does not answer")
        expect(c, 601, 300, "after a restore from before a partition was added")

        table = c.create("u", {"n": "long"}, dedupe=DEDUPE, source={"partitions": 3})
        sh(f"rm -r {c.dir}/backup")
        back_up(c)
        need(update(c, table, dedupe=None)[0] == update(c, table)[0] == 200, "no update")
        send(c, events(0, 300), "u")
        need(restore(c).returncode == 0, "no restore")
        need(until(lambda: c.call("/v1/status")[0] == 200), "the restored cluster does not answer")
        send(c, events(0, 300), "u")
        expect(c, 300, 300, "after a restore from before dedupe was removed and added again", "u")


run(lambda: [globals()[name]() for name in sys.argv[1:] or ["meaning", "damage", "memory", "kafka", "rerouted", "restored"]])
