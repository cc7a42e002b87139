"""A time that a `WITH` query names loses its time of day if it meets a date first: `day <= until AND __time <= until` leaves out the morning.

With the two conditions in the other order, the answer is right. A number that meets a double first finds a neighbouring id, and divides with a fraction.
Promise: docs/reference/sql.md: parameters mean what their literals mean. 0.4.0 answers all of these rightly.
Cause: `use_as` and `meet_types` in crates/sql/src/typing/parameters.rs keep the first type that is met, and the value is then converted to it.
Right: the answers of the same queries with the value in quotes, or a refusal.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run

NOON, LARGE = "2026-01-03 12:00:00", 2**53
CASES = [
    ("id FROM t, p WHERE __time <= v AND CAST(__time AS DATE) <= v", NOON),
    ("id FROM t, p WHERE CAST(__time AS DATE) <= v AND __time <= v", NOON),
    ("id FROM t, p WHERE due >= v AND __time >= v", NOON),
    ("id FROM t, p WHERE x = v OR id = v", str(LARGE)),
    ("x / v, id / v FROM t, p WHERE id = 7", "2"),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "x": "double", "due": "date"})
        c.load("t", [{"__time": f"2026-01-0{day}T10:00:00Z", "id": id, "x": 0.5, "due": "2026-02-01"} for day, id in [(2, 1), (3, 7), (4, LARGE + 1)]])
        for number, (rest, value) in enumerate(CASES):
            query = f"WITH p AS (SELECT %s AS v) SELECT {rest} ORDER BY 1"
            wanted, got = by_psycopg(query % f"'{value}'"), by_psycopg(query, value)
            need(isinstance(wanted, list) and (number or got == wanted), f"a control of {rest} got {wanted} and {got}")
            promised(got == wanted or isinstance(got, str), f"{rest} with {value!r} gives {got}, not {wanted}")


run(main)
