"""Which machines a large run has, and what it does. target.json is an example."""

import json
from dataclasses import dataclass, field
from pathlib import Path

ROUTER, STORE, KAFKA, ETCD, WIRE, HTTP, BALANCER, PUBLISHED = 9000, 9001, 9092, 2379, 7700, 8800, 8900, 8700
ZONES = "abc"


@dataclass(frozen=True)
class Machine:
    host: str
    role: str
    # Its place among the machines of its role.
    index: int

    @property
    def zone(self) -> str:
        return ZONES[self.index % len(ZONES)]


@dataclass(frozen=True)
class Step:
    """A stream at one rate, and the queries beside it. `ask` has the flags of `baton bench ask`."""

    events_per_s: int
    seconds: int
    ask: str


@dataclass(frozen=True)
class Layout:
    # A pattern for the machines' names. They are numbered from 0, in the order of `machines`.
    hosts: str
    # For each role, how many machines it has, and how many of Baton's nodes each of those runs.
    machines: dict[str, int]
    processes: dict[str, int]
    kafka_bytes_a_partition: int
    # The flags of `baton bench load`.
    load: str
    steps: dict[str, Step]
    flags: dict[str, str] = field(default_factory=dict)
    # By default each machine listens on its own name, and keeps Kafka's records with its other data.
    bind: str | None = None
    kafka_dir: str | None = None

    @staticmethod
    def read(path: Path) -> "Layout":
        fields = json.loads(path.read_text())
        return Layout(**{**fields, "steps": {name: Step(**step) for name, step in fields["steps"].items()}})

    def all(self) -> list[Machine]:
        places = [(role, index) for role, count in self.machines.items() for index in range(count)]
        return [Machine(self.hosts.format(number), role, index) for number, (role, index) in enumerate(places)]

    def hosts_of(self, role: str) -> list[str]:
        return [machine.host for machine in self.all() if machine.role == role]

    def addresses(self, role: str, port: int, prefix: str = "") -> str:
        return ",".join(f"{prefix}{host}:{port}" for host in self.hosts_of(role))
