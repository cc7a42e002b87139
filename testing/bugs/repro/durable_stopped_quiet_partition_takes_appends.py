#!/usr/bin/env python3
"""A quiet partition that has stopped for an older disk of the log acknowledges appends, which are lost when the right disk is back.

Promise: E3 and K12. docs/guides/log.md: "While the built-in log runs on an empty or an older disk ... the partition takes no appends.
They get a 503 until the skip, because they would be left behind if the right disk came back."
Cause: `append` in crates/api/src/http/events.rs has the log check `Tail::log`, which is the run of the last checkpoint, and does not
look at `Tail::stop`. The ingester goes by the last run that it has heard from. So a disk from before the cluster's last start, which
has the partition's last event, stops the reader and passes the check. The status then says that a skip loses nothing.
Right: the append is refused, or its events count in the end.
"""
from _durable import *


def main():
    with Cluster(*SMALL) as c:
        log, tables = c.role("log")[0], ["busy", "quiet"]

        def restart_log(meanwhile):
            pid = log["pid"]
            c.signal(log, signal.SIGKILL)
            until(lambda: has_ended(pid))
            sh(f"cd {c.dir} && {meanwhile}")
            c.restart(log)
            need(until(lambda: call(log["url"] + "/health")[0] == 200), "the log did not start")

        def append_and_save(name, first):
            need(until(lambda: try_append(c, events(first, 5), name)), f"{name} takes no appends")
            need(until(lambda: count(c, name, f"n >= {first}") == 5), f"the events of {name} were not saved")

        for name in tables:
            c.create(name, {"n": "long"}, source={"partitions": 1})
            append_and_save(name, 0)
        stop_all(c)
        until(lambda: all(map(has_ended, c.killed)))
        sh(f"cp -a {log['dir']} {c.dir}/older")
        start_all(c)
        append_and_save("busy", 10)
        time.sleep(2)
        need(until(lambda: partition(c, "quiet").get("lag") == 0), "the quiet table's reader did not find the log again")

        restart_log(f"mv {log['dir']} right && mv older {log['dir']}")
        need(until(lambda: partition(c, "busy").get("state") == "stopped"), "the busy partition did not stop")
        until(lambda: partition(c, "quiet").get("state") == "stopped", 10)
        need(not try_append(c, events(100, 5), "busy"), "the busy partition takes appends")
        if not try_append(c, events(100, 5), "quiet"):
            return
        until(lambda: count(c, "quiet") == 10, 3)

        restart_log(f"mv {log['dir']} older && mv right {log['dir']}")
        until(lambda: "loses nothing" in (partition(c, "quiet").get("reason") or ""), 15)
        reason = partition(c, "quiet").get("reason")
        c.cli("table", "skip", "quiet", 0, "--yes", check=False)
        append_and_save("quiet", 200)
        counted = count(c, "quiet", "n BETWEEN 100 AND 199")
        promised(counted == 5, f"{counted} of 5 acknowledged events count, and the status said: {reason}")


run(main)
