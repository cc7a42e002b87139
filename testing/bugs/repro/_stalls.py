"""What promise_under_stalls.py asks, and the judge of its record."""
import bisect
import collections
import copy
import functools
import itertools
import re
import zoneinfo

import duckdb
import pandas
from harness import *

STALL_SECONDS, FRESH_SECONDS = 21, 15
CLOCK_SLACK = 0.002  # `fresh_to` is in whole milliseconds.
QUIET_EVENTS, QUIET_OFFSET = 54_320, r"(?<![\w.:-])54[34]\d\d(?![\w.])"  # An offset of `quiet` can be recognised in any text.
ZONES = ["UTC", "Europe/Berlin", "America/New_York"]
CLOCK_CHANGES = [round(datetime.datetime.fromisoformat(f"2025-{day}T00:00Z").timestamp()) * 1000 for day in ("03-09", "03-30", "10-26", "11-02")]
COLUMNS = {"p": "long", "n": "long", "k": "long", "v": "long", "owner": "string"}
TABLES = ["facts", "topic", "quiet", "idle", "past", "dim"]
CENSUS = "SELECT '{0}' AS tbl, p, MAX(n) AS m, COUNT(*) AS c, SUM(v) AS s FROM {0} GROUP BY 1, 2"
CENSUSES = [CENSUS.format(table) for table in TABLES[:4]] + [" UNION ALL ".join(map(CENSUS.format, TABLES[:4]))]
JOINS = [  # {f} and {t} keep to events that are known to be saved, where an answer names no offsets.
    "SELECT d.v, COUNT(*), SUM(f.v) FROM facts f JOIN dim d ON f.k = d.k WHERE {f} GROUP BY 1",
    "SELECT d.v, f.owner, COUNT(*), COUNT(d.k), SUM(f.v), MIN(f.v) FROM facts f LEFT JOIN dim d ON f.k = d.k WHERE {f} GROUP BY 1, 2",
    "SELECT d.v, SUM(f.v * d.n), SUM(d.n), COUNT(DISTINCT f.k) FROM facts f JOIN dim d ON f.k = d.k AND f.owner = d.owner WHERE {f} AND d.v < 3 GROUP BY 1",
    "SELECT d.k, COUNT(f.v), MAX(f.v) FROM dim d LEFT JOIN (SELECT * FROM facts f WHERE {f}) f ON f.k = d.k GROUP BY 1",
    "SELECT COUNT(*), SUM(v) FROM facts f WHERE {f} AND k IN (SELECT k FROM dim WHERE v = 1)",
    "SELECT owner, COUNT(*) FROM topic t WHERE {t} AND k NOT IN (SELECT k FROM dim WHERE v = 2) GROUP BY 1",
    "SELECT owner, SUM(v) FROM topic t WHERE {t} AND NOT EXISTS (SELECT 1 FROM dim d WHERE d.k = t.k) GROUP BY 1",
    "SELECT d.v, COUNT(*), SUM(t.v) FROM topic t JOIN dim d ON t.k = d.k WHERE {t} AND t.v % 40 IN (SELECT k FROM dim WHERE v > 1) GROUP BY 1",
    "SELECT a.v, b.v AS w, COUNT(*) FROM facts f JOIN dim a ON f.k = a.k JOIN dim b ON f.v % 40 = b.k WHERE {f} GROUP BY 1, 2",
    "SELECT d.k, SUM(f.v) AS s FROM facts f JOIN dim d ON f.k = d.k WHERE {f} GROUP BY 1 ORDER BY s DESC, 1 LIMIT 5",
    "SELECT v, COUNT(*) FROM dim WHERE k IN (SELECT k FROM facts f WHERE {f} AND v < 20) GROUP BY 1",
    "SELECT COUNT(*), SUM(v) FROM facts f WHERE {f} AND v IN (SELECT v FROM topic t WHERE {t} AND k = 3)",
    "SELECT d.v, COUNT(*), SUM(o.v) FROM past o JOIN dim d ON o.k = d.k GROUP BY 1",
    "SELECT owner, SUM(v) FROM past WHERE k IN (SELECT k FROM dim WHERE v < 2) GROUP BY 1",
    "SELECT d.v, {day_length}, COUNT(*) FROM facts f JOIN dim d ON f.k = d.k WHERE {f} GROUP BY 1, 2",
    "SELECT {day_number}, COUNT(*), SUM(f.v) FROM facts f JOIN dim d ON {same_date} AND f.k = d.k WHERE {f} GROUP BY 1"]  # Not on Druid's route.
