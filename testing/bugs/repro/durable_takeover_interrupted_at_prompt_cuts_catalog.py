#!/usr/bin/env python3
"""Ctrl-C at the takeover's last question leaves the catalog cut at a gap. Once the missing commit is back, a second takeover loses the later ones.

Promise: G8 and docs/guides/catalog.md: a takeover that is not confirmed changes nothing, and "If it is interrupted, run it again".
Cause: `run` in cli/src/catalog/mod.rs moves the commits after a gap aside before it asks, and puts them back only after an error or a "no".
A later run does not look at `sequence/after-gap`, finds no gap and names none, and the new owner then deletes those commits.
Right: the second takeover finds all commits, as it does in the control, whose first one was answered with "no".
"""
import pty, select
from _durable import *


def attempt(answer):
    with Cluster(*SMALL) as c:
        deep, versions = f"{c.dir}/c/deep", []
        c.create("t", {"n": "long"})
        for first in range(0, 80, 10):
            c.load("t", events(first, 10))
            versions.append(version(c))
        stop_all(c)
        sh(f"mkdir {c.dir}/missing && mv {deep}/sequence/commits/{versions[3] + 1:016}.* {c.dir}/missing/")
        terminal, its_end = pty.openpty()
        command = ["catalog", "take-over", "--deep-storage", deep]
        first = c.spawn([BINARY, *command], stdin=its_end, stdout=its_end, stderr=its_end, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        for reply in b"y\n", answer:
            said = b""
            while b"[y/N]" not in said:
                need(select.select([terminal], [], [], 60)[0], f"no question came after {said}")
                said += os.read(terminal, 4096)
            os.write(terminal, reply) if reply else first.send_signal(signal.SIGINT)
        first.wait(60)
        sh(f"mv {c.dir}/missing/* {deep}/sequence/commits/")
        if c.cli(*command, "--yes", check=False).returncode != 0:
            return None
        start_all(c)
        return need(until(lambda: count(c), 60), "the cluster does not answer")


def main():
    need(attempt(b"n\n") == 80, "the control lacks rows")
    rows = attempt(None)
    promised(rows in (80, None), f"{rows} of 80 loaded rows count, although no commit is missing any more")


run(main)
