"""What a table's admin can store, to be kept or run later: table files, deletions and summaries."""

import concurrent.futures
import json

from .. import web
from ..table import now_ms
from ..waiting import wait
from .events import table_file

COSTLY = "costly"
COSTLY_SUMMARY = dict(by=["LENGTH(UPPER(REPEAT('αβγ' || id, 10000)))"], aggregates=["COUNT(*)"])
MOST_DELETIONS = 200  # Each has a constant of 1 MB, so this is far beyond a table's limit.


def nested_schema(fields, depth):
    schema = dict(type="record", name="Inner", fields=[dict(name=f"f{i}", type="int") for i in range(fields)])
    for level in range(depth):
        schema = dict(type="record", name=f"R{level}", fields=[dict(name="f", type=schema)])
    return json.dumps(schema, separators=(",", ":"))


def table_files():
    """Small files that take a gigabyte or so if they are compiled without a limit."""
    plain = table_file("refused", {})
    constants = [dict(name=f"c{i}", type="string", stored=False, **{"as": "REPEAT('x', 1000000)"}) for i in range(1000)]
    summaries = [dict(by=[f"id || REPEAT('x', {8_000_000 + i})"], aggregates=["COUNT(*)"]) for i in range(64)]
    source = dict(kafka="127.0.0.1:9", format="avro", schema=nested_schema(30_000, 38))
    return [plain | dict(columns=plain["columns"] + constants), plain | dict(summaries=summaries), plain | dict(source=source)]


def drop(cluster, table):
    wait("the table is dropped", lambda: web.call(cluster.brokers[0], f"/v1/tables/{table}", method="DELETE")[0] in (200, 404))


def send_table_files(cluster):
    """Yields what is wrong with the replies."""
    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        for status, reply in pool.map(lambda file: web.call(cluster.brokers[0], "/v1/tables", file, timeout=120), table_files() * 2):
            if not 400 <= status < 500:
                yield f"a table file that is too large to compile got {status}: {str(reply)[:200]}"


def fill_catalog(cluster):
    """Deletes a row of the tail with long conditions, which stay until its handoff. Yields what is wrong with the replies."""
    call, now = lambda path, body: web.call(cluster.brokers[0], f"/v1/tables{path}", body), now_ms()
    wait("the table is made", lambda: call("", table_file("full", {}, chunk="1d"))[0] in (200, 201, 409))
    events = "\n".join(json.dumps({"__time": now - n, "id": "a"}) for n in range(MOST_DELETIONS)).encode()
    wait("the events are appended", lambda: call("/full/events", events)[0] == 200)
    count = lambda: web.call(cluster.brokers[0], "/v1/sql", dict(query='SELECT COUNT(*) > 0 FROM "full"'))[1].get("rows")
    wait("the events are saved", lambda: count() == [[True]])
    for n in range(MOST_DELETIONS):
        status, reply = call("/full/delete", dict(interval=f"{now - n}/{now - n + 1}", where="id < REPEAT('x', 1000000)"))
        if status == 409:
            wait("time can be dropped from a full table", lambda: call("/full/delete", dict(interval=f"0/{now + 1}"))[0] == 200)
            break
    else:
        # A handoff, as at midnight, lets the deletions go.
        masks = web.call(cluster.brokers[0], "/v1/sql", dict(query="SELECT COUNT(*) FROM sys.masks WHERE table_name = 'full'"))[1]
        if masks.get("rows") == [[MOST_DELETIONS]]:
            yield f"the catalog took {MOST_DELETIONS} deletions of 1 MB each"
    drop(cluster, "full")
