"""Over PostgreSQL's protocol, an INSERT or CREATE TABLE AS of constants is refused if an alias begins with pg_. 0.4.0 ran it.

Promise: docs/reference/compatibility.md refuses only queries of `pg_catalog` and `information_schema` as the source of a table.
Cause: `Runner::change` in crates/api/src/postgres/runner.rs refuses whatever `ask_catalog` would answer. That is any query without a
user's table that has a word beginning with pg_, even as the name of a column or of a WITH query.
Right: the statements run, since they read nothing of the catalog.
Needs: psycopg.
"""
import psycopg
from _front import SMALL
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL, "--pg-port", "5432") as c, psycopg.connect("host=127.0.0.1 user=u dbname=druid", autocommit=True) as session:
        for check, name in [(need, "db_version"), (promised, "pg_version")]:
            c.rows(f"CREATE TABLE of_{name} AS SELECT 15 AS {name}")
            for statement in [
                f"INSERT INTO of_{name} SELECT 16 AS {name}",
                f"CREATE TABLE seed_{name} AS SELECT * FROM (VALUES ('a', 16)) AS hosts (host, {name})",
            ]:
                try:
                    session.execute(statement)
                except psycopg.Error as error:
                    check(False, f"{statement} got: {error}")


run(main)
