"""A transaction silently forgets its outermost savepoint after 256 later ones, so its RELEASE fails and aborts the rest of the job.

SQLAlchemy leaves such a savepoint for each nested block that it rolls back, and JDBC's autosave one for each statement.
PostgreSQL and 0.4.0 run the job to its end. Here its earlier changes stay, and the later ones are refused.
Promise: CL1, and docs/reference/statements.md, which names no limit on savepoints.
Cause: `Transaction::save` in crates/api/src/postgres/session/transaction.rs removes the oldest savepoint, which is the one still in use.
Right: the outer savepoint can be released.
Needs: psycopg.
"""
import psycopg
from _front import SMALL
from harness import Cluster, need, promised, run


def job(blocks):
    with psycopg.connect("host=127.0.0.1 user=u dbname=druid", autocommit=True) as session:
        session.execute("BEGIN; SAVEPOINT whole")
        for block in range(blocks):
            session.execute(f"SAVEPOINT block_{block}; ROLLBACK TO SAVEPOINT block_{block}")
        try:
            session.execute("RELEASE SAVEPOINT whole")
        except psycopg.Error as error:
            return str(error)


def main():
    with Cluster(*SMALL, "--pg-port", "5432"):
        need(not job(100), "the short job fails too")
        error = job(300)
        promised(not error, f"after 300 inner blocks, the outer one's RELEASE got: {error}")


run(main)
