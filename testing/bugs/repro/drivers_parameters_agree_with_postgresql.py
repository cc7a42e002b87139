#!/usr/bin/env python3
"""A table of parameters' types and places gives the same answers as in PostgreSQL, through psycopg, asyncpg, JDBC and node's pg.

Promise: docs/reference/compatibility.md: parameters mean what their literals mean, in text and in binary.
Needs: PostgreSQL's server, Java, Maven, Node and npm.
"""
import asyncio
import datetime
import json
import os
import pathlib
import subprocess

import asyncpg
import psycopg
from _drivers_kit import JAR, ONE_OF_EACH, run_with_jdbc
from harness import Cluster, need, promised, until
from psycopg.types.json import Jsonb

NODE_FOLDER = pathlib.Path(os.environ.get("XDG_CACHE_HOME", pathlib.Path.home() / ".cache"), "baton", "node-pg-8.13.1")
MOMENT = "2026-01-08T10:00:00.123+01:00"
# Each column's type here and in PostgreSQL, and its value in the one row.
COLUMNS = {
    "n": ("long", "bigint", "9007199254740993"), "x": ("double", "float8", "0.1"), "s": ("string", "text", "{a; b}"),
    "b": ("boolean", "boolean", "true"), "seen": ("timestamp", "timestamptz", MOMENT), "due": ("date", "date", "2026-01-08"),
    "tags": ("string[]", "text[]", "{a,b}"), "codes": ("long[]", "bigint[]", "{3,4}"), "about": ("json", "jsonb", '{"a": 1}'),
}
PLACES = [(f"{name} = ?", kind, value) for name, (kind, _, value) in COLUMNS.items() if kind not in ("json", "long[]")] + [
    ("due - ?", "date", "2026-01-01"), ("seen > NOW() - ? * INTERVAL '1 day'", "long", "7"),
    ("seen + ? > TIMESTAMPTZ '2026-01-08 10:29:00+00'", "interval", "01:30:00"), ("seen = COALESCE(?, NOW())", "timestamp", MOMENT),
    ("seen AT TIME ZONE 'Asia/Tokyo' = ?", "local", "2026-01-08T18:00:00.123"), ("tags && ?", "string[]", "{b,c}"),
    ("? = ANY(codes)", "long", "3"), ("s = ANY(?)", "string[]", "{a,b}"), ("LEFT(s, ?)", "long", "2"), ("SUBSTR(s, ?)", "long", "2"),
    ("LEAST(n, ?)", "long", "9"), ("COALESCE(n, ?)", "long", "9"), ("GREATEST(x, ?)", "double", "0.5"), ("POWER(x, ?) < x", "double", "1.5"),
    ("NTILE(?) OVER (ORDER BY n)", "long", "4"), ("COUNT(*) OVER (ORDER BY n ROWS ? PRECEDING)", "long", "1"),
    ("ARRAY_TO_STRING(ARRAY_APPEND(tags, ?), '+')", "string", "{c}"),
]
STEPS = [(f"SELECT CAST({place} AS VARCHAR) FROM one", kind, value) for place, kind, value in PLACES]
for name, (kind, _, value) in COLUMNS.items():
    STEPS += [(f"INSERT INTO sink (__time, {name}) VALUES (NOW(), ?)", kind, value)]
    STEPS += [(f"SELECT CAST(COUNT(*) AS VARCHAR) FROM sink, one WHERE sink.{name} = one.{name} AND one.b = ?", "boolean", "true")]

JAVA = """public class Ask { public static void main(String[] words) throws Exception {
  var session = java.sql.DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + words[0] + "/postgres?user=ann");
  for (int at = 1; at < words.length; at += 3) try (var query = session.prepareStatement(words[at])) {
    var text = words[at + 2];
    switch (words[at + 1]) {
      case "long" -> query.setObject(1, text.length() < 9 ? (Object) Integer.valueOf(text) : Long.valueOf(text));
      case "double" -> query.setDouble(1, Double.parseDouble(text));
      case "boolean" -> query.setBoolean(1, true);
      case "timestamp" -> query.setObject(1, java.time.OffsetDateTime.parse(text));
      case "local" -> query.setObject(1, java.time.LocalDateTime.parse(text));
      case "date" -> query.setDate(1, java.sql.Date.valueOf(text));
      case "interval" -> query.setObject(1, new org.postgresql.util.PGInterval(text));
      default -> query.setObject(1, text, java.sql.Types.OTHER);
    }
    System.out.println(query.execute() && query.getResultSet().next() ? query.getResultSet().getString(1) : "done");
  } catch (java.sql.SQLException error) { System.out.println("failed: " + error.getMessage().lines().findFirst().get()); }
} }"""
NODE = """const [port, ...words] = process.argv.slice(2);
const session = new (require("pg").Client)({ host: "127.0.0.1", port, user: "ann", database: "postgres" });
const read = { timestamp: (it) => new Date(it), date: (it) => new Date(it + "T00:00"), json: JSON.parse, double: Number };
session.connect().then(async () => {
  while (words.length) {
    const [sql, kind, text] = words.splice(0, 3);
    const asked = session.query({ text: sql.replace("?", "$1"), values: [read[kind]?.(text) ?? text], rowMode: "array" });
    console.log(await asked.then((it) => it.rows[0]?.[0] ?? "done", (error) => "failed: " + error.message.split("\\n")[0]));
  }
  await session.end();
});"""
READERS = {
    "long": int, "double": float, "boolean": bool, "timestamp": datetime.datetime.fromisoformat, "local": datetime.datetime.fromisoformat,
    "date": datetime.date.fromisoformat, "interval": lambda _: datetime.timedelta(minutes=90),
    "string[]": lambda text: text[1:-1].split(","), "long[]": lambda text: json.loads(f"[{text[1:-1]}]"),
}


