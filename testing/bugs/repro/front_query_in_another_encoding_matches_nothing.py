#!/usr/bin/env python3
"""Over PostgreSQL's protocol, a query that is not UTF-8 runs with its accents replaced, so `city = 'São Paulo'` silently counts no rows.

Promise: README, never silently wrong (A14). psql on Windows asks for WIN1252, and sends a file or what is typed in that encoding. PostgreSQL converts the
query, and under UTF8 refuses such bytes. Baton admits the client, and each such byte becomes U+FFFD. Its HTTP routes refuse the same bytes.
Cause: `Settings::at_start` in crates/api/src/postgres/settings.rs ignores `client_encoding`, and pgwire, which `Link::receive` in link.rs calls, decodes the text of
`Query` and `Parse` with `from_utf8_lossy`.
Right: the counts of the query in UTF-8, or a refusal of the query or of the connection.
"""
from _front import *


def count(condition, asked, codec, is_prepared):
    with socket.create_connection(("127.0.0.1", 5432), timeout=30) as stream:
        link, found = stream.makefile("rwb"), None
        query = f"SELECT COUNT(*) FROM t WHERE {condition}\0".encode(codec)
        startup = [(b"", struct.pack("!i", 196608) + f"user\0anyone\0database\0druid\0client_encoding\0{asked}\0\0".encode())]
        prepared = [(b"P", b"\0" + query + b"\0\0"), (b"B", b"\0" * 8), (b"E", b"\0" * 5), (b"S", b"")]
        for messages in startup, prepared if is_prepared else [(b"Q", query)]:
            link.write(b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages))
            link.flush()
            kind = None
            while kind != b"Z":
                head = link.read(5)
                if len(head) < 5 or head[:1] == b"E":
                    return "refused"
                kind, length = struct.unpack("!ci", head)
                body = link.read(length - 4)
                found = int(body[6:]) if kind == b"D" else found
        return found


def main():
    with Cluster(*SMALL, "--pg-port", "5432") as c:
        c.create("t", {"city": "string"}, replicas=1)
        c.load("t", [{"__time": TODAY, "city": city} for city in ("São Paulo", "São Paulo", "Lima")])
        for is_prepared in False, True:
            for condition, right in ("city = 'São Paulo'", 2), ("city <> 'São Paulo'", 1):
                need(count(condition, "UTF8", "utf-8", is_prepared) == right, f"the control of {condition} is wrong")
                for asked in "WIN1252", "UTF8":
                    found = count(condition, asked, "cp1252", is_prepared)
                    promised(found in (right, "refused"), f"{condition} in WIN1252, from a client that asked for {asked}, counts {found} rows, not {right}")

        # Two names that differ only in such bytes must not be one statement, and a refusal must leave the session usable.
        session, sync = Connection(), (b"S", b"")
        parses = [(b"P", name + b"\0SELECT %d\0\0\0" % number) for number, name in enumerate((b"\xe4", b"\xf6"))]
        reply = session.exchange(*parses, (b"B", b"\0\xe4\0" + b"\0" * 6), (b"E", b"\0" * 5), sync)
        promised(b"E" in reply or reply[b"D"][6:] == b"0", "a statement's name ran another statement")
        session.exchange((b"Q", b"SELECT '\xe4'\0"))
        reply = session.exchange((b"Q", "SELECT '\ufffd'\0".encode()))
        promised(reply.get(b"D", b"")[6:].decode() == "\ufffd", f"after a refusal, a query in UTF-8 gives {reply}")


run(main)
