"""Whatever becomes of a folder's loaded objects, no row counts twice, no change is undone, and new rows can be loaded.

Promise: docs/guides/lake.md: if loaded objects have gone and new ones have come, the load stops and asks for a flag.
Cause: 0.4.1 compared rows to tell a compaction from new events. Each case below fooled one version of that, in one way or the other.
Right: each load has the outcome that its case names. A refusal changes nothing, and after a load the table has exactly its model's rows.
"""
import datetime
import io
import json
import os

import duckdb
import pandas
import pyarrow
import pyarrow.parquet
from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, promised, run

# LOADS needs no flag. The other two are refused: after NEW, --allow-repeats loads the rows, and after OLD they stay out.
LOADS, NEW, OLD = "loads", "new", "old"
DAY = "2026-01-01"
PLAIN = {"__time": "timestamp", "id": "long", "state": "string"}
TIMELESS = {"id": "long", "state": "string"}
MANY = 1_100_000


def events(ids, state="open", **more):
    return [{"__time": DAY, "id": it, "state": state, **more} for it in ids]


def states(*pairs, **more):
    return [{"__time": DAY, "id": id, "state": state, **more} for id, state in pairs]


def snapshot(day, first="on", **more):
    return states((1, first), (2, f"day {day}"), (3, "on"), **more)


def encoded(name, rows):
    if name.endswith(".json"):
        return lines(rows)
    if name.endswith(".csv"):
        return pandas.DataFrame(rows).to_csv(index=False).encode()
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), out := io.BytesIO(), row_group_size=100_000)
    return out.getvalue()


class Folder:
    """A table, its folder, and the ids and states that the table must have."""
    count = 0

    def __init__(self, columns=PLAIN, flags=(), **settings):
        Folder.count += 1
        self.name, self.flags, self.settings, self.model = f"t{Folder.count}", flags, settings, []
        self.dir = f"{self.bucket.dir}/{self.name}"
        self.define("create", columns)

    def define(self, verb, columns, **settings):
        self.settings |= settings
        columns = [{"name": name, **(it if isinstance(it, dict) else {"type": it})} for name, it in columns.items()]
        self.c.cli("table", verb, "-", *["--yes"] * (verb == "update"), stdin=json.dumps({"name": self.name, "columns": columns, **self.settings}))

    def command(self, place, *flags):
        return self.c.cli("load", self.name, f"s3://baton/{self.name}/{place}", "--holds=events", *self.flags, *flags, check=False)

    def check(self, done):
        rows = [[it["id"], it.get("state")] for it in self.model]
        rows = list(dict(rows).items()) if "key" in self.settings else rows
        wanted = {}
        for id, state in rows:
            count, total = wanted.get(state, (0, 0))
            wanted[state] = count + 1, total + id
        found = {state: tuple(rest) for state, *rest in self.c.rows(f"SELECT state, COUNT(*), SUM(id) FROM {self.name} GROUP BY 1")}
        promised(found == wanted, f"{self.name} has {found} for {wanted}: {said(done)}")

    def load(self, outcome, added, removed=(), place="", rows=None):
        """`added` has rows or bytes by name, and `removed` may be "all". `rows` are those of the bytes."""
        if removed == "all":
            removed = [os.path.relpath(f"{folder}/{it}", self.dir) for folder, _, names in os.walk(self.dir) for it in names]
        for name in removed:
            os.remove(f"{self.dir}/{name}")
        for name, content in added.items():
            self.bucket.put(f"{self.name}/{name}", content if isinstance(content, bytes) else encoded(name, content))
        done = self.command(place)
        if outcome != LOADS:
            names_ways_out = "has lost" in done.stderr and "--replace" in done.stderr and "--allow-repeats" in done.stderr
            promised(done.returncode == 1 and names_ways_out, f"{self.name} did not refuse {list(added)}: {said(done)}")
            self.check(done)
        if outcome != OLD:
            done = done if outcome == LOADS else self.command(place, "--allow-repeats")
            promised(done.returncode == 0, f"{self.name} did not load {list(added)}: {said(done)}")
            self.model += rows or [row for it in added.values() for row in it]
            self.check(done)
        return self

    def inbox(self, *loads):
        """Loads each set of objects, which have taken the place of all earlier ones."""
        for number, added in enumerate(loads):
            added = added if isinstance(added, dict) else {f"{len(self.model)}-{number}.json": added}
            self.load(NEW if self.model else LOADS, added, "all")
        return self

    def growing(self, *loads):
        for number, rows in enumerate(loads):
            self.load(LOADS, {f"{number}.json": rows})
        return self

    def insert(self, id, state):
        self.c.cli("sql", f"INSERT INTO {self.name} (id, state) VALUES ({id}, '{state}')")
        self.model += states((id, state))
        return self

    def compacted(self, source, select="*"):
        duckdb.sql(f"COPY (SELECT {select} FROM '{self.dir}/{source}') TO '{self.dir}/all.parquet'")
        return self.load(OLD, {}, [source])


