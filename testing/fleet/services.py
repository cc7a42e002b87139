"""Starts Baton's nodes on one machine, and what they and the load need: Kafka, etcd, test stores and a balancer."""

import sys
from pathlib import Path

from .layout import BALANCER, ETCD, HTTP, KAFKA, PUBLISHED, ROUTER, STORE, WIRE
from .machine import ADMIN_TOKEN, Site, get, wait_for


def start_kafka(site: Site) -> None:
    layout, me = site.layout, site.me
    is_controller = me.index == 0

    def listeners(host: str) -> str:
        return f"PLAINTEXT://{host}:{KAFKA}" + f",CONTROLLER://{host}:{KAFKA + 1}" * is_controller

    settings = {
        "node.id": me.index,
        "process.roles": "broker" + ",controller" * is_controller,
        "listeners": listeners(site.bind),
        "advertised.listeners": listeners(me.host),
        "controller.listener.names": "CONTROLLER",
        "controller.quorum.voters": f"0@{layout.hosts_of('kafka')[0]}:{KAFKA + 1}",
        "log.dirs": Path(layout.kafka_dir or site.data, f"kafka-{me.host}"),
        "offsets.topic.replication.factor": 1,
        "offsets.topic.num.partitions": 4,
        "num.network.threads": 6,
        "log.segment.bytes": 64 << 20,
        "log.retention.bytes": layout.kafka_bytes_a_partition,
        "log.retention.check.interval.ms": 3000,
        "log.segment.delete.delay.ms": 1000,
        "socket.send.buffer.bytes": -1,
        "socket.receive.buffer.bytes": -1,
        "broker.session.timeout.ms": 60_000,
    }
    file = site.data / "kafka.properties"
    file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    java = f"java -Xmx2g -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -cp {site.kit}/kafka/*"
    site.run(f"{java} kafka.tools.StorageTool format --ignore-formatted -c {file} -t YmF0b24tZmxlZXQta2Fma2")
    site.start("kafka", f"{java} kafka.Kafka {file}")


def start_balancer(site: Site) -> None:
    """It has a port for each broker, which turns to the others while that one is not ready. It knows nothing of tenants.

    Each request is routed by itself, so a broker that returns gets its clients back without any connection being cut.
    """
    lines = ["global", " maxconn 9000", "defaults", " mode http", " option httpchk GET /ready", " option allbackups", " option redispatch 1"]
    lines += [" http-reuse always", " option http-buffer-request", " retry-on conn-failure empty-response"]
    lines += [" timeout connect 200ms", " timeout check 200ms", " timeout client 5m", " timeout server 5m"]
    lines += [" default-server check inter 100ms fall 2 rise 2 on-marked-down shutdown-sessions"]
    brokers = site.layout.hosts_of("broker")
    for index, own in enumerate(brokers):
        lines += [f"listen broker{index}", f" bind {site.local}:{BALANCER + index}"]
        lines += [f" server {host} {host}:{HTTP}" + " backup" * (host != own) for host in brokers]
    (site.data / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    site.start("balancer", f"haproxy -db -f {site.data}/haproxy.cfg")


def start_etcd(site: Site) -> None:
    host = site.me.host
    members = ",".join(f"{member}=http://{member}:{ETCD + 1}" for member in site.layout.hosts_of("coordinator"))
    site.start(
        "etcd",
        f"etcd --name {host} --data-dir {site.data}/etcd --initial-cluster {members} --heartbeat-interval 15 --election-timeout 150 --pre-vote "
        f"--listen-peer-urls http://{site.bind}:{ETCD + 1} --initial-advertise-peer-urls http://{host}:{ETCD + 1} "
        f"--listen-client-urls http://{site.bind}:{ETCD} --advertise-client-urls http://{host}:{ETCD}",
    )


def start_services(site: Site) -> None:
    role = site.me.role
    (site.data / "published").mkdir(exist_ok=True)
    (site.data / "token").write_text(ADMIN_TOKEN)
    if role == "store":
        site.start("store", f"baton-testkit s3 {site.data}/s3 --listen {site.bind}:{STORE}")
    elif role == "kafka":
        start_kafka(site)
    elif role == "driver":
        start_balancer(site)
        site.start("ledgers", f"{sys.executable} -m http.server --bind {site.bind} --directory {site.data}/published {PUBLISHED}")
    else:
        site.start("router", f"baton-testkit s3-router {site.layout.addresses('store', STORE)} --listen {site.local}:{ROUTER}")
    if role == "coordinator":
        start_etcd(site)


def start_nodes(site: Site) -> None:
    """Starts those of Baton's nodes that are not running, once etcd and the stores are."""
    layout, me = site.layout, site.me
    count = layout.processes.get(me.role, 0)
    if count:
        wait_for(lambda: get(f"http://{layout.hosts_of('coordinator')[0]}:{ETCD}/health"))
        site.await_ports("store", STORE)
    own = f"--admin-token-file {site.data}/token --pg-port 0" if me.role == "broker" else ""
    for index in range(count):
        site.start(
            f"{me.role}-{index}",
            f"baton node {me.role} --dir {site.data}/{me.role}-{index} --zone {me.zone} --listen {site.bind}:{WIRE + index} "
            f"--http {site.bind}:{HTTP + index} --advertise {me.host}:{WIRE + index} --coordinators {layout.addresses('coordinator', WIRE)} "
            f"--etcd {layout.addresses('coordinator', ETCD)} --deep-storage s3://baton/fleet --allow-unauthenticated-network "
            f"{own} {layout.flags.get(me.role, '')}",
        )
