"""If a script lacks the semicolon after BEGIN, COMMIT, SAVEPOINT or a SET, the INSERT after it is silently not run, and the script succeeds.

PostgreSQL gives a syntax error. Unlike drivers_insert_after_begin_is_dropped, it takes no parameters, and splitting at semicolons does not mend it.
Promise: SQ1 (docs/reference/sql.md): all other syntax is refused.
Cause: `Command::read` in crates/api/src/postgres/commands.rs goes by a command's first words, and ignores the tokens that are left.
Right: a syntax error.
"""
import psycopg
from _drivers_kit import ONE_OF_EACH, session
from harness import Cluster, need, promised, run

COMMANDS = ["BEGIN", "COMMIT", "SAVEPOINT before_load", "SET application_name = 'nightly'", "RESET ALL"]


def stored(c, start, number):
    """How many rows the script stores, or None if it fails."""
    try:
        with session() as client:
            client.execute(f"{start}\nINSERT INTO t VALUES ('2026-01-01', {number});\nCOMMIT;")
    except psycopg.Error:
        return None
    return c.rows(f"SELECT COUNT(*) FROM t WHERE n = {number}")[0][0]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        for number, command in enumerate(COMMANDS, 1):
            need(stored(c, f"{command};", number) == 1, f"the script with the semicolon after {command} failed")
            promised(stored(c, command, -number) != 0, f"without a semicolon after {command}, the script succeeded and stored no row")


run(main)
