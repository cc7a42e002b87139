"""Other routes for a query than `/v1/sql`. Each gives a reply like that route's, or None if it cannot carry the query's options."""

import datetime
import json

import psycopg


def as_in_json(value: object) -> object:
    if isinstance(value, (list, tuple)):
        return [as_in_json(it) for it in value]
    if isinstance(value, datetime.datetime) and value.tzinfo:
        return value.astimezone(datetime.UTC).replace(tzinfo=None)
    return value


def prepared(cluster, query, _direct: dict) -> dict | None:
    """The second execution of a named statement, over PostgreSQL's protocol. Its parameters are `$1` and so on, never `?`."""
    options = query.options
    if options.get("token") or options.get("estimate") or "?" in query.ours:
        return None
    try:
        with psycopg.connect(cluster.pg_url, user="admin", password=cluster.token, autocommit=True, cursor_factory=psycopg.RawCursor) as session:
            session.execute(f"SET TIME ZONE '{options.get('time_zone', 'UTC')}'")
            for _ in range(2):
                rows = session.execute(query.ours, options.get("parameters"), prepare=True).fetchall()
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
