#!/usr/bin/env python3
"""Once a table has moved to Kafka, the repeat of an append that counts is refused, and its sender is told to send the events to Kafka.

Promise: E4 (a repeat "appends nothing and gets the same reply"), C3 and E5 (`baton produce` says truly what was appended).
Cause: `append` in crates/api/src/http/events.rs refuses a table that reads Kafka before the log is asked for its receipt. A sender
whose reply was lost takes the 400 for "nothing was appended", follows its advice, and the events count twice.
Right: the repeat gets the first reply. At the least, it is not said to have failed.
"""
import socket, threading
from _durable import *


def lose_first_append_reply(listener, meanwhile):
    """A gateway that passes requests on to the broker, and breaks the connection in place of the first reply to an append."""
    has_lost = False
    while True:
        client, _ = listener.accept()
        with client, client.makefile("rb") as request:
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
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=lose_first_append_reply, args=(listener, meanwhile), daemon=True).start()
    lines = "".join(json.dumps(row) + "\n" for row in events(0, 10))
    done = c.cli("produce", table, "--retry-for", "10s", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}", stdin=lines, check=False)
    need(until(lambda: count(c, table) == 10), f"the events were not appended once: {done.stderr}")
    return done


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        kafka.create("moved")
        c.create("stays", {"n": "long"})
        need(produce(c, "stays", lambda: None).returncode == 0, "a lost reply alone made `baton produce` fail")

        table = c.create("moved", {"n": "long"})
        move = lambda: c.cli("table", "update", c.file("moved.json", json.dumps({**table, "source": {"kafka": kafka.address}})))
        done = produce(c, "moved", move)
        need(c.call("/v1/tables/moved")[1]["source"].get("kafka"), "the table did not move")
        promised(done.returncode == 0, f"all 10 events count, but `baton produce` exited with {done.returncode}: {done.stderr.strip()}")


run(main)
