"""A script of `baton sql` ignores Ctrl-C and SIGTERM while it prints a result, goes on to run its DROP TABLE, and exits with 0.

That is the time in which a user reads the rows, in a pager or a slow terminal, and sees that the script must stop. 0.4.0 ended at once.
Promise: Ctrl-C cancels a script ("the rest of the script was cancelled"), and a cancelled statement changes nothing (docs/reference/statements.md).
Cause: `ask_unless_interrupted` in crates/cli/src/sql.rs listens anew for each statement. Printing blocks within `asking`, which then wins
the biased select, so the signal is dropped with its listener. The signal's default action is gone by then.
Right: no statement begins after the signal.
"""
import signal
import subprocess
import time

from _front import SMALL
from harness import BINARY, Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        def interrupted(name, number, while_printing):
            c.rows(f"CREATE TABLE {name} AS SELECT n FROM generate_series(1, 50000) AS numbers (n)")
            if not while_printing:
                c.signal(c.role("broker")[0], signal.SIGSTOP)
            with open(c.file("script.sql", f"SELECT n FROM {name};\nDROP TABLE {name};\n")) as script:
                command = c.spawn([BINARY, "sql", "--url", c.url], stdin=script, stdout=subprocess.PIPE)
            if while_printing:
                need(command.stdout.read(1), "the script printed nothing")
            time.sleep(1)
            command.send_signal(number)
            time.sleep(1)
            c.signal(c.role("broker")[0], signal.SIGCONT)
            command.communicate()
            return command.returncode, c.sql(f"SELECT COUNT(*) FROM {name}")[0] == 200

        signal.signal(signal.SIGINT, signal.default_int_handler)  # A job in the background would pass on that it is ignored.
        for number in (signal.SIGINT, signal.SIGTERM):
            need(interrupted(f"control{number}", number, while_printing=False)[1], f"{number.name} during the query does not stop the script")
            status, stays = interrupted(f"t{number}", number, while_printing=True)
            promised(stays, f"a second after {number.name}, the script went on to drop its table, and exited with {status}")


run(main)
