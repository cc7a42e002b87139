"""A proxy that makes S3 misbehave, in a process of its own on S3's host. It prints each fault, and each change that it passes on.

Requests are passed on as they came, so their signatures stay valid. Connections are kept for as long as the client keeps them.
"""

import asyncio
import collections
import json
import random
import re
import subprocess
import sys
import time
from pathlib import Path

ILLNESSES = ["lost reply", "passing 404", "internal error", "error after the change", "slow down", "hang", "damaged body", "short body"]
LONGEST_HANG_SECONDS = 20
ORDERS_POLL_SECONDS = .05


class S3Proxy:
    """The audit's end. It gives the process its orders through a file."""

    def __init__(self, cluster, name, port, conditional_writes=True):
        self.cluster, self.host, self.port = cluster, cluster.of("s3")[0].host, port
        self.url, self.conditional_writes = f"http://{self.host}:{port}", conditional_writes
        self.orders, self.log = cluster.dir / "disks" / f"{name}.json", cluster.dir / "logs" / f"{name}.log"
        self.process = None

    def set(self, illness, share=0):
        draft = self.orders.with_suffix(".draft")
        draft.write_text(json.dumps(dict(illness=illness, share=share, conditional_writes=self.conditional_writes)))
        draft.rename(self.orders)

    def start(self):
        self.set(None)
        argv = [sys.executable, "-u", "-m", __name__, self.host, self.port, self.cluster.s3_port, self.orders]
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([*self.cluster.network.on(self.host), *map(str, argv)], stdout=log, stderr=log)
        while not self.said():
            time.sleep(.05)

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def said(self):
        return self.log.read_text().splitlines()

    def faults(self):
        return collections.Counter(f"S3 requests with {line.removeprefix('fault ')}" for line in self.said() if line.startswith("fault "))


def error(status, code):
    body = f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>{code}</Message></Error>'.encode()
    return f"HTTP/1.1 {status} {code}\r\nContent-Type: application/xml\r\nContent-Length: {len(body)}\r\n\r\n".encode(), body


async def read_message(reader, has_body=True):
    """The head and the body of a request or a reply, as they were sent."""
    head = await reader.readuntil(b"\r\n\r\n")
    if has_body and re.search(rb"(?im)^transfer-encoding: *chunked", head):
        body, size = b"", None
        while size != 0:
            line = await reader.readline()
            size = int(line.split(b";")[0], 16)
            body += line + await reader.readexactly(size + 2)
        return head, body
    length = has_body and re.search(rb"(?im)^content-length: *(\d+)", head)
    return head, await reader.readexactly(int(length[1]) if length else 0)


class Server:
    def __init__(self, host, s3_port, orders_file):
        self.host, self.s3_port, self.orders_file = host, s3_port, orders_file
        self.orders = json.loads(orders_file.read_text())

    def choose_fault(self, head):
        method, target = head.split()[:2]
        if not self.orders["conditional_writes"] and method == b"PUT" and re.search(rb"(?im)^if-(none-)?match:", head):
            return "no conditional writes"
        illness, reads_object = self.orders["illness"], method in (b"GET", b"HEAD") and b"?" not in target
        if illness in ("passing 404", "damaged body") and not reads_object:
            return None
        return illness if random.random() < self.orders["share"] else None

    async def exchange(self, request, upstream, fault):
        """The reply for the client, or None to hang up on it."""
        refusals = {"no conditional writes": (501, "NotImplemented"), "passing 404": (404, "NoSuchKey"),
                    "internal error": (500, "InternalError"), "slow down": (503, "SlowDown")}
        if fault in refusals:
            return error(*refusals[fault])
        if fault == "hang":  # The request still arrives, even if its client has given up by then.
            await asyncio.sleep(random.uniform(0, LONGEST_HANG_SECONDS))
        method, target = request[0].decode().split()[:2]
        upstream[1].writelines(request)
        head, body = await read_message(upstream[0], has_body=method != "HEAD")
        succeeded = head.split()[1].startswith(b"2")
        if succeeded and method not in ("GET", "HEAD"):
            print("changed", method, target)
        if fault == "error after the change":
            return error(500, "InternalError")
        if fault == "damaged body" and succeeded and body:
            at = random.randrange(len(body))
            body = body[:at] + bytes([body[at] ^ 1 << random.randrange(8)]) + body[at + 1:]
        if fault == "short body":
            body = body[:len(body) // 2]
        return None if fault == "lost reply" else (head, body)

    async def serve_client(self, reader, writer):
        upstream = None
        try:
            upstream = await asyncio.open_connection(self.host, self.s3_port)
            while True:
                request = await read_message(reader)
                if fault := self.choose_fault(request[0]):
                    print("fault", fault)
                if not (reply := await self.exchange(request, upstream, fault)):
                    break
                writer.writelines(reply[:1] if request[0].startswith(b"HEAD") else reply)
                await writer.drain()
                if fault == "short body":
                    break
        except (OSError, ValueError, asyncio.IncompleteReadError):
            pass  # One of the two ends has gone, and the other learns it from the closed connection.
        finally:
            writer.close()
            if upstream:
                upstream[1].close()

    async def run(self, port):
        await asyncio.start_server(self.serve_client, self.host, port, backlog=1024)
        print("listening")
        while True:
            await asyncio.sleep(ORDERS_POLL_SECONDS)
            self.orders = json.loads(self.orders_file.read_text())


if __name__ == "__main__":
    asyncio.run(Server(sys.argv[1], int(sys.argv[3]), Path(sys.argv[4])).run(int(sys.argv[2])))
