"""Sends sequences of Kafka stamps to tables with `dedupe` within a minute, and counts the rows of the id `it`."""
from _keys_kit import SMALL, Kafka, has_saved, send
from harness import DAY, Cluster, need, now_ms, promised


def others(*seconds):
    return [(f"other {second}", second) for second in seconds]


def around_a_pause(behind, timely):
    """A producer whose clock is `behind` sends the id before the pause, and again after the `timely` records."""
    last = timely[-1]
    return [*others(*range(100)), ("it", 100 - behind), *others(*timely), ("it", last - behind), *others(*range(last + 1, last + 60))]


def at_the_edge(neighbours):
    """For each pair of other records' stamps, `it` comes after the first at 100, and after the second at the window's edge or just beyond."""
    return {
        f"{name}_{round(again * 1000)}": (count, [*others(*before), ("it", 100), *others(*between), ("it", again), *others(*range(163, 200))])
        for name, (before, between) in neighbours.items()
        for count, again in [(1, 160), (2, 160.001), (1, 40), (2, 39.999)][: 4 if name == "control" else 2]
    }


def check(cases):
    """A case is how many rows count, and ids with their stamps in seconds. Those named `control...` must pass for the others to tell anything."""
    with Cluster(*SMALL) as c:
        kafka, start, wrong = Kafka(c), now_ms() - DAY, {}
        for name, (_, sent) in cases.items():
            kafka.create(name)
            send(kafka, name, [(id, {"__time": start, "id": id}, {"timestamp": start + round(second * 1000)}) for id, second in sent])
            c.create(name, {"id": "string"}, dedupe={"by": ["id"], "within": "1m"}, source={"kafka": kafka.address, "topic": name})
        for name, (wanted, sent) in cases.items():
            need(has_saved(c, name, len(sent)), "the records were not read")
            [[count]] = c.rows(f"SELECT COUNT(*) FROM {name} WHERE id = 'it'")
            wrong |= {name: count} if count != wanted else {}
        need(not any(name.startswith("control") for name in wrong), f"a control has a wrong number of rows: {wrong}")
        promised(not wrong, f"these cases have a wrong number of rows: {wrong}")
