#!/usr/bin/env python3
"""Funnels, first rows and the newer functions give one answer beside nodes of 0.3.1, after the upgrade, after a deletion and without a server.

This is a check, not one bug: it exits with 0 if Q40 and Q41 of PROMISES.md held, and nothing new could be stored before the upgrade was finished.
"""
import collections
import hashlib
import signal

from _life import QUICK, TODAY
from _upgrade import V0_3_1, OldCluster
from harness import BINARY, DAY, promised, run

HOUR = DAY // 24
ROWS = [{"__time": TODAY - 9 * DAY + n * n % 97 * HOUR, "id": n, "u": n % 501, "step": "ab"[n * n % 7 % 2]} for n in range(1500)]


def steps_taken(rows: list[dict]) -> int:
    starts, ends = ([it["__time"] for it in rows if it["step"] == step] for step in "ab")
    return bool(starts) + any(0 < end - start < 9 * HOUR for start in starts for end in ends)


def expect(c: OldCluster, when: str, rows: list[dict]) -> None:
    users = collections.defaultdict(list)
    for row in rows:
        users[row["u"]].append(row)
    values = {
        "SELECT FUNNEL(INTERVAL '9' HOUR, __time, step = 'a', step = 'b') FROM t GROUP BY u": map(steps_taken, users.values()),
        "SELECT DISTINCT ON (u) id FROM t ORDER BY u, __time DESC, id": (max(it, key=lambda row: row["__time"])["id"] for it in users.values()),
        "SELECT MD5(step) FROM t": (hashlib.md5(it["step"].encode()).hexdigest() for it in rows),
        "SELECT TO_CHAR(__time AT TIME ZONE 'Asia/Tokyo', 'HH24') FROM t": (f"{(it['__time'] // HOUR + 9) % 24:02}" for it in rows),
    }
    for query, right in values.items():
        got = dict(c.rows(f"SELECT v, COUNT(*) FROM ({query}) q(v) GROUP BY 1", cache=False))
        promised(got == collections.Counter(right), f"{when}, {query} gives {got}")


def main() -> None:
    with OldCluster(V0_3_1, *QUICK, "--ingesters", "1") as c:
        table = c.create("t", {"id": "long", "u": "long", "step": "string"}, tuning="off")
        c.load("t", ROWS)
        c.switch(BINARY, c.role("broker"))
        expect(c, "beside old servers", ROWS)
        c.upgrade(finish=False)
        updates = [
            {"columns": [*table["columns"], {"name": "digest", "type": "string", "as": "SHA256(step)"}]},
            {"summaries": [{"by": ["URL_EXTRACT_PATH(step)"], "aggregates": ["COUNT(*)"]}]},
        ]
        for update in updates:
            promised(c.call("/v1/tables/t?confirm=true", table | update, method="PUT")[0] == 400, f"{update} was taken too early")
        c.finish()
        reply = c.call("/v1/tables/t?confirm=true", table | updates[0] | updates[1], method="PUT")
        promised(reply[0] == 200, f"after the upgrade, the new functions got {reply}")
        expect(c, "after the upgrade", ROWS)
        c.cli("table", "delete", "t", "--where", "id < 300", "--yes")
        expect(c, "just after a deletion", ROWS[300:])
        c.signal(c.role("server")[0], signal.SIGKILL)
        expect(c, "without a server", ROWS[300:])


run(main)