def keyed(columns=TIMELESS, **settings):
    return Folder(columns, key=["id"], **settings)


def reorganised_objects():
    for flags in [], ["--on-client"]:
        for outcome, removed, added in [
            (OLD, ["1.json"], {"new/1.json": events(range(100, 200))}),
            (OLD, "all", {f"{part}.parquet": events(range(299 - part, -1, -2)) for part in (0, 1)}),
            (OLD, ["2.json"], {"d.parquet": events(range(200, 2600))}),
            (NEW, "all", {"d.json": events(range(300, 400))}),
            (LOADS, [], {"d.json": events(range(100))}),
        ]:
            folder = Folder(flags=flags).growing(*(events(range(it, it + 100)) for it in (0, 100, 200))).load(outcome, added, removed, "*")
            if outcome == OLD:
                done = folder.command("*", "--replace", "all")
                folder.model = [row for name, rows in added.items() for row in rows]
                folder.model += [row for it in range(3) if removed != "all" and f"{it}.json" not in removed for row in events(range(100 * it, 100 * it + 100))]
                folder.check(done)
            # The flag was needed only once.
            folder.load(LOADS, {"later.json": events([9000])}, place="*")


def other_addresses():
    places = [("*.json", "*.parquet"), ("*.json", ""), ("", "all-*"), ("part-*.json", "all-*.parquet"), ("part-0.json", "")]
    for before, after in places:
        for outcome, removed in (OLD, ["part-0.json"]), (LOADS, []):
            Folder().load(LOADS, {"part-0.json": events(range(4))}, place=before).load(outcome, {"all-0.parquet": events(range(4))}, removed, after)
    for before, after in ("", "a/"), ("a/", ""), ("a/", "a/*"):
        Folder().load(LOADS, {"a/0.json": events([1])}, place=before).load(OLD, {"a/all.json": events([1])}, ["a/0.json"], after)
    Folder().load(LOADS, {"a/0.json": events([1]), "ab/0.json": events([2])}).load(LOADS, {"a/1.json": events([3])}, ["ab/0.json"], "a/")
    keyed(PLAIN).growing(events(range(4)), events([1], "paid")).load(OLD, {"all.parquet": events(range(4))}, ["0.json"], "*.parquet")
    for pattern in "{day}-{part}.json", "{part}-{day}.json", "{part}.{day}.json":
        folder = keyed()
        for day in range(3):
            parts = {pattern.format(day=day, part=part): rows for part, rows in {"eu": snapshot(day), "us": events([4, 5])}.items()}
            folder.load(NEW if day else LOADS, parts, "all", pattern.format(day=day, part="*"))


def replaced_days():
    def day(number, *ids):
        return events(ids, __time=f"2026-01-0{number}")

    for place in "1/", "1/*.json":
        folder = Folder().load(LOADS, {"1/a.json": day(1, 1)}).load(LOADS, {"2/a.json": day(2, 2)})
        folder.load(OLD, {"1/all.json": day(1, 1), "2/all.json": day(2, 2)}, "all")
        folder.check(done := folder.command(place, "--replace", "2026-01-01/2026-01-02"))
        folder.load(OLD, {})
        folder.check(folder.command(place.replace("1", "2"), "--replace", "2026-01-02/2026-01-03"))
        folder.load(LOADS, {"3/a.json": day(3, 3)})
        folder.c.cli("table", "rollback", "--yes", folder.name, (done.stdout + done.stderr).split("at version ")[1].split()[0])
        folder.load(OLD, {})


