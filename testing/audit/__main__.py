"""Runs Baton under load and faults, records what clients see, and holds that against the promises."""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import traceback
from pathlib import Path

from . import askers, ending, judge, lost_log, network, questions, s3_proxy, upgrade, web
from .changes import Changer, redefine
from .cluster import SETTINGS, Cluster
from .data import MINUTE, SECOND
from .drills import plants as drill_plants
from .drills import schedule
from .episodes import awkward_files, intruders, prepared, relational, replays, retention, roll_up, shaping, tenants
from .hostile import campaign
from .nemesis import Nemesis
from .plants import PLANTS
from .portal import episode as portal
from .record import Record
from .table import Table
from .together import episode as together

# A run that has none of one of these has not tested what it claims to.
EVIDENCE = ["faults", "jobs: merge", "jobs: summarise", "top-N answered in partitions", "HAVING answered in partitions",
            "answers from a cache, without summaries", "answers from summaries, without a cache",
            "top-N over many groups, from a cache", "top-N over many groups, in small memory", "COUNT(DISTINCT) in small memory",
            "right answers by pg", "right answers by native", "changes: replace", "changes: delete"]
LONG_EVIDENCE = ["COUNT(DISTINCT) answered in partitions", "partial answers", "changes: rollback", "appends held to 15 s"]
LIVE_SETTINGS = ["--live-shard-rate=20", "--live-retention=30s"]
COLD_EVIDENCE = ["cold files at the end", "servers: deep_range_requests_total", "servers: cached_range_bytes_total"]
ESTIMATE_EVIDENCE = ["estimates from stored samples", "estimates with weights", "estimates by value", "estimates of a top-N",
                     "estimates by ESTIMATE()", "exact answers where an estimate was allowed"]
LONG_ESTIMATE_EVIDENCE = ["estimates from stored samples, with weights", "estimates by two brokers at one version",
                          "right estimates by native", "right estimates by druid-sql", "right estimates by pg", "estimated certain rows",
                          "estimates beside summaries"]
# The first table declares this ladder. The second has the default one, until tuning chooses another.
LADDER = dict(weights=[dict(column="v", scale=1000)], orders=[dict(sort_by=["skew"]), dict(sort_by=["country"])], distinct=["uid"])
SHORT = dict(seconds=30, rate=400, history=200_000, partitions=8, ingesters=2, brokers=2, pace=2.5, timings=False)
DRILLS = dict(seconds=600, rate=200, partitions=6, ingesters=3, brokers=3, small_memory=None)
SHORT_DRILLS = dict(seconds=60)
UPGRADE = dict(redefine_gap=8.0, shaping=1)
HOSTILE = dict(seconds=3600, rate=100, partitions=2, ingesters=2, servers=2, brokers=2, small_memory=None)
SHORT_HOSTILE = dict(seconds=40, event_mb=60, trials=4)


