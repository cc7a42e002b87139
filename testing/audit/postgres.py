"""Just enough of PostgreSQL's protocol: simple queries, and prepared ones that are fetched in parts."""

import socket
import struct

from .cluster import PG


def message(tag, body=b""):
    return tag + struct.pack("!i", len(body) + 4) + body


STARTUP = message(b"", struct.pack("!i", 3 << 16) + b"user\0audit\0database\0druid\0\0")


def fields(body):
    at = 2
    while at < len(body):
        (length,) = struct.unpack_from("!i", body, at)
        at += 4 + max(length, 0)
        yield None if length < 0 else body[at - length:at].decode()


def query(host, sql, prepared, setting=None, timeout=40):
    """Like `web.call`: 200 and the rows as text, or something else and the error. `setting` is a SET to run first."""
    fetch = message(b"E", b"\0" + struct.pack("!i", 40)) + message(b"H")
    sql = sql.encode() + b"\0"
    request = message(b"P", b"\0" + sql + bytes(2)) + message(b"B", bytes(8)) + fetch if prepared else message(b"Q", sql)
    requests, rows = [message(b"Q", setting.encode() + b"\0"), request] if setting else [request], []
    try:
        with socket.create_connection((host, PG), timeout) as connection, connection.makefile("rb") as replies:
            connection.sendall(STARTUP)
            while True:
                tag, length = struct.unpack("!ci", replies.read(5))
                body = replies.read(length - 4)
                if len(body) < length - 4:
                    raise OSError("cut short")
                if tag == b"Z":
                    connection.sendall(requests.pop(0))
                elif tag == b"D":
                    rows.append(list(fields(body)))
                elif tag == b"s":
                    connection.sendall(fetch)
                elif tag == b"C" and not requests:
                    return 200, rows
                elif tag == b"E":
                    error = {part[:1]: part[1:] for part in body.decode().split("\0")}
                    return -1, {"code": "pg_" + error["C"], "message": error["M"]}
    except (OSError, struct.error) as error:
        return 0, {"code": "no_reply", "message": repr(error)}