def url(port):
    return f"postgresql://ann@127.0.0.1:{port}/postgres"


def by_psycopg(port, form):
    with psycopg.connect(url(port), autocommit=True) as session:
        for sql, kind, text in STEPS:
            try:
                reply = session.execute(sql.replace("?", form), [Jsonb(json.loads(text)) if kind == "json" else READERS.get(kind, str)(text)])
                yield reply.fetchone()[0] if reply.description else "done"
            except psycopg.Error as error:
                yield f"failed: {error}"


async def by_asyncpg(port):
    session, answers = await asyncpg.connect(url(port)), []
    for sql, kind, text in STEPS:
        try:
            answers.append(await session.fetchval(sql.replace("?", "$1"), READERS.get(kind, str)(text)) or "done")
        except asyncpg.PostgresError as error:
            answers.append(f"failed: {error}")
    await session.close()
    return answers


def by_program(port, *argv):
    words, env = [word for step in STEPS for word in step], {**os.environ, "NODE_PATH": str(NODE_FOLDER / "node_modules"), "TZ": "America/New_York"}
    return subprocess.run([*argv, str(port), *words], env=env, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


def main():
    with Cluster(*ONE_OF_EACH) as c:
        # PostgreSQL does not run as root.
        as_user, folder = ["unshare", "--user", "--map-user=1000"], f"{c.dir}/postgres"
        programs = need(sorted(pathlib.Path("/usr/lib/postgresql").glob("*/bin/initdb")), "PostgreSQL's server is not installed")[-1].parent
        subprocess.run([*as_user, programs / "initdb", "-U", "ann", "-E", "UTF8", "--no-sync", folder], capture_output=True, check=True)
        c.spawn([*as_user, programs / "postgres", "-D", folder, "-p", "5433", "-k", ""])
        need(until(lambda: subprocess.call(["pg_isready", "-q", "-d", url(5433)]) == 0), "PostgreSQL did not start")
        for table in ("one", "sink"):
            c.create(table, {name: kind for name, (kind, _, _) in COLUMNS.items()})
            with psycopg.connect(url(5433)) as session:
                session.execute(f"CREATE TABLE {table} (__time timestamptz, {', '.join(f'{name} {it[1]}' for name, it in COLUMNS.items())})")
        for port in (5432, 5433):
            with psycopg.connect(url(port)) as session:
                literals = [f"'{value}'::{kind}" for _, kind, value in COLUMNS.values()]
                session.execute(f"INSERT INTO one VALUES (NOW(), {', '.join(literals)})")
        drivers = {
            "psycopg in text": lambda port: list(by_psycopg(port, "%t")),
            "psycopg in binary": lambda port: list(by_psycopg(port, "%b")),
            "asyncpg": lambda port: asyncio.run(by_asyncpg(port)),
            "JDBC": lambda port: by_program(port, "java", "-cp", JAR, c.file("Ask.java", JAVA)),
            "node's pg": lambda port: by_program(port, "node", c.file("ask.js", NODE)),
        }
        for driver, ask in drivers.items():
            for (sql, _, value), ours, theirs in zip(STEPS, ask(5432), ask(5433), strict=True):
                need(not theirs.startswith("failed"), f"with {driver}, PostgreSQL refused {sql}: {theirs}")
                promised(ours == theirs, f"with {driver} and {value}, {sql} gave {ours}, and in PostgreSQL {theirs}")


if not (NODE_FOLDER / "node_modules" / "pg").exists() and "BATON_REPRO_INSIDE" not in os.environ:
    subprocess.run(["npm", "install", "--silent", "--ignore-scripts", "--prefix", NODE_FOLDER, "pg@8.13.1"], check=True)
run_with_jdbc(main)
