"""A real PostgreSQL as a second oracle, for the families whose SQL it understands and whose tables never change."""

import contextlib
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator

import duckdb
import psycopg

from .harness import TABLE_NAME, wait_until

# PostgreSQL does not run as root.
AS_USER = ["unshare", "--user", "--map-user=1000"]
SETTINGS = ["--listen_addresses=", "--fsync=off", "--jit=off", "--timezone=UTC"]
TOKEN = re.compile(r"'[^']*'|ORDER BY|\w+|\s+|.")
ENDS_OF_ORDER = {")", "LIMIT", "OFFSET", "FETCH", "ROWS", "RANGE", "GROUPS", ";"}


def with_nulls_lowest(sql: str) -> str:
    """Spells out Baton's order of nulls in each key of each ORDER BY. PostgreSQL's is the opposite, and has no setting."""
    text, is_ordering = "", [False]  # For each open bracket.
    for token in TOKEN.findall(sql + ";"):
        if is_ordering[-1] and (token == "," or token in ENDS_OF_ORDER):
            if not text.rstrip().endswith(("NULLS FIRST", "NULLS LAST")):
                text += " NULLS LAST " if text.rstrip().endswith(" DESC") else " NULLS FIRST "
            is_ordering[-1] = token == ","
        if token == "ORDER BY":
            is_ordering[-1] = True
        elif token == "(":
            is_ordering.append(False)
        elif token == ")":
            is_ordering.pop()
        text += token
    return text


class Postgresql:
    def __init__(self, session: psycopg.Connection) -> None:
        self.session, self.tables = session, set()
        session.execute("CREATE DOMAIN double AS float8")

    def copy_table(self, source: duckdb.DuckDBPyConnection, table: str) -> None:
        columns = ", ".join(f"{name} {kind}" for name, kind, *_ in source.execute(f"DESCRIBE {table}").fetchall())
        self.session.execute(f"CREATE TABLE {table} ({columns})")
        with self.session.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in source.execute(f"FROM {table}").fetchall():
                copy.write_row(row)
        self.tables.add(table)

    def answer(self, source: duckdb.DuckDBPyConnection, sql: str) -> list[tuple] | None:
        """The rows, from copies of the tables in `source`. None if PostgreSQL lacks something that the query uses, or refuses a value."""
        for table in set(TABLE_NAME.findall(sql)) - self.tables:
            self.copy_table(source, table)
        try:
            return self.session.execute(with_nulls_lowest(sql)).fetchall()
        except (psycopg.ProgrammingError, psycopg.NotSupportedError, psycopg.DataError):
            return None


@contextlib.contextmanager
def start_postgresql() -> Iterator[Postgresql]:
    installed = sorted(pathlib.Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    if not installed:
        sys.exit("PostgreSQL's server is not installed: apt-get install postgresql")
    programs = installed[-1].parent
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([*AS_USER, programs / "initdb", "-U", "oracle", "-E", "UTF8", "--locale=C", "-N", "-Atrust", folder], stdout=subprocess.DEVNULL, check=True)
        with subprocess.Popen([*AS_USER, programs / "postgres", "-D", folder, "-k", folder, *SETTINGS], stderr=subprocess.DEVNULL) as server:
            try:
                login = f"host={folder} user=oracle dbname=postgres"
                wait_until("PostgreSQL starts", lambda: psycopg.pq.PGconn.ping(login.encode()) == psycopg.pq.Ping.OK or server.poll())
                with psycopg.connect(login, autocommit=True) as session:
                    yield Postgresql(session)
            finally:
                server.send_signal(signal.SIGINT)
