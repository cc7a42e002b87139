"""A hostile query together with its client: the protocol, how many copies are sent at once, and how the client ends it."""

import collections
import contextlib
import json
import random
import socket
import struct
import threading
import time

from .. import web
from ..cluster import HTTP, PG
from ..postgres import message, startup
from . import native
from .sql import Grammar, scale

PROTOCOLS = ["v1"] * 4 + ["druid-sql", "native", "native", "pg", "pg-prepared", "pg-hoard"]
ENDINGS = ["deadline"] * 6 + ["cancel"] * 3 + ["leave"] * 3 + ["deaf"]
MAX_BODY_BYTES = 2 * 2**20  # A server may hang up on a longer request before it has all of it.
STUCK_SECONDS = 120  # How long after its deadline a query without any reply is called stuck. This only tells slow from stuck.
KEPT_REPLY_BYTES = 100_000
PG_TEXT, PG_CANCEL_CODE = 25, 80877102

# `code` is an error's code, or what else became of the query. `over` is the moment from which no work on it is of use.
Outcome = collections.namedtuple("Outcome", "code message over")


def draw(seed, number, tables):
    """An attack as plain data, so that it can be kept in a file and replayed."""
    rng = random.Random(f"{seed}/{number}")
    via, ending = rng.choice(PROTOCOLS), rng.choice(ENDINGS)
    attack = dict(number=number, via=via, ending=ending, broker=rng.randrange(100), copies=rng.choice([1, 1, 1, 1, 2, 4, 12]),
                  seconds=rng.choice([.3, 1, 1, 2, 4]), cache=rng.random() < .5, hoarded=scale(rng, 2, 1000))
    # A query that its client ends has a deadline so far away that it cannot be what stops the work.
    attack["timeout"] = attack["seconds"] if ending in ("deadline", "deaf") else 60
    if via == "pg-hoard" and number % 2:  # This kind reads its replies, so they are checked, and it can end in every way.
        attack["via"] = "pg-portals"
    elif via == "pg-hoard":  # Each of its statements has a deadline of its own, so only leaving ends them all at a known moment.
        attack |= dict(ending="leave", timeout=60)
    if via == "native":
        return attack | dict(query=native.query(rng, tables), parameters=[])
    grammar = Grammar(rng, tables, with_parameters=via != "pg" and rng.random() < .4)
    sql = grammar.query()
    # The grammar discards some parts that it has made. Their parameters keep their places, without their bulk.
    used = [place for place in range(len(grammar.parameters)) if f"${place + 1}" in sql]
    parameters = [value if place in used else "" for place, value in enumerate(grammar.parameters[:max(used, default=-1) + 1])]
    return attack | dict(query=sql, parameters=parameters)


def describe(attack):
    query = attack["query"] if isinstance(attack["query"], str) else json.dumps(attack["query"])
    return f"attack {attack['number']} ({attack['copies']} by {attack['via']}, {attack['ending']} at {attack['seconds']} s): {query[:250]}"


class HttpClient:
    def __init__(self, host, attack, label):
        self.host, self.label = host, label
        query, parameters, timeout_ms = attack["query"], attack["parameters"], int(attack["timeout"] * 1000)
        context = dict(timeout=timeout_ms, useCache=attack["cache"])
        if attack["via"] == "v1":
            path, self.cancel_path = "/v1/sql", "/v1/queries"
            body = dict(query=query, parameters=parameters, timeout_ms=timeout_ms, cache=attack["cache"], label=label)
        elif attack["via"] == "druid-sql":
            path = self.cancel_path = "/druid/v2/sql"
            body = dict(query=query, parameters=[dict(type="VARCHAR", value=value) for value in parameters], context=context | dict(sqlQueryId=label))
        else:
            path = self.cancel_path = "/druid/v2"
            body = query | dict(context=context | dict(queryId=label))
        content = json.dumps(body).encode()
        self.request = f"POST {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\nContent-Length: {len(content)}\r\n\r\n".encode() + content
        self.socket = socket.create_connection((host, HTTP), STUCK_SECONDS)

    def cancel(self):
        return web.call(self.host, f"{self.cancel_path}/{self.label}", method="DELETE")[0] == 202

    def close(self):
        self.socket.close()

    def read(self):
        kept = b""
        while part := self.socket.recv(2**20):
            kept += part[:max(0, KEPT_REPLY_BYTES - len(kept))]
        head, _, body = kept.partition(b"\r\n\r\n")
        if not head:
            raise ConnectionError("closed without a reply")
        if head.split()[1] == b"200":
            return "answered", ""
        try:
            error = json.loads(body)
            return error["code"], error["message"][:300]
        except (ValueError, KeyError):
            return f"http_{head.split()[1].decode()}", body[:300].decode(errors="replace")


