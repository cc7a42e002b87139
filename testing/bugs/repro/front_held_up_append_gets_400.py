#!/usr/bin/env python3
"""An append whose body is held up, as by a paused broker or a backlog after an outage, gets a 400, which producers do not retry.

api.md tells them to send a request again after a 5xx or a broken connection.
"""
import socket

from _durable import SMALL, count, events
from harness import Cluster, promised, run, until


def main():
    with Cluster(*SMALL) as cluster:
        cluster.create("t", {"n": "long"})
        with socket.create_connection(("127.0.0.1", 8888), timeout=90) as connection:
            head = "POST /v1/tables/t/events?partition=0 HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 100\r\n\r\n"
            connection.sendall(head.encode() + b'{"__time": "2027-01-01T00:00:00Z"}\n')
            status = connection.recv(1000).split()[1]
        promised(status == b"503", f"it got {status}")
        cluster.append("t", events(0, 2))
        promised(until(lambda: count(cluster) == 2), "a part of the refused append counts")


run(main)
