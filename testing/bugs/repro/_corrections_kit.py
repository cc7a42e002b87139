"""What the checks of REPLACE, DELETE and materialized views share."""
import contextlib
import datetime
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import DAY, HASTY, need, now_ms, promised, until

SMALL = ["--threads", "2", "--memory", "2GiB", *HASTY]
START = now_ms() // DAY * DAY - 3 * DAY


def at(time):
    return f"MILLIS_TO_TIMESTAMP({time})"


def iso(time):
    return datetime.datetime.fromtimestamp(time / 1000, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def within(start, end):
    return f"__time >= {at(start)} AND __time < {at(end)}"


def gives(c, sql, rows, **fields):
    return promised((found := c.rows(sql, **fields)) == rows, f"{sql} gave {found}, not {rows}")


def refuses(c, sql, words, **fields):
    status, reply = c.sql(sql, **fields)
    return promised(400 <= status < 502 and words in reply["message"], f"{sql} gave {status} {reply}, not {words!r}")


def saved(c, table, rows, **options):
    """Appends rows, and waits until queries count them."""
    reply = c.append(table, rows, **options)

    def is_saved():
        offsets = c.call(f"/v1/tables/{table}/offsets")[1]
        return all(offsets[str(it["partition"])]["saved"] >= it["to"] for it in reply.get("partitions", [reply]))

    need(until(is_saved, 60), "the events were not saved")


@contextlib.contextmanager
def held_up(c, sql, table):
    """Runs the block after the statement's load has begun, and while no server can answer its query or take its files."""
    def open_loads():
        return any(it["loads"] for it in c.call("/v1/status")[1]["tables"] if it["name"] == table)

    with ThreadPoolExecutor() as pool:
        for server in c.role("server"):
            c.signal(server, signal.SIGSTOP)
        try:
            running = pool.submit(c.sql, sql)
            need(until(open_loads), f"{sql} began no load")
            yield running
        finally:
            for server in c.role("server"):
                c.signal(server, signal.SIGCONT)