ROUTES = ["/v1/status", "/metrics", "/v1/tables", *(f"/v1/tables/quiet{rest}" for rest in ("", "/offsets", "/timeline", "/advice", "?tuned_layout=true"))]
PROBES = [f"SELECT * FROM sys.{name}" for name in ["partitions", "segments", "masks", "jobs", "ingestion", "rejected", "skips", "queries", "tuning", "query_log"]]
PROBES += [f"{verb} SELECT COUNT(*) FROM quiet q{rest}" for verb in ("", "EXPLAIN", "EXPLAIN ANALYZE") for rest in ("", " WHERE k IN (SELECT k FROM idle)")]
PROBES += [f"{verb} SELECT COUNT(*) FROM idle WHERE k IN (SELECT k FROM quiet)" for verb in ("", "EXPLAIN ANALYZE")]
FILTERED = set(TABLES) - {"idle"}
tables_of = lambda question: set(re.findall(rf"(?:FROM|JOIN) ({'|'.join(TABLES)})\b", question))
seconds_of = lambda text: datetime.datetime.fromisoformat(text).timestamp()


def spell(ask, duck=False):
    zone, below = ZONES.index(ask["zone"]), ask["below"]
    dates = {"day_length": "TIMESTAMP_TO_MILLIS(f.__time + INTERVAL '1' DAY) - TIMESTAMP_TO_MILLIS(f.__time)",
                 "day_number": "CAST(f.__time AS DATE) + 7 - DATE '1970-01-08'", "same_date": "CAST(f.__time AS DATE) = CAST(d.__time AS DATE)"}
    if duck:
        dates = {"day_length": f"f.length{0 if ask['by'] == 'druid' else zone}", "day_number": f"f.day{zone}", "same_date": f"f.day{zone} = d.day{zone}"}
    return ask["question"].format(f=f"f.n < {below['facts']}" if below else "TRUE", t=f"t.n < {below['topic']}" if below else "TRUE", **dates)


