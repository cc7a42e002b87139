"""The shell of `baton sql` runs statements that stand inside a dollar-quoted string, so a search for a query's text drops a table.

It has the cause of writes_script_is_cut_inside_dollar_quotes, but a script stops at the first error, and the shell goes on.
Promise: docs/reference/sql.md: a literal may be written `$$like this$$`.
Cause: `split` in crates/cli/src/sql.rs knows only single and double quotes.
Right: the literal is only text, as it is in single quotes.
"""
import os
import pty
import select

from _drivers_kit import ONE_OF_EACH
from harness import BINARY, Cluster, need, promised, run, until


def survives(c, name, quote):
    c.rows(f"CREATE TABLE {name} AS SELECT 'x' AS script")
    ours, theirs = pty.openpty()
    env = {**c.env, "BATON_URL": c.url, "HOME": c.dir, "TERM": "dumb"}
    shell = c.spawn([BINARY, "sql"], stdin=theirs, stdout=theirs, stderr=theirs, env=env)
    os.write(ours, f"SELECT COUNT(*) FROM {name} WHERE script = {quote}BEGIN; DROP TABLE {name}; COMMIT{quote};\n\\q\n".encode())

    def has_left():
        while select.select([ours], [], [], 0)[0]:
            os.read(ours, 4096)
        return shell.poll() is not None

    need(until(has_left), "the shell did not end")
    return c.sql(f"SELECT * FROM {name}")[0] == 200


def main():
    with Cluster(*ONE_OF_EACH) as c:
        need(survives(c, "control", "'"), "a string in single quotes was run")
        promised(survives(c, "jobs", "$$"), "a SELECT with DROP TABLE inside a dollar-quoted string dropped the table")


run(main)
