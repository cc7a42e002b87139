"""One machine's share of loading the history and of each step. The first driver leads, by publishing the ledger for the others."""

import subprocess
import time
from functools import partial

from .layout import BALANCER, HTTP, KAFKA, PUBLISHED
from .machine import Site, get, wait_for

# The time for all feeders to fetch a step's ledger.
START_IN_SECONDS = 5
LONGEST_LOAD_SECONDS = 6 * 3600


def bench(site: Site) -> str:
    return f"baton bench --ledger {site.data}/ledger.json"


def publish(site: Site, name: str, content: bytes = b"") -> None:
    draft = site.data / "draft"
    draft.write_bytes(content)
    draft.rename(site.data / "published" / name)


def await_published(site: Site, name: str) -> bytes:
    return wait_for(lambda: get(f"http://{site.layout.hosts_of('driver')[0]}:{PUBLISHED}/{name}"), LONGEST_LOAD_SECONDS)


def load(site: Site) -> None:
    """The first driver makes the table, and the servers' machines load the rest of its history."""
    layout, me = site.layout, site.me
    shards, brokers = layout.machines["server"] + 1, site.brokers.split(",")
    if site.is_first_driver:
        publish(site, "end", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()).encode())
    end = await_published(site, "end").decode()
    command = f"{bench(site)} load --kafka {layout.addresses('kafka', KAFKA)} --end {end} {layout.load}"
    if site.is_first_driver:
        site.await_ports("kafka", KAFKA)
        for host in layout.hosts_of("broker") + layout.hosts_of("server") + layout.hosts_of("ingester"):
            wait_for(partial(get, f"http://{host}:{HTTP}/ready"))
        site.run(f"{command} --url {site.brokers} --shard 0/{shards}")
    elif me.role == "server":
        broker = brokers[me.index % len(brokers)]
        wait_for(lambda: get(f"{broker}/v1/tables/events"))
        site.run(f"{command} --url {broker} --shard {me.index + 1}/{shards}")


def step(site: Site, name: str) -> None:
    """Kafka's machines feed the stream, and the drivers ask. Each driver leaves `NAME.saved` among its results."""
    layout, me, plan = site.layout, site.me, site.layout.steps[name]
    ledger, shard = site.data / "ledger.json", f"--shard {me.index}/{layout.machines[me.role]}"
    if site.is_first_driver:
        site.run(f"{bench(site)} plan --url {site.brokers} --events-per-s {plan.events_per_s} --start-in {START_IN_SECONDS}s --lasting {plan.seconds}s")
        publish(site, name, ledger.read_bytes())
    if me.role not in ("kafka", "driver"):
        return
    ledger.write_bytes(await_published(site, name))
    if me.role == "kafka":
        program, command = f"feed-{name}", f"feed --url {site.brokers} {shard}"
    else:
        balanced = ",".join(f"http://{site.local}:{BALANCER + index}" for index in range(layout.machines["broker"]))
        program, command = f"ask-{name}", f"ask --url {balanced} {shard} --save {site.results}/{name}.saved {plan.ask}"
    process = site.start(program, f"{bench(site)} {command}")
    if process and process.wait():
        raise subprocess.CalledProcessError(process.returncode, command, stderr=(site.data / f"{program}.log").read_text()[-2000:])