class Judge:
    def __init__(self, record):
        self.of, self.seen, self.db = collections.defaultdict(list), collections.Counter(), duckdb.connect(config={"threads": 1})
        [self.of[entry["kind"]].append(entry) for entry in sorted(record, key=lambda entry: entry["end"])]
        for table in TABLES:
            rows = [row for entry in self.of["rows"] if entry["table"] == table for row in entry["rows"]]
            frame = pandas.DataFrame(rows or [{**row, "state": i} for i, state in enumerate(self.of["state"]) for row in state["dim"]]).astype({"k": "Int64"})
            for i, zone in enumerate(ZONES if table in ("facts", "dim") else []):
                local = [datetime.datetime.fromtimestamp(ms // 1000, zoneinfo.ZoneInfo(zone)) for ms in frame["__time"]]
                frame[f"day{i}"] = [(at.date() - datetime.date(1970, 1, 1)).days for at in local]
                frame[f"length{i}"] = [round((at + datetime.timedelta(days=1)).timestamp() - at.timestamp()) * 1000 for at in local]
            self.db.from_df(frame).create(f"all_{table}")
        self.appends, self.offsets = collections.defaultdict(list), collections.defaultdict(list)
        for append in self.of["append"]:
            self.appends[append["table"], append["p"]].append(append)
            self.offsets[append["table"], append["p"]] += append["offsets"]
        self.rows = functools.cache(lambda query: sorted(map(list, self.db.execute(query).fetchall()), key=str))
        self.censuses = [a for a in self.of["answer"] if a["status"] == 200 and a["question"] == CENSUSES[-1] and (a["user"], a["by"]) == ("admin", "v1")]

    def counted(self, ask):
        """For each partition, the number below which the answer has the events, if it tells."""
        if ask["below"]:
            return None
        counted = {key: appends[0]["first"] for key, appends in self.appends.items()}
        if ask["question"] in CENSUSES:
            counted |= {(table, p): last + 1 for table, p, last, *_ in ask["reply"]["rows"] if p >= 0}
        for table, offsets in ask["reply"].get("as_of", {}).get("offsets", {}).items():
            counted |= {key: self.appends[key][0]["first"] + bisect.bisect_left(self.offsets[key], offset) for p, offset in offsets.items() if (key := (table, int(p))) in counted}
        return counted

    def logged(self, key, when):
        appends = self.appends[key]
        return appends[i - 1]["to"] if (i := bisect.bisect(appends, when - CLOCK_SLACK, key=lambda append: append["end"])) else 0

    def states(self, ask):
        """The states that may have held during the request, or the one of its version."""
        states, version = self.of["state"] + [{"end": 1e18, "version": 1e18}], ask["reply"].get("as_of", ask["reply"]).get("version")
        return [i for i, (state, later) in enumerate(itertools.pairwise(states)) if state["start"] <= ask["end"] and later["end"] >= ask["start"]
                and (version is None or (state["version"] <= version or state["doubt"]) and version < later["version"])]

    def expected(self, ask, state, counted):
        views = []
        for table in sorted(tables_of(ask["question"])):
            where = ["owner = 'a'" if ask["user"] == "ann" and table in FILTERED else "TRUE"] + [f"state = {state}"] * (table == "dim")
            where += [f"({deleted}) IS NOT TRUE" for deleted in self.of["state"][state]["deletions"] if table == "facts"]
            where += [f"(p != {p} OR n < {n})" for (name, p), n in (counted or {}).items() if name == table]
            views.append(f"{table} AS (SELECT * FROM all_{table} WHERE {' AND '.join(where)})")
        return self.rows(f"WITH {', '.join(views)} {spell(ask, True)}")

    def during(self, kind, ask):
        return next((period for period in self.of[kind] if period["start"] < ask["start"] and ask["end"] < period["end"]), None)

    def refusal(self, ask):
        code = ask["reply"].get("code")
        self.seen[f"refusals: {code or ask['status']}"] += 1
        if ask["status"] not in (None, 0, 429, 503, 504) and not ("past" in ask["question"] and re.search("rolled|summar", str(ask["reply"]))) or code == "internal":
            yield "A12", "an error that nothing explains"
        if code == "stale" and (ask["max_lag"] is None or ask["status"] not in (None, 503)):
            yield "A16", "refused as stale without a limit, or with another status than 503"
        elif code == "stale" and ask["max_lag"] > FRESH_SECONDS * 1000 and self.during("calm", ask):
            yield "A17", "refused as stale just after every broker was fresh"

    def freshness(self, ask, counted):
        tables, stale = tables_of(ask["question"]), {entry["table"]: seconds_of(entry["fresh_to"]) for entry in ask["reply"]["stale"]}
        at_most = counted or next((self.counted(later) for later in self.censuses if later["start"] > ask["end"]), {})
        limit = -1 if ask["max_lag"] is None else ask["start"] - ask["max_lag"] / 1000
        for key, n in at_most.items():
            if key[0] in tables and n < (right := self.logged(key, stale.get(key[0], ask["start"] - FRESH_SECONDS))):
                yield "A16", f"it has {key} below {n} at most, but says that it is as fresh as {right}"
            elif key[0] in tables and n < (right := self.logged(key, limit)):
                yield "A16 A18", f"it has {key} below {n} at most, but its limit needs {right}"
        if any(table not in tables or not limit - CLOCK_SLACK <= fresh_to <= ask["end"] - FRESH_SECONDS + CLOCK_SLACK for table, fresh_to in stale.items()):
            yield "A16", "it lists a table that it did not read, that is fresh, or that is beyond its limit"
        if stale.keys() - {"dim", "past"} and self.during("calm", ask):
            yield "A17", "stale just after every broker was fresh"
        if stale:
            self.seen.update([f"stale by {ask['by']}"] + [f"stale in {stall['what']}" for stall in [self.during("stall", ask)] if stall])

    def answer(self, ask):
        """Yields each promise that this answer breaks."""
        reply, is_filtered = ask["reply"], ask["user"] == "ann" and FILTERED & tables_of(ask["question"])
        if is_filtered and (FILTERED & set(reply.get("as_of", {}).get("offsets", {})) or any(reply.get("stats", {}).values()) or re.search(QUIET_OFFSET, str({**reply, "rows": 0}))):
            yield "P12", "a user with a row filter got offsets or stats"
        if ask["status"] != 200:
            return (yield from self.refusal(ask))
        counted, right = self.counted(ask), None
        yield from self.freshness(ask, counted)
        if not reply.get("complete", True) or not reply.get("exact", True):
            yield "B5", "partial or estimated, unasked"
        earlier = counted and bisect.bisect(self.censuses, ask["start"], key=lambda census: census["end"])
        if earlier and any(counted[key] < n // 4 * 4 for key, n in self.counted(self.censuses[earlier - 1]).items() if key[0] in tables_of(ask["question"])):
            yield "A2", "it lacks events that an earlier answer had"
        if not any(sorted(map(list, reply["rows"]), key=str) == (right := self.expected(ask, state, counted)) for state in self.states(ask)):
            yield "A1 A3", f"it is the answer of no one version; the last possible gives {right}"
        kinds = {"answers": True, "answers with a row filter": is_filtered, "joins": ask["question"] in JOINS, "answers with a limit of 0": ask["max_lag"] == 0}
        self.seen.update(kind for kind, applies in kinds.items() if applies)

    def verdict(self):
        found = [(entry["promise"], entry["text"], {}) for entry in self.of["wrong"]] + [("P12", "an offset is shown", probe) for probe in self.of["probe"] if probe["shown"]]
        found += [("E2 E4", "an append got other offsets", a) for a in self.of["append"] if a["table"] != "topic" and a["offsets"] != list(range(a["first"], a["to"]))]
        return found + [(promise, text, ask) for ask in self.of["answer"] for promise, text in self.answer(ask)]

    def plants(self):
        """Spoils right answers in each way, and gives the ways that the judge overlooks."""
        def plant(fits, spoil, promise):
            asks = (copy.deepcopy(a) for a in reversed(self.of["answer"]) if a["status"] == 200 and fits(a))
            return any(promise in broken for a in asks for broken, _ in self.answer((spoil(a), a)[1]))
        is_stale, is_join = lambda a: a["reply"]["stale"], lambda a: a["question"] == JOINS[0] and a["reply"]["rows"]
        tried = {"a hidden stall": plant(is_stale, lambda a: a["reply"].update(stale=[]), "A16"),
                 "a hidden stall without offsets": plant(lambda a: is_stale(a) and a["below"], lambda a: a["reply"].update(stale=[]), "A16"),
                 "an ignored limit": plant(lambda a: not is_stale(a), lambda a: a.update(max_lag=0), "A18"),
                 "a former dimension": plant(is_join, lambda a: a["reply"].update(rows=self.expected(a, self.states(a)[0] - 1, self.counted(a))), "A3"),
                 "an ignored row filter": plant(lambda a: is_join(a) and a["user"] == "admin", lambda a: a.update(user="ann"), "A1"),
                 "a tenant's offsets": plant(lambda a: a["user"] == "ann", lambda a: a["reply"].update(note=f"at offset {QUIET_EVENTS}"), "P12")}
        return [name for name, found in tried.items() if not found]
