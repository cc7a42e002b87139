#!/usr/bin/env python3
"""Tries those clauses of ../PROMISES.md that the other checks leave out. Usage: promise_clauses.py [SCENARIO...]

This is a check, not one bug: it exits with 0 if every clause held. Each scenario's first line names its promises.
It needs what promise_direct.py needs, and `power` needs root and a loop device. `earlier_release` needs scripts/released-binary to have run.
"""
import bisect, collections, concurrent.futures, datetime, fcntl, glob, operator, random, re, socket, statistics, struct, threading, zoneinfo
from _durable import *
from _life import QUICK, TODAY, iso, millis, rolled_up, settled, update
from _upgrade import V0_3_1, OldCluster, released

SCENARIOS, MINUTE = {}, 60_000
files_in = lambda folder: [file for file in glob.glob(folder + "/**", recursive=True) if os.path.isfile(file)]
values = lambda c, table="t": sorted(n for n, in c.rows(f"SELECT n FROM {table}"))
answers = lambda c, query="SELECT COUNT(*) FROM t": until(lambda: c.sql(query)[0] == 200, 90)


def scenario(function):
    SCENARIOS[function.__name__] = function


@scenario
def zones():
    """Q6: every time function, around each change of eleven zones' clocks, from raw rows, from a summary and at the broker."""
    names = "America/Sao_Paulo America/Havana Asia/Beirut Pacific/Apia Australia/Lord_Howe Asia/Kathmandu America/St_Johns Asia/Tehran Europe/Berlin Africa/Casablanca America/Asuncion"
    with Cluster(*QUICK, "--summary-rows", "1") as c:
        for number, name in enumerate(names.split()):
            zone, table = zoneinfo.ZoneInfo(name), f"z{number}"
            wall = lambda t: datetime.datetime.fromtimestamp(t // 1000, zone)
            instant = lambda at: round(at.replace(fold=0).timestamp() * 1000)
            hours = range(millis("2011-12-01T00:00:00"), millis("2018-01-01T00:00:00"), HOUR)
            changes = [t for t in hours if wall(t).utcoffset() != wall(t - HOUR).utcoffset()]
            times = sorted({t + step * 30 * MINUTE + jitter for t in changes[:3] + changes[-2:] + [millis("2016-01-01T00:00:00")] for step in range(-60, 60) for jitter in (0, -1)})
            c.create(table, {"n": "long"}, summaries=[{"by": [], "aggregates": ["COUNT(*)"]}]), c.load(table, [{"__time": t, "n": t} for t in times])

            def edge(t, period, direction):
                """Where the wall clock enters the period that it is in at `t`, or leaves it."""
                at, here = t // (15 * MINUTE) * 15 * MINUTE, period(wall(t))
                for step in DAY, HOUR, 15 * MINUTE:
                    while period(wall(at + direction * step)) == here:
                        at += direction * step
                return at + 15 * MINUTE * (direction > 0)
            periods = {"day": ("P1D", lambda at: at.date()), "week": ("P1W", lambda at: at.isocalendar()[:2]), "month": ("P1M", lambda at: (at.year, at.month)),
                       "quarter": ("P3M", lambda at: (at.year, (at.month - 1) // 3)), "year": ("P1Y", lambda at: at.year), "hour": ("PT1H", lambda at: (at.date(), at.hour, at.utcoffset()))}
            asked = {"EXTRACT(HOUR FROM {t})": lambda t: wall(t).hour, "EXTRACT(MINUTE FROM {t})": lambda t: wall(t).minute, "DATE_PART('day', {t})": lambda t: wall(t).day,
                     "TIME_EXTRACT({t}, 'DOW')": lambda t: wall(t).isoweekday(), "EXTRACT(DOY FROM {t})": lambda t: wall(t).timetuple().tm_yday,
                     "EXTRACT(WEEK FROM {t})": lambda t: wall(t).isocalendar()[1], "EXTRACT(ISOYEAR FROM {t})": lambda t: wall(t).isocalendar()[0], "EXTRACT(EPOCH FROM {t})": lambda t: t // 1000,
                     "TIME_FORMAT({t}, 'yyyy-MM-dd HH:mm')": lambda t: wall(t).strftime("%F %R"), "LEFT(CAST({t} AS VARCHAR), 19)": lambda t: wall(t).strftime("%F %T"),
                     "TIMESTAMP_TO_MILLIS({t} + INTERVAL '1' DAY)": lambda t: instant(wall(t) + datetime.timedelta(1)) + t % 1000,
                     "TIMESTAMP_TO_MILLIS({t} + INTERVAL '24' HOUR)": lambda t: t + DAY, "TIMESTAMP_TO_MILLIS(TIME_PARSE(TIME_FORMAT({t})))": lambda t: t,
                     "TIMESTAMP_TO_MILLIS(TIME_PARSE(TIME_FORMAT({t}, 'yyyy-MM-dd HH:mm:ss'), 'yyyy-MM-dd HH:mm:ss'))": lambda t: instant(wall(t)),
                     "TIMESTAMP_TO_MILLIS(TIME_SHIFT({t}, 'P1D', 1))": lambda t: instant(wall(t) + datetime.timedelta(1)) + t % 1000,
                     "TIMESTAMP_TO_MILLIS(CAST({t} AS DATE))": lambda t: edge(t, periods["day"][1], -1)}
            for unit, (period, of) in periods.items():
                if (unit, name) != ("hour", "Australia/Lord_Howe"):  # The documents do not say where an hour starts after a change by half an hour.
                    asked[f"TIMESTAMP_TO_MILLIS(DATE_TRUNC('{unit}', {{t}}))"] = lambda t, of=of: edge(t, of, -1)
                    asked[f"TIMESTAMP_TO_MILLIS(TIME_CEIL({{t}}, '{period}'))"] = lambda t, of=of: edge(t - 1, of, 1)
            settled(c, table)
            for expression, right in asked.items():
                expected = {t: right(t) for t in times}
                for source, time_of in (table, "__time"), (f"(SELECT n, MAX(__time) OVER (PARTITION BY n) AS m FROM {table})", "m"):
                    got = dict(c.rows(f"SELECT n, {expression.format(t=time_of)} FROM {source}", time_zone=name))
                    wrong = [(iso(t), got[t], expected[t]) for t in times if got[t] != expected[t]]
                    promised(not wrong, f"Q6: in {name}, {expression.format(t=time_of)} is wrong for {len(wrong)} times: (time, got, right) {wrong[:2]}")
                got = dict(c.rows(f"SELECT {expression.format(t='__time')}, COUNT(*) FROM {table} GROUP BY 1", time_zone=name))
                promised(wrong or got == collections.Counter(expected.values()), f"Q6: in {name}, the groups of {expression} differ from its values")
            for day in sorted({wall(t + shift).date() for t in changes[:3] for shift in (-DAY, 0, DAY)}):
                expected = sum(wall(t).date() == day for t in times)
                for where in f"CAST(__time AS DATE) = DATE '{day}'", f"TIME_FLOOR(__time, 'P1D') = TIMESTAMP '{day} 00:00:00'", f"__time >= '{day}' AND __time < '{day + datetime.timedelta(1)}'", f"TIME_IN_INTERVAL(__time, '{day}/{day + datetime.timedelta(1)}')":
                    got = c.rows(f"SELECT COUNT(*) FROM {table} WHERE {where}", time_zone=name)[0][0]
                    promised(got == expected, f"Q6: in {name}, {where} counts {got} rows for {expected}")


@scenario
def time_conditions():
    """Q6, A8: a condition on a function of the time keeps the rows whose values meet it, though it is turned into a window."""
    rng, compare = random.Random(4), {"=": operator.eq, "<>": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
    changes = {"America/Sao_Paulo": ["2012-02-26T02:00", "2012-10-21T03:00"], "America/Havana": ["2012-11-04T05:00", "2012-04-01T05:00"], "Pacific/Apia": ["2011-12-30T10:00"],
               "Australia/Lord_Howe": ["2012-03-31T15:00", "2012-10-06T15:30"], "America/St_Johns": ["2010-11-07T02:31", "2010-03-14T03:31"], "Europe/Berlin": ["2012-10-28T01:00", "2012-03-25T01:00"],
               "Asia/Kathmandu": ["1985-12-31T18:30"], "America/New_York": ["1969-10-26T06:00", "1970-01-01T00:00"], "UTC": ["1970-01-01T00:00", "2012-03-01T00:00"]}
    times = [f"TIME_{way}(__time, '{period}'{origin})" for way in ("FLOOR", "CEIL") for period in ("PT15M", "PT1H", "PT6H", "PT7H", "P1D", "P2D", "P1W", "P1M") for origin in ("", ", TIMESTAMP '2000-01-31 02:30:00'")]
    times += [f"TIME_SHIFT(__time, '{period}', {n})" for period in ("PT1H", "P1D", "P1M") for n in (1, -1)]
    times += ["CAST(__time AS DATE)", "__time + INTERVAL '1' MONTH", "__time - INTERVAL '1' DAY", "DATE_TRUNC('day', __time + INTERVAL '1' HOUR)", "DATE_TRUNC('day', __time, 'Asia/Kolkata')",
              "DATE_TRUNC('day', DATE_TRUNC('hour', __time, 'UTC'))", "DATE_BIN(INTERVAL '7 hours', __time)", "TIME_SHIFT(DATE_TRUNC('day', __time), 'P1D', 1)", "DATE(__time)"]
    others = ["EXTRACT(YEAR FROM __time)", "EXTRACT(DAY FROM __time)", "EXTRACT(HOUR FROM __time)", "EXTRACT(EPOCH FROM __time)", "FLOOR(EXTRACT(EPOCH FROM __time) / 3600)", "EXTRACT(EPOCH FROM __time) / 3600",
              "TIMESTAMP_TO_MILLIS(__time) / 3600000", "TIME_FORMAT(__time, 'yyyy-MM-dd')", "TIME_FORMAT(__time, 'yyyy-MM-dd HH')", "TIMESTAMPDIFF(DAY, TIMESTAMP '2012-01-01 00:00:00', __time)"]
    with Cluster(*QUICK, "--summary-rows", "1") as c:
        for number, (zone, around) in enumerate(changes.items()):
            c.create(table := f"z{number}", {"n": "long"}, summaries=[{"by": [], "aggregates": ["COUNT(*)"]}])
            stored = {millis(at) // HOUR * HOUR + step * 15 * MINUTE + jitter for at in around for step in range(-130, 130) for jitter in (-1, 0, 30_000)}
            c.load(table, [{"__time": t, "n": t} for t in stored for _ in range(20)]), settled(c, table)
            for expression in times + others:
                shown, ask = f"TIMESTAMP_TO_MILLIS({expression})" if expression in times else expression, lambda query: c.rows(query, time_zone=zone)
                status, reply = c.sql(f"SELECT n, {shown.replace('__time', 'm')} FROM (SELECT n, MAX(MAX(__time)) OVER (PARTITION BY n) AS m FROM {table} GROUP BY n)", time_zone=zone)
                if not promised(status == 200, f"Q6: in {zone}, {expression} got {reply}"):
                    continue
                right, near = dict(reply["rows"]), [t for t in stored if any(abs(t - millis(at)) < 90 * MINUTE for at in around)]
                got, expected = collections.Counter(dict(ask(f"SELECT {shown}, COUNT(*) / 20 FROM {table} GROUP BY 1"))), collections.Counter(right.values())
                promised(got == expected, f"Q6: in {zone}, the groups of {expression} have {list((got - expected).items())[:2]} and lack {list((expected - got).items())[:2]}")
                tests = [(sign, right[rng.choice(near)]) for sign in compare for _ in range(2)]
                literal = lambda value: f"MILLIS_TO_TIMESTAMP({value})" if expression in times else repr(value)
                got = ask(" UNION ALL ".join(f"SELECT COUNT(*) / 20 FROM {table} WHERE {expression} {sign} {literal(value)}" for sign, value in tests))
                wrong = [(sign, value, n, m) for (sign, value), [n] in zip(tests, got) if n != (m := sum(compare[sign](it, value) for it in right.values()))]
                promised(not wrong, f"Q6: in {zone}, {expression}: (sign, value, got, right) {wrong[:2]}")


@scenario
def sketches():
    """Q8: the stated errors over many groups and files, and exact differences, ranks and histograms."""
    rng, groups = random.Random(1), collections.defaultdict(list)
    with Cluster(*QUICK, "--summary-rows", "1") as c:
        c.create("t", {"g": "long", "u": "long", "x": "double"}, summaries=[{"by": ["g"], "aggregates": ["APPROX_COUNT_DISTINCT(u)", "APPROX_QUANTILE(x)"]}])
        for day in range(1, 7):
            rows = [{"__time": TODAY - day * DAY + i * 500, "g": (g := i % 60), "u": g * 10**6 + rng.randrange(1000 + g * 400), "x": [rng.random(), rng.paretovariate(0.5), -i * day + 0.5][g % 3]} for i in range(120_000)]
            c.load("t", rows), [groups[row["g"]].append(row) for row in rows]
        settled(c, seconds=90)
        for summaries in True, False:
            got = c.rows("SELECT g, APPROX_COUNT_DISTINCT(u), " + ", ".join(f"APPROX_QUANTILE(x, {q})" for q in (0.01, 0.5, 0.9, 0.999)) + " FROM t GROUP BY 1", summaries=summaries)
            errors = [distinct / len({row["u"] for row in groups[g]}) - 1 for g, distinct, *_ in got]
            spread = statistics.fmean(error**2 for error in errors) ** 0.5
            ranks = [abs(bisect.bisect(xs, x) / len(xs) - q) for g, _, *found in got for xs in [sorted(row["x"] for row in groups[g])] for q, x in zip((0.01, 0.5, 0.9, 0.999), found)]
            print(f"standard error {spread:.2%}, worst rank error {max(ranks):.2%}")
            promised(spread < 0.0115 * 1.3 and max(ranks) < 0.008, f"Q8: the standard error is {spread:.2%}, and the worst rank error {max(ranks):.2%}")
        rows, sketch = groups[0], "DS_QUANTILES_SKETCH(x)"
        only_low = {row["u"] for row in rows if row["x"] < 0.1} - {row["u"] for row in rows if row["x"] > 0.9}
        [[difference, rank, histogram]] = c.rows(f"SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_NOT(DS_THETA(u) FILTER (WHERE x < 0.1), DS_THETA(u) FILTER (WHERE x > 0.9))), "
                                                 f"DS_RANK({sketch}, 0.3), DS_HISTOGRAM({sketch}, 0.3, 0.6) FROM t WHERE g = 0")
        bins = [sum(low <= row["x"] < high for row in rows) for low, high in ((0, 0.3), (0.3, 0.6), (0.6, 1))]
        promised([difference, rank, json.loads(histogram)] == [len(only_low), bins[0] / len(rows), bins], f"Q8: {difference, rank, histogram} for {len(only_low), bins}")


@scenario
def native():
    """Q9: random nests of the listed filters, with nulls, under four types of native query, against a model."""
    rng = random.Random(2)
    texts, numbers = [None, "", "a", "ab", "A_b", "b%", "10", "9", "é", "it's", "a\\b"], [None, 0, -3, 9, 10, 2**53 + 1]
    rows = [dict(__time=TODAY - 9 * DAY + i * HOUR // 3, i=i, s=rng.choice(texts), r=rng.choice(texts), n=rng.choice(numbers), x=rng.choice([None, 0.0, 9.5, -1.25])) for i in range(400)]

    def pick(depth):
        """A filter, and what it gives for a row: true, false or None."""
        on = lambda column, test: lambda row: None if row[column] is None else test(row[column])
        if depth and rng.random() < 0.7:
            (a, is_a), (b, is_b) = pick(depth - 1), pick(depth - 1)
            either = lambda wins: lambda row: wins if wins in (both := (is_a(row), is_b(row))) else None if None in both else not wins
            return rng.choice([(dict(type="not", field=a), lambda row: None if is_a(row) is None else not is_a(row)), (dict(type="and", fields=[a, b]), either(False)), (dict(type="or", fields=[a, b]), either(True))])
        text, other, number, strict, some = rng.choice(texts[2:]), rng.choice(texts[2:]), rng.choice(numbers[1:]), rng.random() < 0.5, rng.sample(texts, 3)
        above = lambda bound: lambda value: value > bound or value == bound and not strict
        return rng.choice([
            (dict(type="selector", dimension="s", value=text), on("s", text.__eq__)), (dict(type="selector", dimension="n", value=str(number)), on("n", number.__eq__)),
            (dict(type="selector", dimension="s", value=None), lambda row: row["s"] is None), (dict(type="null", column="x"), lambda row: row["x"] is None),
            (dict(type="equals", column="n", matchValueType="LONG", matchValue=number), on("n", number.__eq__)),
            (dict(type="equals", column="s", matchValueType="STRING", matchValue=""), on("s", "".__eq__)),
            (dict(type="in", dimension="s", values=some), lambda row: row["s"] in some or (None if row["s"] is None else False)),
            (dict(type="bound", dimension="s", lower=text, lowerStrict=strict, upper=other), on("s", lambda s: above(text)(s) and s <= other)),
            (dict(type="bound", dimension="n", lower=str(number), lowerStrict=strict, ordering="numeric"), on("n", above(number))),
            (dict(type="bound", dimension="n", lower=str(number), lowerStrict=strict), on("n", lambda n: above(str(number))(str(n)))),
            (dict(type="range", column="n", matchValueType="DOUBLE", lower=9.5, lowerOpen=strict), on("n", above(9.5))),
            (dict(type="range", column="x", matchValueType="LONG", lower=number, lowerOpen=strict), on("x", above(number))),
            (dict(type="like", dimension="s", pattern="%!_%", escape="!"), on("s", lambda s: "_" in s)), (dict(type="like", dimension="s", pattern="a\\_"), on("s", "a\\b".__eq__)),
            (dict(type="regex", dimension="s", pattern="^[ab]|\\d"), on("s", lambda s: bool(re.search(r"^[ab]|\d", s)))),
            (dict(type="search", dimension="s", query=dict(type="insensitive_contains", value=text)), on("s", lambda s: text.lower() in s.lower())),
            (dict(type="selector", dimension="s", value="A", extractionFn=dict(type="upper")), on("s", lambda s: s.upper() == "A")),
            (dict(type="interval", dimension="__time", intervals=[f"{iso(TODAY - 8 * DAY)}/P1D"]), on("__time", lambda t: t // DAY == TODAY // DAY - 8))])
    with Cluster(*QUICK) as c:
        c.create("t", {"i": "long", "s": "string", "r": "string", "n": "long", "x": "double"}), c.load("t", rows)
        counted, least = dict(type="count", name="c"), dict(type="longMin", name="m", fieldName="n")
        for _ in range(250):
            (outer, is_outer), (inner, is_inner) = pick(3), pick(1)
            kept, by = [row for row in rows if is_outer(row)], lambda column: {key: [row for row in kept if row[column] == key] for key in {row[column] for row in kept}}
            filtered = dict(type="filtered", filter=inner, aggregator=counted)
            for query, read, right in [
                    (dict(queryType="scan", columns=["i"]), lambda reply: sorted(event["i"] for batch in reply for event in batch["events"]), [row["i"] for row in kept]),
                    (dict(queryType="timeseries", granularity="all", aggregations=[filtered]), lambda reply: sum(it["result"]["c"] for it in reply), sum(bool(is_inner(row)) for row in kept)),
                    (dict(queryType="topN", granularity="all", dimension="r", metric="c", threshold=3, aggregations=[counted]),
                     lambda reply: [top["c"] for it in reply for top in it["result"]], sorted(map(len, by("r").values()), reverse=True)[:3]),
                    (dict(queryType="groupBy", granularity="all", dimensions=["s"], aggregations=[counted, least], having=dict(type="greaterThan", aggregation="c", value=5)),
                     lambda reply: {it["event"].get("s"): it["event"].get("m") for it in reply},
                     {key: min((row["n"] for row in group if row["n"] is not None), default=None) for key, group in by("s").items() if len(group) > 5})]:
                status, reply = c.call("/druid/v2", query := dict(query, dataSource="t", intervals=["2000/3000"], filter=outer))
                if not promised(status == 200 and read(reply) == right, f"Q9: {json.dumps(query)} gave {status} {str(read(reply) if status == 200 else reply)[:200]} for {str(right)[:200]}"):
                    break


@scenario
def power():
    """E3, B1, D1: the one disk of all nodes forgets all that was not synced, eight times, beside appends and deletions."""
    folder, rng = tempfile.mkdtemp(prefix="baton-repro-"), random.Random(3)
    mount = lambda: need(until(lambda: subprocess.run(["mount", "-o", "loop", f"{folder}/image", f"{folder}/disk"]).returncode == 0), "the disk cannot be mounted")
    sh(f"mkdir {folder}/disk && truncate -s 2G {folder}/image && mkfs.ext4 -q {folder}/image"), mount()
    c = Cluster(*SMALL, *HASTY, "--seal-rows", "300", "--checkpoint-interval", "200ms", "--snapshot-every", "20")
    os.symlink(f"{folder}/disk", f"{c.dir}/c")
    try:
        with c:
            c.create("t", {"n": "long"}, source={"partitions": 1}, chunk="2s")
            feeder, deleted = Feeder(c), set()
            for _ in range(8):
                time.sleep(rng.uniform(3, 8))
                n, acknowledged = rng.choice(need(until(lambda: values(c), 60), "no events")), feeder.sent
                need(until(lambda: c.call("/v1/tables/t/delete", {"where": f"n = {n}"})[0] == 200), "no deletion"), deleted.add(n)
                seen, disk = values(c), os.open(f"{folder}/disk", os.O_RDONLY)
                fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2)), os.close(disk)  # EXT4_IOC_SHUTDOWN, without a flush of the journal.
                stop_all(c), [os.killpg(it.pid, signal.SIGKILL) for it in c.own if it.poll() is None]
                need(until(lambda: subprocess.run(["umount", f"{folder}/disk"], capture_output=True).returncode == 0), "the disk stays busy"), mount(), start_all(c)
                need(promised(answers(c), f"F1: no answer after a loss of power: {c.call('/v1/status')}"), "no cluster")
                promised(set(seen) <= set(values(c)) and not deleted & set(values(c)), "B3 D1: an answer went back after a loss of power")
                need(promised(until(lambda: offsets(c).get("saved", 0) > acknowledged, 90), f"E3: the partition is {partition(c)} after a loss of power"), "no reading")
            expected = sorted(set(range(feeder.stop())) - deleted)
            promised(until(lambda: values(c) == expected, 60), f"E3 B1: {len(values(c))} rows for {len(expected)}")
    finally:
        sh(f"umount -l {folder}/disk; rm -rf {folder}", check=False)


@scenario
def lost_runs():
    """K12, K9, X2: the built-in log comes back on a disk that lacks 11 of its runs, or 40."""
    for runs, flags in (11, []), (40, ["--at-most-once"]):
        with Cluster(*SMALL, "--checkpoint-interval", "100ms") as c:
            c.create("t", {"n": "long"}, source={"partitions": 1})
            log, sent = c.role("log")[0], 0
            for run in range(runs + 3):
                need(until(lambda: try_append(c, events(sent, 3)), 60), "no append")
                sent += 3
                need(until(lambda: offsets(c).get("saved") == sent, 60), "the events were not saved")
                run == 2 and sh(f"cp -a {log['dir']} {c.dir}/old")
                c.restart(log)
            c.signal(log, signal.SIGKILL), time.sleep(0.5), sh(f"rm -r {log['dir']} && mv {c.dir}/old {log['dir']}"), c.restart(log)
            need(promised(until(lambda: partition(c).get("state") == "stopped", 60), f"K8: the partition is {partition(c)}"), "no stop")
            print(reason := partition(c)["reason"])
            c.cli("table", "skip", "t", 0, "--yes", *flags), need(until(lambda: try_append(c, events(sent, 3)), 60), "no append after the skip")
            promised(until(lambda: values(c) == list(range(sent + 3))) and not until(lambda: count(c) != sent + 3, 3), f"K9 K12: after {runs} lost runs and '{reason}', the rows are {values(c)}")


@scenario
def compaction():
    """K10: Kafka compacts what was saved, bookmarked records too, and then it and the ingesters restart."""
    import _known
    from confluent_kafka import Consumer, Producer, TopicPartition, admin
    with Cluster(*SMALL, "--checkpoint-interval", "200ms") as c:
        kafka = _known.Kafka(c, "log.cleaner.enable=true\nlog.cleaner.backoff.ms=300\nlog.cleaner.dedupe.buffer.size=8000000")
        config, sent = {"bootstrap.servers": kafka.address, "log_level": 0}, 0
        boss, producer = admin.AdminClient(config), Producer({**config, "enable.idempotence": True})
        settings = {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0.001", "min.compaction.lag.ms": "4000"}
        boss.create_topics([admin.NewTopic("t", 1, 1, config=settings)])["t"].result()
        c.create("t", {"n": "long"}, source={"kafka": kafka.address})
        for round in range(4):
            for _ in range(12):
                [producer.produce("t", json.dumps(row), str(row["n"] % 7 if row["n"] % 50 else row["n"])) for row in events(sent, 20)], producer.flush(60)
                sent += 20
                need(promised(until(lambda: offsets(c).get("saved") == sent, 90), f"K10: the partition is {partition(c)}"), "no reading"), time.sleep(0.3)
            time.sleep(5), round % 2 and (kafka.stop(), kafka.start()), [c.restart(node) for node in c.role("ingester")]
        consumer = Consumer({**config, "group.id": "g", "enable.auto.commit": False})
        consumer.assign([TopicPartition("t", 0, 0)])
        need(0 < len(consumer.consume(sent, 8)) < sent / 2, "Kafka did not compact")
        promised(values(c) == list(range(sent)) and partition(c)["state"] == "reading", f"K10: {count(c)} rows for {sent}, and the partition is {partition(c)}")


@scenario
def give_up():
    """F12: a tail's files are lost with the log that could rebuild them."""
    with Cluster(*SMALL) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1}, chunk="1d", summaries=[{"by": [], "aggregates": ["SUM(n)"]}])
        batches = []
        for first in range(0, 50, 10):
            before = set(files_in(f"{c.dir}/c/deep/segments"))
            c.append("t", events(first, 10)), need(until(lambda: count(c) == first + 10), "the events were not saved")
            batches.append(set(files_in(f"{c.dir}/c/deep/segments")) - before)
        stop_all(c), [os.remove(file) for file in batches[1] | batches[3]], shutil.rmtree(c.role("log")[0]["dir"]), start_all(c)
        promised(until(lambda: "a file of its tail is lost" in str(c.call("/v1/status")), 90), f"F13: no loss is named: {c.call('/v1/status')}")
        promised(c.sql("SELECT SUM(n) FROM t")[1].get("code") == "missing_data" and not count(c, "sys.skips"), f"F12: before the give-up, {c.sql('SELECT SUM(n) FROM t')}")
        need(c.call("/v1/tables/t/delete", {"where": "n IN (5, 15, 25)"})[0] == 200, "no deletion")
        lost = set()
        for _ in range(120):
            if c.sql("SELECT SUM(n) FROM t", timeout_ms=3000)[0] == 200:
                break
            status, plan = c.call("/v1/tables/t/give-up?dry_run=true", {"partition": 0})
            if status == 200:
                status, done = c.call(f"/v1/tables/t/give-up?to={plan['to']}", {"partition": 0})
                promised(status == 200 and plan.items() <= done.items(), f"F12: the dry run said {plan}, and the give-up {done}"), print(done)
                lost |= set(range(plan["from"], plan["to"]))
            time.sleep(1)
        expected = sorted(set(range(50)) - lost - {5, 15, 25})
        promised(lost == {*range(10, 20), *range(30, 40)} and values(c) == expected and c.rows("SELECT SUM(n) FROM t") == [[sum(expected)]], f"F12: it gave up {sorted(lost)}, and has {values(c)}")
        promised(count(c, "sys.skips") >= 2, f"F12: sys.skips has {c.rows('SELECT * FROM sys.skips')}")


@scenario
def overwritten_object():
    """C7: an object of each format is overwritten, by one of the same size, before each request of its load in turn."""
    import http.server, pyarrow, pyarrow.parquet

    class Bucket(http.server.BaseHTTPRequestHandler):
        """As in S3, and unlike in baton-testkit's server, a reply is of one version, and `If-Match` is heeded."""
        protocol_version, log_message = "HTTP/1.1", lambda *_: None

        def do_GET(self):
            asked.append((self.command, self.headers["Range"], self.headers["If-Match"]))
            version = int(len(asked) > swap)
            content, tag, status = contents[version], f'"v{version}"', 200
            headers = {"ETag": tag, "Last-Modified": "Mon, 04 Jan 2027 08:00:00 GMT"}
            if self.headers["If-Match"] not in (None, tag):
                content, status = b"", 412
            elif self.headers["Range"]:
                first, last = map(int, self.headers["Range"][6:].split("-"))
                headers["Content-Range"], content, status = f"bytes {first}-{last}/{len(content)}", content[first:last + 1], 206
            self.send_response(status), [self.send_header(*it) for it in {**headers, "Content-Length": len(content)}.items()], self.end_headers()
            self.command == "GET" and self.wfile.write(content)
        do_HEAD = do_GET
    bucket = http.server.ThreadingHTTPServer(("127.0.0.1", 9000), Bucket)
    threading.Thread(target=bucket.serve_forever, daemon=True).start()
    with Cluster(*SMALL, env=dict(AWS_ENDPOINT_URL="http://127.0.0.1:9000", AWS_ALLOW_HTTP="true", AWS_REGION="r", AWS_ACCESS_KEY_ID="k", AWS_SECRET_ACCESS_KEY="s")) as c:
        for format in "ndjson", "csv", "parquet":
            contents, rows, asked = [], 300_000, []
            for n in 1, 2:
                table = pyarrow.table({"__time": [TODAY] * rows, "n": [n] * rows, "pad": ["x" * 60] * rows})
                pyarrow.parquet.write_table(table, f"{c.dir}/file", row_group_size=100_000, compression="none", use_dictionary=False)
                text = "__time,n,pad\n" + f"{TODAY},{n},{'x' * 60}\n" * rows if format == "csv" else (json.dumps({"__time": TODAY, "n": n, "pad": "x" * 60}) + "\n") * rows
                contents.append(open(f"{c.dir}/file", "rb").read() if format == "parquet" else text.encode())
            for swap in range(1, 40):
                c.create(name := f"{format}{swap}", {"n": "long", "pad": "string"}), asked.clear()
                outcome = c.cli("load", name, f"s3://baton/in.{format}", check=False).returncode, c.rows(f"SELECT n, COUNT(*) FROM {name} GROUP BY 1")
                promised(outcome == ((1, []) if len(asked) > swap else (0, [[1, rows]])), f"C7: a {format} object that was overwritten after {swap} of {asked} gave {outcome}")
                if len(asked) <= swap:
                    break


@scenario
def clock_and_leaves():
    """T7: the clock is only set forward, and what that hides can be brought back. R9: the scrub mends a leaf. D7: a drop clears the query log."""
    with Cluster(*QUICK, "--tuning-interval", "1s", "--scrub-pause", "10ms") as c:
        c.create("t", {"n": "long", "s": "string"}, keep={"raw": "2d", "sample": 0}, summaries=[{"by": ["s"], "aggregates": ["SUM(n)"]}])
        c.load("t", [{"__time": TODAY - 9 * DAY + n, "n": n, "s": str(n % 7)} for n in range(1000)]), rolled_up(c)
        need(until(lambda: [len(files_in(server["dir"] + "/data")) for server in c.role("server")] == [1, 1], 60), "the servers hold more or less than the leaf")
        copies = {file: open(file, "rb").read() for server in c.role("server") for file in files_in(server["dir"] + "/data")}
        originals = {file: content for file in files_in(f"{c.dir}/c/deep/segments") if (content := open(file, "rb").read()) in copies.values()}
        for spoilt in need(originals, "the leaf has no original"), dict(list(copies.items())[:1]):
            for file, content in spoilt.items():
                with open(file, "r+b") as out:
                    out.write(bytes([content[0] ^ 1]))
            promised(until(lambda: all(os.path.exists(file) and open(file, "rb").read() == content for file, content in spoilt.items()), 120), f"R9: no scrub mended {list(spoilt)}")
        promised(c.rows("SELECT SUM(n) FROM t", cache=False) == [[499500]], "R9: the leaf's sum has changed")
        logged = lambda: sh(f"grep -rla a-telling-literal {c.dir}/c", check=False)
        need(until(lambda: c.sql("SELECT COUNT(*) FROM t WHERE s = 'a-telling-literal'") and logged(), 60, 0.5), "the query log was not saved")
        c.cli("table", "drop", "t", "--yes"), promised(until(lambda: not logged(), 60, 1), f"D7: after the drop, the literal is in {logged()}")
    with Cluster(*SMALL) as c:
        table = c.create("t", {"n": "long"}, retention="40s", chunk="1s")
        c.load("t", events(0, 5)), stop_all(c), time.sleep(45), start_all(c), need(answers(c), "no restart")
        need(until(lambda: c.call("/v1/tables/t/set-clock", {"now": iso(now_ms())})[0] == 200), "the clock was not set")
        promised(until(lambda: count(c) == 0, 5), "T7: set-clock hid nothing")
        c.call("/v1/tables/t/set-clock", {"now": iso(now_ms() - 50_000)}), promised(not until(lambda: count(c), 3), "T7: set-clock moved the clock back")
        update(c, table, retention=None), promised(until(lambda: count(c) == 5), "T7: rows that set-clock made too old were deleted within the undo period")


@scenario
def etcd_member():
    """G4: each member in turn is replaced by the guide's steps, beside appends and queries."""
    c = Cluster(*SMALL, *HASTY, "--snapshot-every", "20", "--etcd", endpoints := ",".join(f"127.0.0.1:237{i}" for i in range(3)))
    peer, etcdctl = lambda i: f"http://127.0.0.1:238{i}", lambda words: subprocess.run(["etcdctl", "--endpoints", endpoints, *words.split()], env={**os.environ, "ETCDCTL_API": "3"}, capture_output=True, text=True)
    start = lambda i, state: c.spawn(f"etcd --name m{i} --data-dir {c.dir}/m{i} --listen-peer-urls {peer(i)} --initial-advertise-peer-urls {peer(i)} --listen-client-urls http://127.0.0.1:237{i} "
                                     f"--advertise-client-urls http://127.0.0.1:237{i} --initial-cluster {','.join(f'm{j}={peer(j)}' for j in range(3))} --initial-cluster-state {state}".split())
    members = [start(i, "new") for i in range(3)]
    need(until(lambda: etcdctl("endpoint health").returncode == 0, 60), "etcd did not start")
    with c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        feeder, counts, over = Feeder(c), [], threading.Event()
        threading.Thread(target=lambda: until(lambda: counts.append(count(c)) or over.is_set(), 600), daemon=True).start()
        for i in range(3):
            id = re.search(rf"(\w+), started, m{i},", etcdctl("member list").stdout)[1]
            members[i].kill(), members[i].wait(), shutil.rmtree(f"{c.dir}/m{i}")
            need(until(lambda: etcdctl(f"member remove {id}").returncode == 0, 60, 1) and until(lambda: etcdctl(f"member add m{i} --peer-urls {peer(i)}").returncode == 0, 60, 1), "etcd kept its member")
            members[i] = start(i, "existing")
            need(until(lambda: etcdctl("endpoint health").returncode == 0, 60), "etcd is not healthy"), time.sleep(6)
        over.set()
        sent, answered = feeder.stop(), [n for n in counts if n is not None]
        promised(answered == sorted(answered) and until(lambda: count(c) == sent, 60), f"G4: {count(c)} rows for {sent}, or a count went back")
        stop_all(c), start_all(c), promised(answers(c) and values(c) == list(range(sent)), f"G4: after a restart, {c.call('/v1/status')}")


@scenario
def earlier_release():
    """N8: the finish waits for every node, whether it is old, dead or paused, and then no role starts with the old binary."""
    with OldCluster(V0_3_1, *SMALL) as c:
        c.create("t", {"n": "long"}), c.append("t", events(0, 5))
        finish = lambda: c.call("/v1/upgrade/finish", b"")[0]
        c.switch(BINARY)
        for role in "log", "server", "ingester":
            node = c.role(role)[-1]
            c.switch(released(V0_3_1), [node]), promised(finish() != 200, f"N8: finished just after an old {role} got ready")
            c.signal(node, signal.SIGKILL), time.sleep(4), promised(finish() != 200, f"N8: finished beside a dead old {role}")
            c.restart(node), time.sleep(3), c.signal(node, signal.SIGSTOP), time.sleep(10), promised(finish() != 200, f"N8: finished beside a paused {role}"), c.signal(node, signal.SIGCONT)
        need(until(lambda: finish() == 200, 60), "the upgrade could not be finished")
        for node in c.nodes:
            c.signal(node, signal.SIGKILL), time.sleep(0.5)
            old = c.spawn([released(V0_3_1), *node["argv"][1:]])
            promised(until(lambda: old.poll(), 60), f"N8: the old binary runs as {node['name']} after the finish"), old.kill(), old.wait(), c.restart(node), answers(c)
        promised(values(c) == list(range(5)), f"N8: the rows are {values(c)}")


@scenario
def limits():
    """L6: the cluster's 64. M5: --spill-disk. M8: a stalled reader. E8: a record's work. F13: a store that refuses deletions."""
    with Cluster("--threads", "2", "--memory", "2GiB", "--garbage-grace", "20s", token="t" * 40) as c:
        c.create("t", {"n": "long", "s": "string"}), c.load("t", [{"__time": TODAY + n, "n": n, "s": f"{n:0100}"} for n in range(150_000)])
        with socket.socket() as reader:
            body = json.dumps({"query": "SELECT s FROM t"})
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096), reader.connect(("127.0.0.1", 8888))
            reader.sendall(f"POST /v1/sql HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {c.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            need(b" 200 " in reader.recv(20), "the large query failed")
            is_held = lambda: "pid=" in sh(f"ss -Htnp 'sport = :8888 and dport = :{reader.getsockname()[1]}'")
            need(is_held(), "the reply fitted in the socket"), promised(until(lambda: not is_held(), 100, 1), "M8: a stalled reader keeps its connection for 100 s")
        c.create("costly", {"n": "long", "s": {"type": "string", "stored": False}, "m": {"type": "boolean", "as": "REGEXP_LIKE(s, '(a|b){200}c')"}}, source={"partitions": 1})
        c.append("costly", [{"__time": now_ms(), "n": n, "s": "ab" * n} for n in (5, 500_000, 6)])
        promised(until(lambda: values(c, "costly") == [5, 6] and status_of(c, "costly").get("rejected") == 1), f"E8: beside a costly record, the rows are {values(c, 'costly')}")
        c.cli("table", "drop", "costly", "--yes")
        tokens = [c.call("/v1/users", {"name": f"u{i}"})[1]["token"] for i in range(5)]
        [c.call(f"/v1/users/u{i}/grants", dict(table="t", rights=["read"])) for i in range(5)]
        slow = dict(query="SELECT COUNT(*) FROM t a, t b WHERE (a.n * b.n) % 1009 = 7")
        with concurrent.futures.ThreadPoolExecutor(10) as pool:
            started = list(pool.map(lambda token: c.call("/v1/queries", slow, token), tokens * 14))
        states = collections.Counter(c.call(f"/v1/queries/{reply['id']}")[1]["state"] if status == 202 else status for status, reply in started)
        [c.call(f"/v1/queries/{reply['id']}", method="DELETE") for status, reply in started if status == 202]
        promised(states == {"running": 64, 429: 6}, f"L6: 70 queries gave {states}")
        segments = f"{c.dir}/c/deep/segments"
        pinned = [file for file in files_in(segments) if not sh(f"mount --bind {file} {file}")]  # A mount point cannot be deleted.
        c.cli("table", "drop", "t", "--yes")
        problems = lambda: str(c.call("/v1/status")[1].get("problems"))
        promised(until(lambda: "cannot delete" in problems(), 120), f"F13: the problems are {problems()}")
        [sh(f"umount {file}") for file in pinned]
        promised(until(lambda: "cannot delete" not in problems() and not files_in(segments), 180), f"F13 D8: the problems stay {problems()}, with {len(files_in(segments))} files")
    for disk, fits in ("1GiB", True), ("1MiB", False):
        with Cluster("--threads", "2", "--memory", "2GiB", "--scan-memory", "48MiB", "--node-memory", "8MiB", "--spill-disk", disk) as c:
            c.create("t", {"s": "string"}), c.cli("load", "t", c.file("t.csv", "__time,s\n" + "".join(f"{TODAY - n * 500},{n % 1_400_000 * 7919:060}\n" for n in range(1_500_000))))
            status, reply = c.sql("SELECT k, COUNT(*) FROM (SELECT s, COUNT(*) AS k FROM t GROUP BY 1) GROUP BY 1 ORDER BY 1", timeout_ms=110_000)
            promised(reply.get("rows") == [[1, 1_300_000], [2, 100_000]] if fits else reply.get("code") == "too_large", f"M5: with a --spill-disk of {disk}, {status} {reply}")


def main():
    for name in sys.argv[1:] or SCENARIOS:
        print(name, flush=True)
        SCENARIOS[name]()


run(main)