def parse_options():
    parser = argparse.ArgumentParser(prog="testing/audit/run", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--short", action="store_true", help="a small run that asserts no timings")
    add("--plants", action="store_true", help="plant wrongs instead of faults, and require that each is found")
    add("--drills", action="store_true", help="cause each kind of fault in turn, under a light load and stricter rules")
    add("--hostile", action="store_true", help="send hostile SQL and events instead of causing faults")
    add("--upgrade-from", type=os.path.abspath, metavar="BINARY", help="start with this older binary, upgrade, roll back and upgrade; then use the new formats")
    add("--replay", type=Path, nargs="+", metavar="FILE", help="with --hostile: only try these attacks, from a failed run's suspects/")
    add("--judge", type=Path, metavar="DIR", help="only judge the record of an earlier run")
    add("--baton", default="target/release/baton", type=os.path.abspath, help="the binary")
    add("--testkit", default="target/release/baton-testkit", type=os.path.abspath, help="needed for --s3")
    add("--kafka-jars", default=os.path.expanduser("~/.cache/baton/kafka/jars"), help="where the tests put them")
    add("--dir", type=lambda path: Path(path).absolute(), help="a new directory for the record; else a temporary one, kept on failure")
    add("--etcd", action="store_true", help="keep the catalog in three etcd members")
    add("--s3", action="store_true", help="keep deep storage in an S3 server")
    add("--kafka", action="store_true", help="feed the second table from Kafka")
    add("--clocks", action="store_true", help="let the nodes' wall clocks jump during storms; needs a C compiler")
    add("--long-queries", action="store_true", help="also ask asynchronous queries, and export rows")
    add("--estimates", action="store_true", help="also allow estimates, from tables that store samples")
    add("--live-shards", action="store_true", help="give each table several live shards, and require that queries read them")
    add("--no-conditional-writes", dest="conditional_writes", action="store_false", help="S3 answers them with 501; needs --s3 and --etcd")
    add("--small-memory", default="8MiB", help="the last broker's --node-memory")
    add("--only", metavar="FAULT", help="storms of this one function of faults.py, kept brief; lower --gap with it. With --drills: their names, with commas")
    add("--without", type=lambda names: names.split(","), default=[], metavar="NAMES", help="faults and kinds of episode to leave out, by their functions, with commas")
    add("--set", action="append", default=[], metavar="SETTING=VALUE", help="for every node")
    add("--no-timings", dest="timings", action="store_false", help="for a machine that is busy with other things")
    for name, default, meaning in [
            ("seed", random.randrange(10**6), "of the data, questions and faults; timing differs all the same"),
            ("seconds", 1800, "of faults"), ("gap", 1.5, "mean seconds between faults in a storm"),
            ("change-gap", 3.0, "mean seconds between changes to a table's history; caches live longer with more"),
            ("outages", 0, "times a round that nodes are cut off from deep storage alone, for 10 to 60 s; needs --s3"),
            ("blackouts", 0, "times a round that deep storage is gone for everybody, for 10 to 60 s; needs --s3 and --etcd"),
            ("losses", 0, "times a round that deep storage loses files for good"),
            ("kafka-faults", 0, "times a round that one of three Kafka brokers dies, all restart, or saved events are lost; needs --kafka"),
            ("s3-faults", 0, "times a round that S3 misbehaves for a while, as it then also does in storms; needs --s3"),
            ("intruders", 0, "times a round that another cluster, or a restored copy, uses the same storage; needs --s3 and --etcd"),
            ("rot", 0, "times a round that bits flip on servers without a trace; their disks are then in /dev/shm"),
            ("retention", 0, "times a round that all clocks leap, or old events come; tables then have a retention; needs a C compiler"),
            ("repeats", 0, "times a round that every changing request is repeated after a lost reply"),
            ("roll-ups", 0, "times a round that a table's old days are rolled up during a storm"),
            ("erasures", 0, "times a round that one row is erased, to see which files are rewritten"),
            ("shaping", 0, "times a round that nested records are exploded and filtered during a storm, by a definition that keeps changing"),
            ("relational", 0, "times a round that joins, subqueries and windows are asked during a storm"),
            ("prepared", 0, "times a round that prepared statements are kept during a storm, while their table's columns change"),
            ("files", 0, "times a round that awkward and flawed files are loaded during a storm"),
            ("replays", 0, "times a round that rejected events are replayed beside deletions and replacements"),
            ("users", 0, "times a round that several users share a table during a storm; the cluster then asks for tokens"),
            ("portals", 0, "times a round that tenants with signed tokens ask joins of a table that drops repeats, under faults of their own"),
            ("together", 0, "times a round that busy dashboards join Kafka's repeats and keys, beside most other features; needs --kafka and three ingesters"),
            ("disk-faults", 0, "times a round that a mount is lost, a disk is full or reads fail, as also happens in storms; not with --s3"),
            ("keep-local", 0, "seconds after which the tables' raw rows are in deep storage alone; 0 for never"),
            ("erasure-gap", 0.0, "mean seconds between deletions of a few rows from all of a table's time; 0 for none"),
            ("redefine-gap", 0.0, "mean seconds between changes to a table's definition; 0 for none"),
            ("rate", 800, "events a second, for each table"), ("history", 400_000, "rows loaded first, for each table"),
            ("bulk", 0, "older rows for the first table; with 4,500,000 there are cached windows that brokers keep up to date"),
            ("pace", 1.0, "mean seconds between a client's questions"), ("partitions", 20, "of each table"),
            ("attackers", 4, "with --hostile: clients that send hostile queries at once"),
            ("event-mb", 700, "with --hostile: the most megabytes of events for one table"),
            ("trials", 15, "with --hostile: queries a round that are sent alone, to see their work stop"),
            ("coordinators", 2, "with three, brokers poll a quorum"), ("ingesters", 3, " "), ("servers", 3, " "), ("brokers", 3, " ")]:
        add(f"--{name}", type=type(default), default=default, help=meaning)
    if {"--short", "--plants"} & set(sys.argv):
        parser.set_defaults(**SHORT)
    if "--plants" in sys.argv:
        parser.set_defaults(estimates=True)
    if "--drills" in sys.argv:
        parser.set_defaults(**DRILLS | (SHORT_DRILLS if "--short" in sys.argv else {}))
    if "--upgrade-from" in sys.argv:
        parser.set_defaults(**UPGRADE)
    if "--hostile" in sys.argv:
        parser.set_defaults(**HOSTILE | (SHORT_HOSTILE if "--short" in sys.argv else {}))
    options = parser.parse_args()
    for flag, given, needs in [
            ("outages", options.outages, ["s3"]), ("blackouts", options.blackouts, ["s3", "etcd"]),
            ("kafka-faults", options.kafka_faults, ["kafka"]), ("s3-faults", options.s3_faults, ["s3"]), ("together", options.together, ["kafka"]),
            ("intruders", options.intruders, ["s3", "etcd"]), ("no-conditional-writes", not options.conditional_writes, ["s3", "etcd"])]:
        if given and not all(getattr(options, need) for need in needs):
            parser.error(f"--{flag} needs --{' and --'.join(needs)}")
    if options.keep_local and (options.blackouts or options.losses):
        parser.error("--keep-local leaves the only copy of cold rows in deep storage, which --blackouts and --losses take away")
    if options.portals and options.clocks:
        parser.error("--portals judges repeats by the clock of the log, which --clocks moves")
    if options.disk_faults and options.s3:
        parser.error("--disk-faults needs deep storage in a folder")
    return options


class Run:
    def __init__(self, cluster):
        self.cluster, self.options, self.record = cluster, cluster.options, Record(cluster.dir)
        self.rng, self.stop = random.Random(self.options.seed), threading.Event()
        self.record.add("setup", argv=sys.argv[1:], seed=self.options.seed, timings=self.options.timings,
                        small_broker=cluster.small_broker or "none", hosts={node.name: node.host for node in cluster.nodes})

    def guarded(self, function, *args):
        try:
            function(*args)
        except TimeoutError as error:
            self.record.broken("recovers", str(error))
        except Exception:
            self.record.broken("the audit itself", traceback.format_exc())

    def spawn(self, function, *args):
        thread = threading.Thread(target=self.guarded, args=(function, *args), daemon=True)
        thread.start()
        return thread

    def fork(self):
        return random.Random(self.rng.random())

    def feed(self, table, rate):
        return [self.spawn(table.produce, p, rate / table.partitions, self.rng.getrandbits(32), self.stop)
                for p in range(table.partitions)]

    def finish(self, threads):
        self.stop.set()
        for thread in threads:
            thread.join()

    def with_faults(self):
        options, threads, over = self.options, [], threading.Event()
        definition = dict(retention=retention.RETENTION) if options.retention else {}
        if options.keep_local:
            definition["keep"] = dict(local=f"{options.keep_local}s")
        ladder = dict(samples=LADDER) if options.estimates else {}
        tables = [Table(self.cluster, self.record, "bids", 10 * SECOND, "skew", **definition, **ladder),
                  Table(self.cluster, self.record, "clicks", MINUTE, "country", options.kafka, **definition)]
        nemesis = (upgrade.Upgrader if options.upgrade_from else Nemesis)(self.cluster, self.record, tables, self.fork(), self.spawn)
        watcher = self.spawn(ending.watch, nemesis, over)
        changers = [Changer(table, self.fork()) for table in tables]
        for changer in changers:
            changer.history(options.history)
        if options.bulk:
            changers[0].bulk(options.bulk)
            threads += [self.spawn(askers.bulk_dashboard, tables[0], self.fork(), self.stop) for _ in range(16)]
        for table, changer in zip(tables, changers):
            threads += self.feed(table, options.rate) + [self.spawn(changer.run, options.change_gap, self.stop)]
            for asker in [askers.dashboard] * 14 + [askers.analyst] * 4 + [askers.druid_or_postgres_client] * 5 + [askers.open_loop_client]:
                threads.append(self.spawn(asker, table, self.fork(), options.pace, self.stop))
            for asker in [askers.async_client, askers.exporter] * 2 * options.long_queries:
                threads.append(self.spawn(asker, table, self.fork(), options.pace, self.stop))
        if options.redefine_gap:
            threads += [self.spawn(redefine, table, self.fork(), options.redefine_gap, self.stop) for table in tables]
        for table in tables * options.estimates:
            for asker in [askers.estimator] * 5 + [askers.druid_or_postgres_estimator]:
                threads.append(self.spawn(asker, table, self.fork(), min(options.pace, 1), self.stop))
        try:
            nemesis.run(options.seconds)
        finally:
            self.finish(threads)
        ending.settle(nemesis)
        for table in tables:
            ending.sweep(table)
            if options.keep_local:
                ending.cold_files(nemesis, table)
        over.set()
        watcher.join()
        if options.timings:
            ending.two_copies(nemesis)
            lost_log.check(nemesis)
        if options.disk_faults and nemesis.is_wanted(lost_log.disk_comes_back):
            lost_log.disk_comes_back(nemesis)
        if options.intruders:
            intruders.take_over(nemesis)

    def with_plants(self):
        tables = {plant: Table(self.cluster, self.record, plant.__name__, 10 * SECOND, "skew") for plant in PLANTS}
        threads = [thread for table in tables.values() for thread in self.feed(table, 100)]
        for plant, table in tables.items():
            changer = Changer(table, self.fork())
            changer.load([10**12, 10**12 + MINUTE], 20_000)
            plant(table, changer)
            table.insist(questions.census())
        self.finish(threads)
        drill_plants.plant_all(self)


def needed_evidence(options):
    if options.hostile:
        return [] if options.replay else campaign.EVIDENCE
    if options.drills:
        return schedule.EVIDENCE
    needed = EVIDENCE + LONG_EVIDENCE * (options.timings and options.seconds >= 600)
    needed += upgrade.EVIDENCE * bool(options.upgrade_from)
    needed += ["brokers: live_reads_total"] * options.live_shards
    needed += ["appends held to 15 s in an outage"] * bool(options.outages and options.timings)
    needed += ["lost segments restored"] * bool(options.losses) + ["changes: definition"] * bool(options.redefine_gap)
    needed += ["bits flipped without a trace"] * bool(options.rot) + ["changes repeated after a lost reply"] * bool(options.repeats)
    needed += ["right answers from a table that is rolled up", "refusals as rows_gone", "right answers about a forgotten value"] * bool(options.roll_ups)
    needed += (shaping.EVIDENCE + ["changes: definition, with SQL"] * bool(options.redefine_gap)) * bool(options.shaping)
    for option, episode in dict(relational=relational, prepared=prepared, files=awkward_files, users=tenants, portals=portal, together=together).items():
        needed += episode.EVIDENCE * bool(getattr(options, option))
    needed += replays.EVIDENCE * (options.replays >= len(replays.KINDS))
    needed += ["erasures that rewrote one file"] * bool(options.erasures)
    needed += ["right answers by async", "right answers by export"] * options.long_queries
    needed += (ESTIMATE_EVIDENCE + LONG_ESTIMATE_EVIDENCE * (options.seconds >= 600)) * options.estimates
    needed += ["right estimates from leaves", "right estimates after values were forgotten"] * bool(options.estimates and options.roll_ups)
    needed += COLD_EVIDENCE * bool(options.keep_local) + ["erasures from all time"] * bool(options.erasure_gap)
    needed += [f"S3 requests with {illness}" for illness in s3_proxy.ILLNESSES if options.s3_faults >= len(s3_proxy.ILLNESSES)]
    return needed


def main():
    options = parse_options()
    keep = options.dir or options.judge
    if not options.judge:
        network.enter()
        if (options.outages or options.blackouts or options.disk_faults) and network.INSIDE not in os.environ:
            sys.exit("--outages, --blackouts and --disk-faults need namespaces")
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        options.dir = options.dir or Path(tempfile.mkdtemp(prefix="baton-audit-"))
        print(f"seed {options.seed}, record in {options.dir}", flush=True)
        settings = campaign.SETTINGS if options.hostile else SETTINGS + roll_up.SETTINGS * bool(options.roll_ups or options.retention or options.together)
        if options.drills:
            settings = schedule.SETTINGS
        with Cluster(options, settings + ["--sample-rows=10000"] * options.estimates + LIVE_SETTINGS * options.live_shards) as cluster:
            if not cluster.network.private:
                print("no network namespaces here, so no partitions")
            web.admin_token, run = cluster.admin_token, Run(cluster)
            if options.hostile:
                run.guarded(campaign.Campaign(run).conduct)
            elif options.drills:
                run.guarded(schedule.Drills(run).conduct)
            else:
                run.guarded(run.with_plants if options.plants else run.with_faults)
            ending.read_logs(cluster, run.record)

    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    directory = options.judge or options.dir
    findings, counts = judge.judge(directory)
    if options.plants:
        for plant, promise in (PLANTS | drill_plants.PLANTS).items():
            found = sorted({name for name, entry, _ in findings if entry.get("table") == plant.__name__})
            print(f"planted {plant.__name__}: found {', '.join(found) or 'nothing'}")
            if promise:
                findings = [finding for finding in findings if finding[1].get("table") != plant.__name__]
                findings += [("the audit itself", dict(start=0), f"missed {plant.__name__}")] * (promise not in found)
        counts = {}
    else:
        findings += [("the audit itself", dict(start=0), f"the run had no {name}") for name in needed_evidence(options) if not counts[name]]
    judge.report(directory, findings, counts)
    if findings:
        sys.exit(f"FAILED; the record is in {directory}")
    shutil.rmtree(directory / "disks" if keep else directory, ignore_errors=True)
    print("passed")


main()
