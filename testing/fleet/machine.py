"""One machine of a run: its folders, and the programs that it leaves running."""

import os
import shlex
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

from .layout import HTTP, ROUTER, Layout, Machine

T = TypeVar("T")
# Those of `baton-testkit s3`.
KEYS = {"AWS_ACCESS_KEY_ID": "baton-test", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}
ADMIN_TOKEN = "a-token-for-a-benchmark-and-nothing-else"
STOP_SECONDS = 30


def get(url: str) -> bytes:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {ADMIN_TOKEN}"})
    with urllib.request.urlopen(request, timeout=5) as reply:
        return bytes(reply.read())


def wait_for(attempt: Callable[[], T], seconds: float = 300) -> T:
    """Tries until there is no error of the network."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return attempt()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def read_proc(path: str) -> str:
    """It is empty if the process or thread has ended."""
    try:
        return Path("/proc", path).read_text()
    except OSError:
        return ""


def is_running(pid: int) -> bool:
    return read_proc(f"{pid}/stat").rpartition(") ")[2][:1] not in ("", "Z")


@dataclass(frozen=True)
class Site:
    layout: Layout
    me: Machine
    kit: Path
    data: Path
    results: Path

    @property
    def bind(self) -> str:
        return self.layout.bind or self.me.host

    @property
    def local(self) -> str:
        """Where this machine reaches its own programs."""
        return "127.0.0.1" if self.bind == "0.0.0.0" else self.bind

    @property
    def brokers(self) -> str:
        return self.layout.addresses("broker", HTTP, "http://")

    @property
    def is_first_driver(self) -> bool:
        return (self.me.role, self.me.index) == ("driver", 0)

    def environment(self) -> dict[str, str]:
        own = {"AWS_ENDPOINT_URL": f"http://{self.local}:{ROUTER}", "BATON_TOKEN_FILE": f"{self.data}/token", "TMPDIR": str(self.data)}
        return {**os.environ, **KEYS, **own, "PATH": f"{self.kit}/bin:{os.environ['PATH']}"}

    def run(self, command: str) -> None:
        subprocess.run(shlex.split(command), env=self.environment(), stdin=subprocess.DEVNULL, check=True)

    def await_ports(self, role: str, port: int) -> None:
        for host in self.layout.hosts_of(role):
            wait_for(partial(socket.create_connection, (host, port), 5)).close()

    def pids(self) -> dict[str, int]:
        """The programs that were started here and still run."""
        started = {file.stem: int(file.read_text()) for file in self.data.glob("*.pid")}
        return {name: pid for name, pid in started.items() if is_running(pid)}

    def start(self, name: str, command: str) -> subprocess.Popen[bytes] | None:
        """Leaves a program running, unless it already is. It gets no session of its own, since Linux compares niceness only within one."""
        if name in self.pids():
            return None
        with (self.data / f"{name}.log").open("a") as log:
            process = subprocess.Popen(shlex.split(command), env=self.environment(), stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        draft = self.data / f"{name}.draft"
        draft.write_text(str(process.pid))
        draft.rename(draft.with_suffix(".pid"))
        return process

    def stop(self, prefix: str, by: signal.Signals) -> None:
        """Ends the programs whose names begin thus."""
        pids = {name: pid for name, pid in self.pids().items() if name.startswith(prefix)}
        for pid in pids.values():
            os.killpg(pid, by)
        deadline = time.monotonic() + STOP_SECONDS
        while any(map(is_running, pids.values())):
            if time.monotonic() > deadline:
                raise TimeoutError(f"some of {sorted(pids)} still run")
            time.sleep(0.1)
        for name in pids:
            (self.data / f"{name}.pid").unlink()
