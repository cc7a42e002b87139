#!/usr/bin/env python3
"""`baton produce` exits with 1 and says that a batch failed, though it is stored, if its repeat is "too old to tell".

Promise: C3 (a command exits with 3 if its change may or may not have been made), and E5.
Cause: `send_with_retries` in crates/cli/src/client.rs takes any refusal for the final outcome, also after an attempt whose outcome is
unknown. The log's "too old to tell" says itself that the batch may be stored. Who sends the "failed" lines again counts them twice.
Right: exit 3, and "may or may not have been appended". Without the other appends, the repeat gets the first reply.
"""
import contextlib, socket, threading
from _durable import *

FORGETS_AFTER = 2 * 131_072


def crowd_out(c):
    """Other producers' appends, until the log has dropped the receipts from before them."""
    links = [socket.create_connection(("127.0.0.1", 8888), 60) for _ in range(512)]
    for sequence in range(FORGETS_AFTER // len(links) + 1):
        for number, link in enumerate(links):
            path = f"/v1/tables/other/events?partition=0&producer=p{number}&sequence={sequence}"
            link.sendall(f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n".encode())
        for link in links:
            reply = b""
            while not reply.rstrip().endswith(b"}"):
                reply += need(link.recv(4096), "the broker closed a connection")
            need(reply.startswith(b"HTTP/1.1 200"), f"another append got {reply}")


def lose_first_append_reply(listener, meanwhile):
    """A gateway that passes requests on to the broker, and breaks the connection in place of the first reply to an append."""
    has_lost = False
    while True:
        client, _ = listener.accept()
        with client, client.makefile("rb") as request, contextlib.suppress(OSError, ValueError):
            method, path, _ = request.readline().decode().split()
            headers = dict(line.decode().lower().split(":", 1) for line in iter(request.readline, b"\r\n"))
            status, reply = call(f"http://127.0.0.1:8888{path}", request.read(int(headers.get("content-length", 0))) or None, method)
            if "/events" in path and not has_lost:
                has_lost = True
                meanwhile()
                continue
            body = json.dumps(reply).encode()
            client.sendall(b"HTTP/1.1 %d -\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))


def produce(c, table, meanwhile):
    c.create(table, {"n": "long"})
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=lose_first_append_reply, args=(listener, meanwhile), daemon=True).start()
    lines = "".join(json.dumps(row) + "\n" for row in events(0, 10))
    done = c.cli("produce", table, "--retry-for", "10m", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}", stdin=lines, check=False)
    need(until(lambda: count(c, table) == 10), f"the events were not appended once: {done.stderr}")
    return done


def main():
    with Cluster(*SMALL) as c:
        c.create("other", {"n": "long"})
        need(produce(c, "control", lambda: None).returncode == 0, "a lost reply alone made `baton produce` fail")
        done = produce(c, "t", lambda: crowd_out(c))
        need("too old to tell" in done.stderr, f"the log did not forget the append: {done.stderr}")
        promised(done.returncode == 3, f"all 10 events count, but `baton produce` exited with {done.returncode}: {done.stderr.strip()}")


run(main)
