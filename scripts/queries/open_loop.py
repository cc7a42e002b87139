"""A driver that sends prepared HTTP requests at a rate, whether or not they are answered. One process sends some 40,000 a second."""

import dataclasses
import itertools
import select
import socket
import time

# A request's bytes, and bytes that its answer must contain.
Request = tuple[bytes, bytes]


@dataclasses.dataclass
class Outcome:
    """The milliseconds from when each request was due until its reply. A request is unsent if no connection was free by the end."""

    answered: list[float] = dataclasses.field(default_factory=list)
    refused: list[float] = dataclasses.field(default_factory=list)
    failed: int = 0
    unsent: int = 0

    def __add__(self, other: "Outcome") -> "Outcome":
        return Outcome(self.answered + other.answered, self.refused + other.refused, self.failed + other.failed, self.unsent + other.unsent)


def percentile(times: list[float], percent: int) -> int:
    return round(sorted(times)[len(times) * percent // 100]) if times else 0


def is_whole(reply: bytes) -> bool:
    head, _, body = reply.partition(b"\r\n\r\n")
    return b"content-length: %d\r\n" % len(body) in head + b"\r\n"


def drive(port: int, requests: list[Request], rate: float | None, connections: int, seconds: float) -> Outcome:
    """Sends the requests in turn, and again. Without a rate, each connection sends one as soon as it has its last reply."""
    sockets = {it.fileno(): it for it in (socket.create_connection(("127.0.0.1", port)) for _ in range(connections))}
    poller, free, upcoming = select.epoll(), list(sockets), itertools.cycle(requests)
    for number in sockets:
        poller.register(number, select.EPOLLIN)
    under_way: dict[int, tuple[float, bytes]] = {}
    partial: dict[int, bytes] = {}
    outcome, sent, start = Outcome(), 0, time.monotonic()
    while (now := time.monotonic()) < start + seconds or under_way:
        while free and now < start + seconds and (due := start + sent / rate if rate else now) <= now:
            (request, expected), number = next(upcoming), free.pop()
            sockets[number].sendall(request)
            under_way[number], sent = (due, expected), sent + 1
        for number, _ in poller.poll(0.001):
            more = sockets[number].recv(16_384)
            assert more, "the broker closed a connection"
            if not is_whole(reply := partial.pop(number, b"") + more):
                partial[number] = reply
                continue
            (due, expected), status = under_way.pop(number), reply[9:12]
            free.append(number)
            if status == b"200":
                assert expected in reply, (expected, reply)
                outcome.answered.append(1e3 * (time.monotonic() - due))
            elif status == b"429":
                outcome.refused.append(1e3 * (time.monotonic() - due))
            else:
                outcome.failed += 1
    for it in sockets.values():
        it.close()
    outcome.unsent = max(0, int(rate * (seconds - 0.1)) - sent) if rate else 0
    return outcome
