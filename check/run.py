"""One run: a cluster under load and faults, then its recovery, all of it recorded."""

import itertools
import threading
import time
from contextlib import suppress

import queries
from changes import ROUTE, Changer
from cluster import PATIENCE, Cluster
from events import BuiltinLog, KafkaLog
from faults import Faults
from network import Network
from record import Record, call, until
from short_lived import ShortLived
from workload import Workload

CLIENTS_PER_BROKER = 2
SHORT_SECONDS = 60


def run(options):
    cluster = Cluster(options, Network() if options.own_network else None)
    record, over = Record(options.dir / "record.jsonl"), threading.Event()
    workload = Workload(cluster, record, options)
    try:
        cluster.start()
        threading.Thread(target=revive, args=(cluster, record, over), daemon=True).start()
        faults = Faults(workload, options)
        log = (KafkaLog if options.log == "kafka" else BuiltinLog)(workload)
        changer = Changer(workload, log)
        changer.create()
        until(PATIENCE, faults.healthy)
        workload.spawn(changer.run)
        workload.spawn(ShortLived(workload, log).run)
        for broker, client in itertools.product(cluster.of("broker"), range(CLIENTS_PER_BROKER)):
            workload.spawn(queries.keep_asking, workload, broker, client)
        until(PATIENCE, lambda: workload.added_columns)  # One change of each kind is made before any fault.
        end = record.now() + SHORT_SECONDS
        faults.run(lambda count: record.now() > end if options.short else count >= options.faults)
        workload.stopping.set()
        if not until(PATIENCE, lambda: not any(thread.is_alive() for thread in workload.threads)):
            faults.problem("recovery", "a client is still waiting")
        finish(workload, faults)
        sabotage(workload)
    finally:
        over.set()
        cluster.stop()


def revive(cluster, record, over):
    while not over.wait(0.2):
        for process in cluster.processes:
            if (status := process.revive()) is not None:
                record.add("problem", record.now(), check="crashes", text=f"{process.name} ended with {status}")


def finish(workload, faults):
    cluster, record = workload.cluster, workload.record

    def settled():
        status = cluster.status()
        return status and status["settled"] and all(table["lag"] == 0 for table in status["tables"]) and status

    start = record.now()
    time.sleep(2)  # So that `lag` has seen the last events.
    if not (status := until(PATIENCE, settled)):
        faults.problem("recovery", f"not settled {PATIENCE} s after the last fault: {(status := cluster.status())}")
    if status:
        record.add("ending", start, status=status, table=call(cluster.of("broker")[0].http, "GET", ROUTE)[1])
    for broker, fast in itertools.product(cluster.of("broker"), (True, False)):
        queries.ask(workload, broker, {"shape": "sources"}, cache=fast, summaries=fast, final=True)
    queries.ask(workload, broker, {"shape": "rows", "columns": workload.added_columns}, final=True)


def sabotage(workload):
    """Plants the deletion of files that are still needed. Queries must say so, and the judge must notice."""
    cluster = workload.cluster
    for server in cluster.of("server"):
        server.stop()
    (cluster.dir / "sabotaged").mkdir()
    for file in sorted((cluster.deep / "segments").glob("*.seg"))[::2]:
        for copy in file, *(server.dir / "data/segments" / file.name for server in cluster.of("server")):
            with suppress(FileNotFoundError):  # Not on that server, or collected just now.
                copy.rename(cluster.dir / "sabotaged" / file.name)
    for server in cluster.of("server"):
        server.start()
    until(5, lambda: all(server.ready() for server in cluster.of("server")))
    for partial in True, False:
        query = {"shape": "sources"}
        queries.ask(workload, cluster.of("broker")[0], query, partial, cache=False, summaries=False, sabotaged=True)