class PostgresClient:
    def __init__(self, host, attack, _label):
        self.host = host
        self.socket = socket.create_connection((host, PG), STUCK_SECONDS)
        self.replies = self.socket.makefile("rb")
        self.socket.sendall(startup())
        self.read()
        self.socket.sendall(message(b"Q", f"SET statement_timeout = {int(attack['timeout'] * 1000)}\0".encode()))
        self.read()
        sql, values = attack["query"].encode() + b"\0", [value.encode() for value in attack["parameters"]]
        parse = sql + struct.pack(f"!h{len(values)}i", len(values), *[PG_TEXT] * len(values))
        bind = struct.pack("!hh", 0, len(values)) + b"".join(struct.pack("!i", len(value)) + value for value in values) + bytes(2)
        if attack["via"] == "pg":
            self.request = message(b"Q", sql)
        elif attack["via"] == "pg-prepared":
            self.request = message(b"P", b"\0" + parse) + message(b"B", b"\0\0" + bind) + message(b"E", bytes(5)) + message(b"S")
        elif attack["via"] == "pg-portals":
            # Many portals of one statement are bound and left open. The last one runs, and only its first row is fetched.
            portals = [f"p{i}\0".encode() for i in range(max(1, min(attack["hoarded"], 16 * MAX_BODY_BYTES // len(bind))))]
            self.request = (message(b"P", b"s\0" + parse) + b"".join(message(b"B", portal + b"s\0" + bind) for portal in portals)
                            + message(b"E", portals[-1] + struct.pack("!i", 1)) + message(b"S"))
        else:
            # Many statements are prepared, bound and left open. Each runs, and only its first row is fetched.
            count = max(1, min(attack["hoarded"], 16 * MAX_BODY_BYTES // len(parse + bind)))
            self.request = b"".join(message(b"P", name + parse) + message(b"B", name + name + bind) + message(b"E", name + struct.pack("!i", 1))
                                    for name in (f"s{i}\0".encode() for i in range(count))) + message(b"S")

    def cancel(self):
        with socket.create_connection((self.host, PG), STUCK_SECONDS) as connection:
            connection.sendall(message(b"", struct.pack("!i", PG_CANCEL_CODE) + self.key))
        return True

    def close(self):
        self.replies.close()
        self.socket.close()

    def read(self):
        """Reads until the server is ready for another query."""
        result = "answered", ""
        while len(head := self.replies.read(5)) == 5:
            tag, length = struct.unpack("!ci", head)
            body = self.replies.read(length - 4)
            if len(body) < length - 4:
                break
            if tag == b"K":
                self.key = body
            elif tag == b"E":
                error = {part[:1]: part[1:] for part in body.decode(errors="replace").split("\0")}
                result = "pg_" + error["C"], error["M"][:300]
            elif tag == b"Z":
                return result
        if result[0] == "answered":
            raise ConnectionError("closed without a reply")
        return result


def send(host, attack, copy):
    """Sends one copy of the attack, and ends it as the attack says."""
    client = None
    try:
        client = (PostgresClient if attack["via"].startswith("pg") else HttpClient)(host, attack, f"attack-{attack['number']}-{copy}")
        if attack["via"] == "pg-hoard":
            return hoard(client, attack)
        try:
            client.socket.sendall(client.request)
        except ConnectionError:  # A server may refuse a request before it has all of it, and hang up. It must still have said why.
            return Outcome(*client.read(), time.monotonic())
        return finish(client, attack)
    except TimeoutError:
        return Outcome("stuck", f"no reply for {STUCK_SECONDS} s", time.monotonic())
    except OSError as error:
        oversized = client and len(client.request) > MAX_BODY_BYTES
        return Outcome("hung_up_on" if oversized else "no_reply", repr(error), time.monotonic())
    finally:
        if client:
            client.close()


def hoard(client, attack):
    """Sends statements without reading any reply, and then resets the connection. An orderly close would wait in line behind the
    statements that the server has not read yet, so that the server could not know of it."""
    end = time.monotonic() + attack["seconds"]
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.socket.settimeout(attack["seconds"])
    try:
        client.socket.sendall(client.request)
    except TimeoutError:
        pass  # The server takes no more for now.
    except ConnectionError:
        return Outcome(*client.read(), time.monotonic())
    time.sleep(max(0, end - time.monotonic()))
    return Outcome("left", "", time.monotonic())


def finish(client, attack):
    ends = [time.monotonic() + attack["timeout"]]  # The query is over at the first of these.
    if attack["ending"] == "deaf":  # The reply, however large, stays with the server until the client leaves.
        time.sleep(attack["seconds"] + 1)
        return Outcome("unread", "", ends[0])
    left = threading.Event()

    def end_early():
        with contextlib.suppress(OSError):
            if attack["ending"] == "leave":
                left.set()
                client.socket.shutdown(socket.SHUT_RDWR)
            elif attack["ending"] == "cancel" and client.cancel():
                ends.append(time.monotonic())

    timer = threading.Timer(attack["seconds"], end_early)
    timer.start()
    try:
        said = client.read()
    except OSError:
        if not left.is_set():
            raise
        said = "left", ""
    finally:
        ends.append(time.monotonic())
        timer.cancel()
        timer.join()
    return Outcome(*said, min(ends))
