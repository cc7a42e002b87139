"""What is checked once the faults and the load have stopped."""

import collections
import re

from . import faults, questions, web
from .data import DAY, MINUTE, SECOND
from .table import now_ms
from .waiting import wait

STRIPED_SERVERS = 16  # From so many servers on, they keep extra copies (docs/concepts/fan-out.md).


def settle(nemesis):
    def settled():
        status = nemesis.status()
        return status and status["settled"] and not any(table["under_replicated"] for table in status["tables"]) and status

    nemesis.recover()
    status = wait("the cluster has settled, with two copies of everything", settled)
    for table in nemesis.tables:
        reported = next(t for t in status["tables"] if t["name"] == table.name)
        rejected = reported["rejected"]
        if reported.get("too_old"):
            nemesis.record.broken("stored-or-counted", f"{table.name} was sent no old events, and counts {reported['too_old']} as too old")
        if rejected != sum(table.bad):
            nemesis.record.broken("rejected", f"{table.name} was sent {sum(table.bad)} bad events, and counts {rejected}")
        if table.saved != table.sent:
            nemesis.record.broken("append-once", f"{table.name} was sent {table.sent}, and has saved {table.saved}")


def sweep(table):
    """Asks every broker a last set of questions, with and without caches and summaries."""
    now = now_ms()
    top = questions.question("top", ["flat"], [questions.SUM_V, questions.COUNT], order=[[1, True]], limit=10)
    distinct = questions.question("distinct", ["country"], [["DISTINCT", "uid", None]])
    for host in table.cluster.brokers:
        for keys in ["flat", "uid"], ["skew", "flat"]:  # Too large for one pass in little memory. The judge weighs a refusal.
            for more in {}, dict(having=2), dict(having=2, order=[], limit=None, window=[now - 3 * DAY, now]):
                table.insist(top | dict(keys=keys, order=[[2, False]]) | more, (200, 400), host=host, cache=False)
        for q in questions.census(), top, distinct:
            table.insist(q, host=host, cache=False)
            for step in range(4):
                table.insist(q | dict(window=[now - 100 * MINUTE + step * SECOND, now + step * SECOND]), host=host, summaries=False)
        for via in "pg", "pg-prepared", "druid-sql", "native":
            table.insist(questions.census(), host=host, via=via)
    table.insist(questions.census())


def cold_files(nemesis, table):
    """A file that `sys.segments` lists without servers leaves their disks."""
    def listed():
        sql = f"SELECT segment, servers FROM sys.segments WHERE table_name = '{table.name}'"
        status, reply = web.call(cluster.brokers[0], "/v1/sql", dict(query=sql))
        return status == 200 and reply["rows"]

    cluster = nemesis.cluster
    cold = {name for name, servers in wait("the segments are listed", listed) if not servers}
    nemesis.record.add("count", counts={"cold files at the end": len(cold)})
    try:
        wait("they have left", lambda: not cold & {file.name for server in cluster.of("server") for file in faults.segments(server.dir)}, 120)
    except TimeoutError:
        nemesis.record.broken("cold-rows-leave", f"servers still have cold files of {table.name} on their disks")


def two_copies(nemesis):
    """With deep storage's segments out of reach, any one server can be lost. Cold rows have no other copy, and are left out."""
    def census():
        if not cluster.options.keep_local:
            return questions.census()
        return questions.census(window=[now_ms() - cluster.options.keep_local * SECOND, questions.ALL_TIME[1]])

    cluster = nemesis.cluster
    segments, away = cluster.deep / "segments", cluster.deep.with_name("away")
    for server in cluster.of("server"):
        settle(nemesis)
        segments.rename(away)
        for _ in faults.kill(cluster, None, [server]):
            for table in nemesis.tables:
                try:
                    wait("it is answered", lambda: table.ask(census(), cache=False, summaries=False)["status"] == 200, 60)
                except TimeoutError:
                    nemesis.record.broken("two-copies", f"{table.name} cannot be read without {server.name} and deep storage")
            segments.mkdir(exist_ok=True)
            for file in away.iterdir():
                file.rename(segments / file.name)
            away.rmdir()


def watch(nemesis, stop):
    """Counts the compaction and summary jobs that were seen to finish, and adds up the brokers' own counters and the servers' for cold reads and extra copies."""
    jobs, counters, last, options = set(), {}, False, nemesis.cluster.options
    while not last:
        last = stop.wait(1)
        status = nemesis.status()
        jobs |= {(job["kind"], job["node"], job["started"]) for job in status and status["jobs"] or [] if job["ended"] and not job["error"]}
        for broker in nemesis.cluster.of("broker"):
            process, (_, metrics) = broker.process, web.call(broker.host, "/metrics", timeout=30 if last else 1)
            for name, value in re.findall(r"^baton_broker_(\w+_total\S*) (\d+)", metrics["message"], re.M):
                counters[process, f"brokers: {name}"] = int(value)
        for server in nemesis.cluster.of("server") * bool(options.keep_local or options.servers >= STRIPED_SERVERS):
            process, (_, metrics) = server.process, web.call(server.host, "/metrics", timeout=30 if last else 1)
            for name, value in re.findall(r"^baton_(?:server_)?(\w+_range_\w+_total)\S* (\d+)", metrics["message"], re.M):
                counters[process, f"servers: {name}"] = int(value)
            for name, value in re.findall(r"^baton_server_(extra_copy_bytes)\S* (\d+)", metrics["message"], re.M):
                key = process, f"servers: most {name}"
                counters[key] = max(counters.get(key, 0), int(value))
    counts = collections.Counter(f"jobs: {kind}" for kind, _, _ in jobs)
    for (_, name), value in counters.items():
        counts[name] += value
    nemesis.record.add("count", counts=counts)


def read_logs(cluster, record):
    if cluster.s3_proxy:
        record.add("count", counts=cluster.s3_proxy.faults())
    for node in cluster.baton:
        log = node.log.read_text(errors="replace")
        record.add("count", counts={"scans that met a file changing under them": log.count("reading a file failed a check")})
        if panic := re.search(r".*panicked.*\n?.*", log):
            record.broken("stays-up", f"{node.name}: {panic[0]}")
        _, reply = web.call(node.host, "/metrics")
        (cluster.dir / "logs" / f"{node.name}.metrics").write_text(reply.get("message", ""))
