"""Just enough of PostgreSQL's protocol: simple queries, and prepared ones that are fetched in parts or kept."""

import collections
import contextlib
import itertools
import socket
import struct

from . import web
from .cluster import PG

FAULTS = ("pg_08", "pg_53", "pg_57", "pg_58")  # Connections, resources, cancellation and the system.
Statement = collections.namedtuple("Statement", "name columns")  # Each column is a name and a type.


class Refused(Exception):
    def __init__(self, body):
        error = {part[:1]: part[1:] for part in body.decode().split("\0")}
        self.code, self.message = "pg_" + error["C"], error["M"]
        super().__init__(f"{self.code} {self.message}")


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


def text(string):
    return string.encode() + b"\0"


def startup(user="admin"):
    return message(b"", struct.pack("!i", 3 << 16) + b"".join(map(text, ["user", user, "database", "druid", ""])))


def fields(body):
    at = 2
    while at < len(body):
        (length,) = struct.unpack_from("!i", body, at)
        at += 4 + max(length, 0)
        yield None if length < 0 else body[at - length:at]


def columns(body):
    rest = body[2:]
    while rest:
        name, rest = rest.split(b"\0", 1)
        yield name.decode(), struct.unpack_from("!i", rest, 6)[0]
        rest = rest[18:]


def bind(name, parameters):
    """Parameters and results are binary."""
    values = b"".join(struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value for value in parameters)
    return message(b"B", text("") + text(name) + struct.pack("!hhh", 1, 1, len(parameters)) + values + struct.pack("!hh", 1, 1))


class Session:
    """Its methods raise `Refused` for an error of the server's, and `OSError` if the connection breaks."""

    def __init__(self, host, user="admin", token=None, timeout=40):
        self.connection = socket.create_connection((host, PG), timeout)
        self.replies, self.numbers = self.connection.makefile("rb"), itertools.count()
        self.connection.sendall(startup(user))
        while (reply := self.receive())[0] != b"Z":
            if reply == (b"R", struct.pack("!i", 3)):
                self.connection.sendall(message(b"p", text(token or web.admin_token)))
            elif reply[0] == b"E":
                raise Refused(reply[1])

    def close(self):
        self.replies.close()
        self.connection.close()

    def receive(self):
        head = self.replies.read(5)
        if len(head) < 5 or len(body := self.replies.read(length := struct.unpack("!i", head[1:])[0] - 4)) < length:
            raise OSError("cut short")
        return head[:1], body

    def exchange(self, request):
        """The bodies of the replies, by their tags, once the server is ready again."""
        self.connection.sendall(request)
        replies = collections.defaultdict(list)
        while (reply := self.receive())[0] != b"Z":
            replies[reply[0]].append(reply[1])
        if replies[b"E"]:
            raise Refused(replies[b"E"][0])
        return replies

    def simple(self, sql):
        return [list(fields(row)) for row in self.exchange(message(b"Q", text(sql)))[b"D"]]

    def in_parts(self, sql):
        fetch, rows = message(b"E", text("") + struct.pack("!i", 40)) + message(b"H"), []
        self.connection.sendall(message(b"P", text("") + text(sql) + bytes(2)) + message(b"B", bytes(8)) + fetch)
        while (reply := self.receive())[0] != b"C":
            if reply[0] == b"D":
                rows.append(list(fields(reply[1])))
            elif reply[0] == b"s":
                self.connection.sendall(fetch)
            elif reply[0] == b"E":
                raise Refused(reply[1])
        return rows

    def prepare(self, sql, types, parameters=None):
        """Has the statement described or, with `parameters`, its portal for those."""
        name = f"s{next(self.numbers)}"
        parse = message(b"P", text(name) + text(sql) + struct.pack(f"!h{len(types)}i", len(types), *types))
        describe = message(b"D", b"S" + text(name)) if parameters is None else bind(name, parameters) + message(b"D", b"P" + text(""))
        return Statement(name, list(columns(self.exchange(parse + describe + message(b"S"))[b"T"][0])))

    def execute(self, statement, parameters):
        request = bind(statement.name, parameters) + message(b"E", text("") + bytes(4)) + message(b"S")
        return [list(fields(row)) for row in self.exchange(request)[b"D"]]


def query(host, sql, prepared, setting=None, **login):
    """Like `web.call`: 200 and the rows as text, or something else and the error. `setting` is a SET to run first."""
    try:
        with contextlib.closing(Session(host, **login)) as session:
            if setting:
                session.simple(setting)
            rows = session.in_parts(sql) if prepared else session.simple(sql)
        return 200, [[None if raw is None else raw.decode() for raw in row] for row in rows]
    except Refused as refusal:
        return -1, {"code": refusal.code, "message": refusal.message}
    except OSError as error:
        return 0, {"code": "no_reply", "message": repr(error)}