def changed_definitions():
    columns = {
        **PLAIN, "amount": "long", "domain": {"type": "string", "from": "site.domain"}, "city": {"type": "string", "as": "LOWER(city)"},
        "gross": {"type": "long", "as": "gross * 2"}, "number": {"type": "long", "from": "idd"},
    }
    tripled = {**columns, "gross": {"type": "long", "as": "gross * 3"}}
    without_domain = {name: it for name, it in columns.items() if name != "domain"}
    later = {**columns, "__time": {"type": "timestamp", "as": "__time + INTERVAL '1' HOUR"}}
    fields = {"amount": 7, "site": {"domain": "a.org", "page": "/a"}, "city": "Leeds", "town": "York", "gross": 7, "note": "a"}
    for changed, settings, select in [
        (columns, {}, "*"), ({**columns, "note": "string"}, {}, "*"), ({**columns, "amount": "double"}, {}, "*"),
        (dict(reversed(columns.items())), {}, "*"), (without_domain, {}, "* EXCLUDE (site)"),
        (tripled, {}, "* REPLACE ('b' AS note)"), (tripled, {}, "*, NOW() AS compacted_at"),
        (tripled, {}, "* REPLACE (LOWER(city) AS city)"), (tripled, {}, "* REPLACE (gross + 1 AS gross)"),
        ({**columns, "number": {"type": "long", "from": "id"}}, {}, "* EXCLUDE (note)"),
        ({**columns, "number": {"type": "long", "from": "id"}}, {}, "* REPLACE ({'domain': site.domain, 'page': '/b'} AS site)"),
        ({**columns, "domain": {"type": "string", "from": "town"}}, {}, "* EXCLUDE (site)"),
        (later, {}, "* REPLACE ('b' AS note)"), (columns, {"source": {"where": "id > 0"}}, "* REPLACE ('b' AS note)"),
    ]:
        folder = Folder(columns).growing(events(range(1, 11), **fields))
        folder.define("update", changed, **settings)
        folder.compacted("0.json", select).load(NEW, {"1.json": events(range(11, 21), **fields)}, "all")
    midnight = datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)
    for old, new in ("json", "parquet"), ("parquet", "csv"), ("csv", "json"):
        def rows(ids, ending):
            return events(ids, price=0.5, gross=1, __time=midnight if ending == "parquet" else DAY)

        folder = Folder({**PLAIN, "gross": columns["gross"]}).load(LOADS, {f"a.{old}": rows(range(100), old)})
        folder.define("update", {**PLAIN, "gross": tripled["gross"]})
        folder.load(OLD, {f"b.{new}": rows(range(199, -1, -1), new)}, "all").load(NEW, {f"b.{new}": rows(range(100, 200), new)})


def rewritten_values():
    for values in [[{"sku": "a"}], [{"sku": "b", "coupon": "x"}]], [[{"price": 2}], [{"price": 2.5}]]:
        Folder({**PLAIN, "v": "json"}).growing([row for id, v in enumerate(values) for row in events([id], v=v)]).compacted("0.json")
    for name, cells in ("v", ["10:00", "11:30"]), ("v", ["yes", "no"]), ("v", ['""', "a"]), ("", ["0", "1"]):
        text = f"{name},__time,id,state\n" + "".join(f"{it},{DAY},{id},open\n" for id, it in enumerate(cells))
        Folder({**PLAIN, "v": "string"}).load(LOADS, {"a.csv": text.encode()}, rows=events([0, 1])).compacted("a.csv")
    old, respelled = (f"__time,id,state,price\n{DAY},1,{cells}\n".encode() for cells in ("true,1.50", "True,1.5"))
    Folder({**PLAIN, "price": "double"}).load(LOADS, {"0.csv": old}, rows=events([1], "true")).load(OLD, {"all.csv": respelled}, "all")
    folder = Folder().load(LOADS, {f"{it}.parquet": pandas.DataFrame(events([it])).rename_axis("row").to_parquet() for it in (1, 2)}, rows=events([1, 2]))
    folder.load(OLD, {"all.parquet": pandas.read_parquet(folder.dir).to_parquet()}, "all")
    for labels in ("1.1", "1.10"), ("007", "7"), ("NA", None):
        Folder().inbox(*(events([1], it) for it in labels))


