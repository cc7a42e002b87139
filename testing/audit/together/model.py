"""The right answers, from DuckDB. Every row that was ever sent is kept, with the offsets and the changes between which it shows."""

import collections
import hashlib
import json

import duckdb
import pyarrow

from .questions import IN_DUCKDB, QUESTIONS, VIEW
from .tables import WITHIN_MS

NEVER = 2**62
MACROS = "CREATE MACRO MILLIS_TO_TIMESTAMP(n) AS epoch_ms(n::BIGINT); CREATE MACRO TIMESTAMP_TO_MILLIS(t) AS epoch_ms(t)"
# The saved offsets of both topics, and how many changes each thing has had.
State = collections.namedtuple("State", "events campaigns changed_events changed_names changed_view")


def canonical(rows):
    """The same for every protocol and order of rows. Of many rows, only a digest is kept."""
    lines = sorted("|".join(map(str, row)) for row in rows)
    return lines if len(lines) < 1000 else [f"{len(lines)} rows", hashlib.sha256("\n".join(lines).encode()).hexdigest()]


def records(path):
    with open(path) as file:
        yield from map(json.loads, file)


def events(path):
    """The valid rows, with the repeats marked."""
    stored = collections.defaultdict(list)
    for it in records(path):
        row, part = it["row"], it["part"]
        if row["cost"] != "bad":
            key = part, row["tenant"], row["id"]
            is_repeat = row["id"] is not None and any(abs(it["logged"] - stamp) <= WITHIN_MS for stamp in stored[key])
            if not is_repeat:
                stored[key].append(it["logged"])
            yield row | {"part": part, "place": it["place"], "is_repeat": is_repeat}


def campaigns(path):
    """Each row that was once a winner, with the place of the record that ended that."""
    rows, winners = [], {}
    for it in records(path):
        row, former = it["row"], winners.get(it["key"])
        if row and former and row["revision"] < former["revision"]:
            continue
        if former:
            former["until"] = min(former["until"], it["place"])
        if row:
            rows.append(row | {"part": it["part"], "place": it["place"], "until": NEVER})
            winners[it["key"]] = rows[-1]
    return rows


def build(directory, names, changes):
    """Writes the database. Returns its path, and the number of repeats."""
    path = directory / f"{names['events']}.duckdb"
    path.unlink(missing_ok=True)
    with duckdb.connect(path, config={"threads": 1}) as db:
        for name, read in ("events", events), ("campaigns", campaigns):
            db.register(f"sent_{name}", pyarrow.Table.from_pylist(list(read(directory / f"{names[name]}.ndjson"))))
        db.execute(f"""{MACROS}; CREATE TABLE all_campaigns AS FROM sent_campaigns WHERE op <> 'd';
            CREATE TEMP TABLE events AS SELECT * REPLACE (epoch_ms(__time) AS __time), 0 AS born, {NEVER} AS gone FROM sent_events;
            CREATE TEMP TABLE names (region BIGINT, name VARCHAR, born BIGINT, gone BIGINT)""")
        for thing in "events", "names":
            for count, change in enumerate(changes[thing], 1):
                db.execute(f"UPDATE {thing} SET gone = {count} WHERE gone = {NEVER} AND {change.get('hides', 'FALSE')}")
                if rows := change.get("adds", "").format(events=f"(FROM events WHERE gone = {NEVER})"):
                    loaded = ", 0 AS part, -1 AS place, FALSE AS is_repeat" * (thing == "events")
                    db.execute(f"INSERT INTO {thing} BY NAME SELECT *, {count} AS born, {NEVER} AS gone {loaded} FROM ({rows})")
        db.execute("CREATE TABLE all_events AS FROM events ORDER BY tenant, __time; CREATE TABLE all_names AS FROM names")
        return path, db.execute("SELECT COUNT(*) FROM events WHERE is_repeat").fetchone()[0]


class Model:
    def __init__(self, path, raw, views):
        self.db, self.raw, self.views = duckdb.connect(path, read_only=True, config={"threads": 1}), raw, views

    def sql(self, answer, state):
        own = "TRUE" if answer["own"] is None else f"e.tenant = {answer['own']}"
        words = {name: name for name in ("events", "campaigns", "names")} | {"view": "spend", "raw": self.raw, "own": own}
        row_filter = "TRUE" if answer["tenant"] is None else f"tenant = {answer['tenant']}"
        query = (QUESTIONS | IN_DUCKDB)[answer["asked"]].format(number=answer["number"], **words)
        return f"""WITH
            events AS NOT MATERIALIZED (FROM all_events WHERE {row_filter} AND NOT is_repeat AND place < {list(state.events)}[part + 1]
                AND born <= {state.changed_events} AND gone > {state.changed_events}),
            campaigns AS NOT MATERIALIZED (FROM all_campaigns WHERE {row_filter} AND place < {list(state.campaigns)}[part + 1]
                AND until >= {list(state.campaigns)}[part + 1]),
            names AS (FROM all_names WHERE born <= {state.changed_names} AND gone > {state.changed_names}),
            spend AS ({VIEW.format(number=self.views[state.changed_view - 1]["number"], **words)})
            FROM ({query})"""

    def run(self, sql):
        return canonical(self.db.execute(sql).fetchall())

    def answer(self, answer, state, flaw=("", "")):
        return self.run(self.sql(answer, state).replace(*flaw).replace("NOW()", f"TIMESTAMP '{answer.get('now')}'"))
