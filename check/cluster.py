"""Starts Baton's nodes, and Kafka, etcd and S3 if asked for, as processes that faults can get at."""

import os
import random
import signal
import socket
import subprocess
import threading
import urllib.request
from pathlib import Path

from record import call, until

NODES = {"coordinator": 2, "server": 3, "ingester": 3, "broker": 3}
KAFKA_JARS = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "baton/kafka/jars"
PATIENCE = 120

# Everything that takes minutes by default happens within seconds. Garbage outlives the longest query.
SETTINGS = {
    "threads": 2, "memory": "2GiB", "checkpoint-interval": "500ms", "merge-after": "1s", "linger": "500ms",
    "release-after": "5s", "tail-scrub-interval": "1s", "scrub-pause": "50ms", "repair-grace": "4s",
    "release-delay": "1s", "garbage-grace": "20s", "rollback-window": "15s", "load-timeout": "15s",
    "snapshot-every": 40, "file-rows": 5000, "fan-in": 4, "summary-rows": 200,
}  # fmt: skip


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def local(port):
    return f"127.0.0.1:{port}"


class Process:
    def __init__(self, cluster, name, role):
        self.cluster, self.name, self.role = cluster, name, role
        self.dir = cluster.dir / name
        self.ports = [cluster.free_port() for _ in range(2 if role in ("etcd", "kafka") else 1)]  # What peers call.
        self.http = cluster.free_port()  # What clients call: never cut.
        self.group = 50000 + len(cluster.processes) if cluster.network else None
        self.argv, self.child, self.lock = [], None, threading.RLock()

    def start(self):
        with self.lock, open(self.cluster.dir / "logs" / f"{self.name}.log", "a") as log:
            if self.child is None:
                # In a session of its own: a paused process gets SIGHUP if its process group is orphaned.
                apart = {"env": self.cluster.env, "group": self.group, "start_new_session": True}
                self.child = subprocess.Popen(self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, **apart)

    def stop(self, how=signal.SIGKILL):
        """Returns the exit status."""
        with self.lock:
            child, self.child = self.child, None
        if child:
            child.send_signal(how)
            until(30, lambda: child.poll() is not None)
            child.kill()
            return child.wait()

    def signal(self, number):
        with self.lock:
            if self.child:
                self.child.send_signal(number)

    def revive(self):
        """Starts it again if it has ended by itself, and then returns how it ended."""
        with self.lock:
            if self.child and (status := self.child.poll()) is not None:
                self.child = None
                self.start()
                return status

    def ready(self):
        if self.role == "etcd":
            return call(self.ports[0], "GET", "/health", timeout=2)[0] == 200
        if self.role in ("kafka", "s3"):
            return listens(self.ports[0])
        return call(self.http, "GET", "/ready", timeout=2)[0] == 200


class Cluster:
    def __init__(self, options, network):
        self.dir, self.baton, self.network = options.dir, str(options.baton), network
        self.processes, self.taken = [], set()
        self.env = {name: value for name, value in os.environ.items() if not name.startswith(("BATON_", "AWS_"))}
        self.deep = self.dir / "deep"  # Where the objects are on disk, with S3 too.
        (self.dir / "logs").mkdir(parents=True)
        shared = [f"--{name}={value}" for name, value in SETTINGS.items()]
        shared += ["--deep-storage", self._s3(options.testkit) if options.deep == "s3" else str(self.deep)]
        if options.catalog == "etcd":
            shared += ["--etcd", self._etcd()]
        if options.log == "kafka":
            self._kafka()
        else:
            shared += ["--log", local(self._add("log", 1)[0].ports[0])]
        for role, count in NODES.items():
            self._add(role, count)
        shared += ["--coordinators", ",".join(local(node.ports[0]) for node in self.of("coordinator"))]
        for node in self.of("log", *NODES):
            node.argv = [self.baton, "node", node.role, "--name", node.name, "--dir", str(node.dir)]
            node.argv += ["--listen", local(node.ports[0]), "--http", local(node.http), *shared]

    def of(self, *roles):
        return [process for process in self.processes if process.role in roles]

    def start(self):
        for tier in self.of("s3", "etcd", "kafka"), self.of("log", *NODES):
            for process in tier:
                process.start()
            if not until(PATIENCE, lambda: all(process.ready() for process in tier)):
                raise RuntimeError(f"the cluster did not start: see {self.dir}/logs")

    def stop(self):
        for process in self.processes:
            process.stop()

    def status(self):
        code, body = call(random.choice(self.of("broker")).http, "GET", "/v1/status", timeout=7)
        return body if code == 200 else None

    def leader(self, role):
        """The process of `role` that leads, if it has one."""
        if role == "etcd":
            return next(filter(_leads_etcd, self.of(role)), None)
        name = (self.status() or {}).get("leader")
        return next((node for node in self.of(role) if node.name == name), None)

    def free_port(self):
        while (port := random.randrange(10240, 32768)) in self.taken or listens(port):
            pass
        self.taken.add(port)
        return port

    def _add(self, role, count):
        for index in range(count):
            self.processes.append(Process(self, f"{role}-{index}", role))
            if self.network:
                self.network.join(self.processes[-1])
        return self.of(role)

    def _s3(self, testkit):
        [s3] = self._add("s3", 1)
        s3.argv = [str(testkit), "s3", str(s3.dir), "--listen", local(s3.ports[0])]
        self.env |= {"AWS_ENDPOINT_URL": f"http://{local(s3.ports[0])}", "AWS_REGION": "us-east-1"}
        self.env |= {"AWS_ACCESS_KEY_ID": "baton-test", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}
        self.deep = s3.dir / "baton/check"
        return "s3://baton/check"

    def _etcd(self):
        members = self._add("etcd", 3)
        everyone = ",".join(f"{member.name}=http://{local(member.ports[1])}" for member in members)
        for member in members:
            client, peer = (f"http://{local(port)}" for port in member.ports)
            member.argv = ["etcd", "--name", member.name, "--data-dir", str(member.dir), "--initial-cluster", everyone]
            member.argv += ["--listen-client-urls", client, "--advertise-client-urls", client]
            member.argv += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
            member.argv += ["--heartbeat-interval=30", "--election-timeout=300", "--pre-vote"]
        return ",".join(local(member.ports[0]) for member in members)

    def _kafka(self):
        [kafka] = self._add("kafka", 1)
        clients, controller = map(local, kafka.ports)
        settings = self.dir / "kafka.properties"
        settings.write_text(f"""node.id=1
            process.roles=broker,controller
            controller.quorum.voters=1@{controller}
            controller.listener.names=CONTROLLER
            listeners=CONTROLLER://{controller},PLAINTEXT://{clients}
            log.dirs={kafka.dir}
            log.cleaner.enable=false
            broker.heartbeat.interval.ms=500
            broker.session.timeout.ms=4000
            transaction.state.log.num.partitions=1
            transaction.state.log.min.isr=1
            transaction.state.log.replication.factor=1""")
        java = ["java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1"]
        java += ["-cp", f"{KAFKA_JARS}/*"]
        formatting = ["kafka.tools.StorageTool", "format", "--config", str(settings), "--cluster-id", "1" * 21 + "A"]
        subprocess.run(java + formatting, check=True, capture_output=True)
        kafka.argv = [*java, "kafka.Kafka", str(settings)]


def _leads_etcd(member):
    try:
        with urllib.request.urlopen(f"http://{local(member.ports[0])}/metrics", timeout=1) as metrics:
            return b"\netcd_server_is_leader 1" in metrics.read()
    except OSError:
        return False
