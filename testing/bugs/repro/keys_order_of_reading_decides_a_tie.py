"""Of two changes with one version in two partitions, that wins which is read last. A fold forgets a deletion that a row has followed.

Promise: KY1 (docs/guides/changing-rows.md): Kafka's timestamps order them, whichever partition is read first.
Cause: `Winner::after` in crates/scan/src/winners/mod.rs, and bases that kept either a key's row or its deletion.
Right: every order of reading gives the same rows, with and without folds.
"""
import itertools

from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run, until

# The versions of a key's records, each in its own partition and a second after the last, and the one whose row stays.
HISTORIES = [([5, 5, 5], 2), ([5, None, 5], 2), ([5, None, 1], None), ([5, None, 6], 2), ([None, 5, None], None), ([None, 5, 1], 1)]
CASES = [(versions, order, stays) for versions, stays in HISTORIES for order in itertools.permutations(range(3))]


def main():
    with Cluster(*ONE_OF_EACH, "--seal-rows", "1", "--seal-lag", "1s") as c:
        kafka, start = Kafka(c), now_ms() - 60_000
        for name in ["plain", "folded"]:
            kafka.create(name, partitions=3)
            create(c, name, {"id": "long", "v": "long", "step": "long"}, key=["id"], version="v", replicas=1, source={"kafka": kafka.address})
            for turn in range(3):
                steps = [(id, order[turn], versions[order[turn]]) for id, (versions, order, _) in enumerate(CASES)]
                send(kafka, name, [
                    ({"id": id}, v and {"id": id, "v": v, "step": step}, {"partition": step, "timestamp": start + 1000 * step})
                    for id, step, v in steps])
                need(has_saved(c, name, (turn + 1) * len(CASES)), "the records were not saved")
                rows = c.rows(f"SELECT id, step FROM {name} ORDER BY id")
                if name == "folded" and turn < 2:
                    c.cli("table", "delete", name, "--where", f"id = {-1 - turn}", "--yes")
                    need(until(lambda: not status_of(c, "folded")["masks"], 120), "the deletion was not folded")
            wanted = [[id, stays] for id, (_, _, stays) in enumerate(CASES) if stays is not None]
            promised(rows == wanted, f"{name}: the rows are {rows}, not {wanted}")


run(main)
