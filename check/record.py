"""The record: all that clients sent and got back, and what was done to the cluster, with times from one clock."""

import http.client
import json
import threading
import time
from datetime import datetime, timedelta, timezone

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MILLISECOND = timedelta(milliseconds=1)
REFUSED, BROKEN = -1, 0  # In place of an HTTP status: never connected; no whole reply.


def wall_ms():
    return int(time.time() * 1000)


def to_text(ms):
    return (EPOCH + ms * MILLISECOND).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def to_ms(text):
    return (datetime.fromisoformat(text.replace("Z", "+00:00")) - EPOCH) // MILLISECOND


def until(patience, condition):
    """Polls for up to `patience` seconds, and returns the condition's last value."""
    deadline = time.monotonic() + patience
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def call(port, method, path, body=None, timeout=30):
    """One HTTP request. Returns the status and the parsed reply."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body if body is None or isinstance(body, str) else json.dumps(body))
        reply = connection.getresponse()
        text = reply.read().decode(errors="replace")
    except ConnectionRefusedError as error:
        return REFUSED, {"message": repr(error)}
    except (OSError, http.client.HTTPException) as error:
        return BROKEN, {"message": repr(error)}
    finally:
        connection.close()
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, {"message": text}


class Record:
    """One JSON object a line, each with its `kind`, and `start` and `end` in seconds since the run began."""

    def __init__(self, path):
        self.file, self.lock, self.zero = open(path, "w"), threading.Lock(), time.monotonic()
        self.add("begin", 0, wall=to_text(wall_ms()))

    def now(self):
        return time.monotonic() - self.zero

    def add(self, kind, start, **fields):
        entry = {"kind": kind, "start": start, "end": self.now(), **fields}
        line = json.dumps(entry, separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)
        return entry


def read(path):
    with open(path) as file:
        return [{**json.loads(line), "line": number} for number, line in enumerate(file, 1)]
