"""Other routes for a query than `/v1/sql`. Each gives a reply like that route's, or None if it cannot carry the query's options."""

import datetime
import json
import re

import psycopg

# Over PostgreSQL's protocol these have PostgreSQL's numbers, with which testing/bugs/repro/clients_postgres_numbers_differ.py compares them.
OTHER_FIELD = re.compile(r"\b(EXTRACT|DATE_PART)\s*\(\s*'?(EPOCH|SECOND|MILLISECOND|DOW)", re.IGNORECASE)
NUMERIC = re.compile(r"\b(SUM|EXTRACT|DATE_PART|FLOOR|CEIL|CEILING|ROUND|TRUNC|TRUNCATE|DIV)\s*\(", re.IGNORECASE)
ROUNDING = re.compile(r"/|\bSAFE_DIVIDE\b", re.IGNORECASE)


def as_in_json(value: object) -> object:
    if isinstance(value, (list, tuple)):
        return [as_in_json(it) for it in value]
    if isinstance(value, datetime.datetime) and value.tzinfo:
        return value.astimezone(datetime.UTC).replace(tzinfo=None)
    return value


def prepared(cluster, query, direct: dict) -> dict | None:
    """The second execution of a named statement, over PostgreSQL's protocol. Its parameters are `$1` and so on, never `?`.

    A query that may mean something else there is read through a view, which keeps the meaning that it has over HTTP.
    """
    options, text = query.options, query.ours
    if options.get("token") or options.get("estimate") or "?" in query.ours:
        return None
    if OTHER_FIELD.search(text) or (NUMERIC.search(text) and ROUNDING.search(text)):
        if options.get("parameters"):
            return None
        names = ", ".join(f"c{it}" for it in range(len(direct["columns"])))
        if "code" in (reply := cluster.ask(f"CREATE OR REPLACE VIEW over_http ({names}) AS {text}")):
            return reply
        text = "SELECT * FROM over_http"
    try:
        with psycopg.connect(cluster.pg_url, user="admin", password=cluster.token, autocommit=True, cursor_factory=psycopg.RawCursor) as session:
            session.execute(f"SET TIME ZONE '{options.get('time_zone', 'UTC')}'")
            for _ in range(2):
                rows = session.execute(text, options.get("parameters"), prepare=True).fetchall()
            return {"rows": as_in_json(rows)}
    except psycopg.Error as error:
        return {"code": "too_large" if error.sqlstate == "54000" else error.sqlstate, "message": str(error)}


def exported(cluster, query, direct: dict) -> dict | None:
    names = [column["name"] for column in direct["columns"]]
    has_options = any(map(query.options.get, ["token", "estimate", "parameters"])) or query.options.get("time_zone", "UTC") != "UTC"
    if has_options or len(set(names)) < len(names):
        return None
    file = cluster.folder / "export.ndjson"
    try:
        cluster.run("export", query.ours, file)
    except AssertionError as error:
        return {"code": "export_failed", "message": str(error)}
    return {"rows": [[row.get(name) for name in names] for row in map(json.loads, file.read_bytes().splitlines())]}


ROUTES = {"prepared": prepared, "as an export": exported}
