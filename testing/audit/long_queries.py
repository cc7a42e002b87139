"""Asynchronous queries and exports. Each function gives a status and a reply, as the other protocols do."""

import json
import random
import subprocess
import tempfile
from pathlib import Path

from . import questions, web
from .waiting import wait

FORMER_CONTENT = "what the target held before"
ROW_COLUMNS = ["src", "seq", "v"]


def ask(cluster, record, host, body):
    """Starts the query at `host`, and follows it through any broker."""
    def definite(path, **how):
        status, reply = web.call(random.choice(cluster.brokers), path, timeout=10, **how)
        return 0 < status < 500 and status != 429 and (status, reply)

    def ended():
        got = definite(path)
        return got and got[1].get("state") != "running" and got

    status, started = web.call(host, "/v1/queries", body)
    if status != 202:
        return status, started
    path = f"/v1/queries/{started['id']}"
    status, reply = wait("an asynchronous query has ended", ended)
    if reply.get("state") == "done":
        status, reply = wait("a result that is done can be read", lambda: definite(f"{path}/result"))
        if status == 200 and reply["as_of"]["version"] > started["version"]:
            record.broken("one-version", f"{path} was recorded at version {started['version']}, and answers at {reply['as_of']['version']}")
    elif reply.get("state") == "failed":
        status = 500
    definite(path, method="DELETE")
    return status, reply


def export(cluster, record, host, table, q):
    """A census is exported as raw rows, and added up here. Any other question is exported as it is."""
    if q["kind"] == "census":
        names = ROW_COLUMNS
        sql = f"SELECT {', '.join(names)} FROM {table} WHERE {' AND '.join(questions.sql_conditions(q))}"
    else:
        names, sql = [f"c{i}" for i in range(len(q["keys"]) + len(q["aggs"]))], questions.sql(table, q)
    with tempfile.TemporaryDirectory(dir=cluster.dir) as folder:
        target = Path(folder) / "export.ndjson"
        target.write_text(FORMER_CONTENT)
        ran = subprocess.run([cluster.options.baton, "export", sql, target, "--url", f"http://{host}:{web.HTTP}"],
                             capture_output=True, text=True, env=cluster.env, timeout=400)
        content = target.read_text()
    if ran.returncode != 0:
        if ran.returncode != 1 or content != FORMER_CONTENT:
            record.broken("whole-export", f"{sql} ended with {ran.returncode}, and left {content[:100]!r}: {ran.stderr}")
        return 500, dict(code="export_failed", message=ran.stderr)
    rows = [[row.get(name) for name in names] for row in map(json.loads, content.splitlines())]
    record.add("count", counts={"rows exported": len(rows)})
    return 200, census(rows) if q["kind"] == "census" else rows


def census(rows):
    by_source = {}
    for src, seq, v in rows:
        by_source.setdefault(src, []).append((seq, v))
    result = []
    for src, events in by_source.items():
        offsets, values = [seq for seq, _ in events], [v for _, v in events if v is not None]
        result.append([src, len(events), max(offsets), sum(offsets), sum(values) if values else None])
    return result
