"""The processes: Baton's nodes, and etcd, S3 and Kafka if they are asked for."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from . import clocks
from .network import Network
from .s3_proxy import S3Proxy

PEER, HTTP, PG = 7100, 7101, 7102
DISK_BYTES = 8 << 30

# With these settings, everything that is rare in production happens every few seconds.
SETTINGS = """--checkpoint-interval=400ms --seal-rows=2500 --seal-lag=5s --merge-after=2s --linger=1s --release-after=60s
    --tail-scrub-interval=1s --scrub-pause=50ms --repair-grace=4s --release-delay=1s --garbage-grace=45s
    --rollback-window=15s --load-timeout=20s --snapshot-every=150 --file-rows=60000 --fan-in=4 --summary-rows=1000
    --tuning-patience=0s --tuning-interval=2s --tuning-rows=1
    --threads=2 --memory=3GiB --allow-unauthenticated-network""".split()


class Node:
    def __init__(self, cluster, role, index, host=None):
        self.cluster, self.role, self.name = cluster, role, f"{role}-{index}"
        self.host = host or cluster.network.add()
        self.dir = (role == "server" and cluster.tmpfs or cluster.disk(self.name, role)) / self.name
        self.dir.mkdir(parents=True)
        self.log = cluster.dir / "logs" / f"{self.name}.log"
        self.argv = self.process = None

    def start(self, output=None):
        own_mounts = ["unshare", "--mount"] * bool(self.cluster.options.disk_faults)
        with open(output or self.log, "a") as log:
            self.process = subprocess.Popen([*self.cluster.network.on(self.host), *own_mounts, *map(str, self.argv)],
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.cluster.env)

    def send(self, number):
        self.process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            process.send_signal(number)
            try:
                return process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()
                return process.wait()


class Cluster:
    def __init__(self, options, settings):
        self.options, self.dir, self.network = options, options.dir, Network()
        (self.dir / "logs").mkdir(parents=True)
        # Only on a tmpfs can bits flip without a trace. With --disk-faults, each server has one of its own.
        self.tmpfs = options.rot and not options.disk_faults and Path(tempfile.mkdtemp(prefix="baton-audit-", dir="/dev/shm"))
        self.mounts = []
        self.spare_hosts = {}
        self.damaged_snapshot = None  # The last snapshot of the catalog that a drill has damaged for good.
        self.is_upgrading = bool(options.upgrade_from)  # Until it is finished, nothing that is new in this release may be used.
        # Three Kafka brokers have a controller of their own ("kraft"), which is never killed, so that two can be down at once.
        counts = dict(etcd=3 * options.etcd, s3=options.s3, kraft=bool(options.kafka_faults),
                      kafka=3 if options.kafka_faults else options.kafka, log=1, coordinator=options.coordinators,
                      ingester=options.ingesters, server=options.servers, broker=options.brokers)
        self.nodes = [Node(self, role, i) for role, count in counts.items() for i in range(count)]
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("BATON_", "AWS_")) and "proxy" not in k.lower()}
        self.deep = self.disk("deep", "deep") / "deep"
        shared = ["--deep-storage", self.deep]
        for node in self.of("s3"):
            node.argv = [options.testkit, "s3", node.dir, "--listen", f"{node.host}:{PEER}"]
            self.deep, shared = node.dir / "baton/deep", ["--deep-storage", "s3://baton/deep"]
        self.s3_port, self.s3_proxy = PEER, None
        if options.s3_faults or not options.conditional_writes:
            self.s3_proxy = S3Proxy(self, "s3-proxy", HTTP, options.conditional_writes)
        for node in self.of("etcd"):
            node.argv = self.etcd(node, self.of("etcd"))
        for node in self.of("kraft", "kafka"):
            node.argv = self.kafka(node)
        shared += ["--coordinators", self.addresses("coordinator"), "--log", self.addresses("log")]
        shared += ["--etcd", self.addresses("etcd")] * options.etcd
        settings = {flag.split("=")[0]: flag for flag in settings + [f"--{s}" for s in options.set]}
        self.baton = self.of("log", "coordinator", "ingester", "server", "broker")
        for node in self.baton:
            node.argv = [options.upgrade_from or options.baton, "node", node.role, "--name", node.name, "--dir", node.dir, *shared,
                         "--listen", f"{node.host}:{PEER}", "--http", f"{node.host}:{HTTP}", *settings.values()]
        if options.clocks or options.retention:
            clocks.install(self)
        for node in self.of("broker"):
            node.argv += ["--pg-port", PG] + ["--stop-delay", "3s"] * bool(options.upgrade_from)
        self.admin_token = secrets.token_hex(32) if options.users or options.portals or options.together else None
        if self.admin_token:
            self.env["BATON_TOKEN_FILE"] = str(self.dir / "admin.token")
            Path(self.env["BATON_TOKEN_FILE"]).write_text(self.admin_token)
            for node in self.of("broker"):
                node.argv += ["--admin-token-file", self.env["BATON_TOKEN_FILE"]]
        self.brokers = [node.host for node in self.of("broker")]
        # The last broker gives a query so little memory on each node that large group-bys are partitioned.
        self.small_broker = self.brokers[-1] if options.small_memory else None
        if options.small_memory:
            self.of("broker")[-1].argv += ["--node-memory", options.small_memory]

    def disk(self, name, role):
        """The folder that holds the folder of that node, or of deep storage. If it may be filled, it is a file system of its own."""
        if not self.options.disk_faults or role not in ("server", "log", "deep"):
            return self.dir / "disks"
        self.mounts.append(self.dir / "disks" / f"{name}.disk")
        self.mounts[-1].mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", self.mounts[-1]], check=True)
        return self.mounts[-1]

    def of(self, *roles):
        return [node for node in self.nodes if node.role in roles]

    def addresses(self, role):
        return ",".join(f"{node.host}:{PEER}" for node in self.of(role))

    def spare_host(self, purpose):
        """A host for a process that is not one of the cluster's. The same purpose gets the same host."""
        if purpose not in self.spare_hosts:
            self.spare_hosts[purpose] = self.network.add()
        return self.spare_hosts[purpose]

    def kafka_hosts(self):
        return [node.host for node in self.of("kafka")]

    def kafka_id(self, node):
        return self.of("kraft", "kafka").index(node) + 1

    def etcd(self, node, all_members):
        members = ",".join(f"{n.name}=http://{n.host}:{HTTP}" for n in all_members)
        clients, peers = f"http://{node.host}:{PEER}", f"http://{node.host}:{HTTP}"
        return ["etcd", "--name", node.name, "--data-dir", node.dir, "--initial-cluster", members,
                "--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers,
                "--initial-advertise-peer-urls", peers, "--heartbeat-interval=30", "--election-timeout=300", "--pre-vote",
                "--initial-cluster-state", "new"]

    def kafka(self, node):
        settings = node.dir / "settings"
        controller, brokers = self.of("kraft", "kafka")[0], len(self.of("kafka"))
        listeners = {}
        if node is controller:
            listeners["controller"] = f"CONTROLLER://{node.host}:{HTTP}"
        if node.role == "kafka":
            listeners["broker"] = f"PLAINTEXT://{node.host}:{PEER}"
        settings.write_text("\n".join([
            f"node.id={self.kafka_id(node)}", f"process.roles={','.join(listeners)}", f"controller.quorum.voters=1@{controller.host}:{HTTP}",
            "controller.listener.names=CONTROLLER", f"log.dirs={node.dir}/topics", f"listeners={','.join(listeners.values())}",
            f"default.replication.factor={brokers}", f"min.insync.replicas={brokers // 2 + 1}",
            f"num.partitions={self.options.partitions}", "log.cleaner.enable=false", "log.retention.ms=-1",
            "broker.heartbeat.interval.ms=500", "broker.session.timeout.ms=4000",
            "transaction.state.log.num.partitions=1", "transaction.state.log.min.isr=1", "transaction.state.log.replication.factor=1"]))
        java = ["java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
                "-cp", Path(self.options.kafka_jars) / "*"]
        subprocess.run([*java, "kafka.tools.StorageTool", "format", "-t", "YXVkaXRhdWRpdGF1ZGl0YQ", "-c", settings],
                       check=True, capture_output=True)
        return [*java, "kafka.Kafka", settings]

    def __enter__(self):
        for node in self.nodes:
            node.start()
            while node.role == "s3" and "AWS_ENDPOINT_URL" not in self.env:  # Its first line says how to reach it.
                time.sleep(.1)
                if "\n" in (said := node.log.read_text()):
                    self.env |= json.loads(said.splitlines()[0])["env"] | dict(AWS_REGION="us-east-1")
            if node.role == "s3" and self.s3_proxy:
                self.s3_proxy.start()
                self.env["AWS_ENDPOINT_URL"] = self.s3_proxy.url
        return self

    def __exit__(self, *_):
        for node in reversed(self.nodes):
            node.stop()
        if self.s3_proxy:
            self.s3_proxy.stop()
        if self.tmpfs:
            shutil.rmtree(self.tmpfs)
        for disk in self.mounts:
            subprocess.run(["umount", "--lazy", disk], check=True)