def old_changes():
    opened, paid = states((1, "open"), (2, "open")), states((1, "paid"))
    for columns in PLAIN, TIMELESS:
        keyed(columns).growing(opened, paid).load(OLD, {"week.json": (opened + paid)[::-1]}, "all")
        keyed(columns).growing(opened + paid).load(OLD, {"resorted.json": (opened + paid)[::-1]}, "all")
        keyed(columns).growing(opened).load(OLD, {"1.json": paid, "archive/0.json": opened}, ["0.json"])
        keyed(columns).inbox(opened, paid).load(OLD, {"mixed.json": states((2, "open"), (4, "open"), (1, "open"))}, "all")
        keyed(columns).inbox(opened[:1], opened[1:], paid).load(OLD, {"joined.json": opened}, "all")
    days = states((1, "open"), (3, "open")), states((2, "open"), (4, "open")), states((3, "paid"), (5, "open"))
    keyed().growing(*days).load(OLD, {"part-0.json": events([1, 2]), "part-1.json": events([3, 4])}, ["0.json", "1.json"])
    deleting = keyed(PLAIN, deleted="state = 'gone'").growing(opened[:1], opened[1:])
    deleting.bucket.put(f"{deleting.name}/2.json", lines(paid + states((2, "gone"))))
    deleting.model = paid
    deleting.check(deleting.command(""))
    deleting.load(OLD, {"all.json": opened}, ["0.json", "1.json"])
    for later in 1, 2:
        versioned = keyed({**PLAIN, "changed": "long"}, version="changed").growing(events([1], changed=1), events([1], "paid", changed=later))
        versioned.load(OLD, {"all.json": events([1], changed=1)}, ["0.json"])


def new_changes():
    for first in states((1, "on"), (2, "on")), states((1, "on")):
        for columns in TIMELESS, {**TIMELESS, "note": "string"}:
            folder = keyed().inbox(first, states((1, "off"), (3, "on")))
            folder.define("update", columns)
            folder.inbox(states((4, "on"), (1, "on"), (5, "on")), {"a.json": events([1, 5]), "b.json": events([2, 6])})
    for loads in [[[1]], [[2, 1]], [[3, 2, 1]], [[4, 3, 2]]], [[[1, 3], [2, 4]], [[1, 3], [2, 4, 6]]], [[[1, 3]], [[2, 4]], [[1, 3, 2, 4], [6]]]:
        objects = ({f"{number}-{part}.json": events(ids, changed=1) for part, ids in enumerate(it)} for number, it in enumerate(loads))
        keyed({**PLAIN, "changed": "long"}, version="changed").inbox(*objects)


def snapshots():
    for columns in PLAIN, TIMELESS:
        days = [snapshot(day, first) for day, first in enumerate("aaabaa")]
        folder = keyed(columns).inbox(*days[:2])
        folder.c.cli("sql", f"INSERT INTO {folder.name} SELECT * FROM {folder.name} WHERE id = 3")
        folder.inbox(*days[2:])
        for rows in days[0], days[0] + days[1], days[4] + days[3] + days[0], days[1][::-1]:
            folder.load(OLD, {"old.json": rows}, "all")
    budgeted = {"id": "long", "budget": "long", "state": "string"}
    for firsts, changed in [("abc", budgeted), ("aaa", budgeted), ("aaa", TIMELESS), ("aaa", {**budgeted, "budget": "double"}), ("aaa", {"id": "long", "name": "string", **budgeted})]:
        folder = keyed(budgeted).growing(*(snapshot(day, first, budget=5) for day, first in enumerate(firsts)))
        folder.define("update", changed)
        folder.load(OLD, {"archive/0.json": snapshot(0, firsts[0], budget=5)}, ["0.json"])
    keyed().inbox(snapshot(0), {"1.json": snapshot(1), "2.json": snapshot(2)}, snapshot(3)).insert(2, "paid").load(OLD, {"last.json": snapshot(3)}, "all")
    keyed().inbox(*(events(range(2, 4 + day)) for day in range(4)))
    folder = keyed().growing(snapshot(0), snapshot(1))
    folder.define("update", {**TIMELESS, "note": "string"})
    for day in 2, 3:
        folder.load(NEW, {f"{day}.json": snapshot(day, note="new")}, [f"{day - 2}.json"])


def large_objects():
    """The refusal comes before any part is read, so it matters neither how an object is cut nor which brokers die."""
    old = [{"id": it, "state": "open"} for it in range(MANY)]
    content = encoded(".parquet", old)
    for flags in [], ["--on-client"]:
        keyed(flags=flags).inbox(events([1, MANY - 1]), events([0, 1], "paid")).load(OLD, {"all.parquet": content}, "all")
    new = old[:5] + [{"id": 5, "state": "paid"}] + old[7:]
    keyed().load(LOADS, {"0.parquet": content}, rows=old).inbox({"1.parquet": new}).load(OLD, {"archived.parquet": content}, "all")


def main():
    with Cluster(*SMALL, "--servers", "2", "--ingesters", "1") as c:
        Folder.c, Folder.bucket = c, Bucket(c)
        for cases in reorganised_objects, other_addresses, replaced_days, changed_definitions, rewritten_values, old_changes, new_changes, snapshots, large_objects:
            print(cases.__name__, flush=True)
            cases()


run(main)
