#!/usr/bin/env python3
"""A quiet partition acknowledges appends on an older disk of the log. If none is read before the right disk is back, they are lost without a word.

Promise: E3. docs/guides/log.md: "While the built-in log runs on an empty or an older disk ... the partition takes no appends."
Cause: the log checks an append only against its own partition's last checkpoint, which a quiet partition's older disk has. So the partition does
not stop. With the right disk back, nothing shows that its events were ever there.
Right: the append is refused, as the busy partition's is, or its events count, or the partition stops. The control's are read in time, and count.
"""
from _durable import *


def main():
    with Cluster(*SMALL) as c:
        log = c.role("log")[0]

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

        for name in "busy", "control", "quiet":
            c.create(name, {"n": "long"}, source={"partitions": 1})
            append_and_save(name, 0)
        c.signal(log, signal.SIGSTOP)
        sh(f"cp -a {log['dir']} {c.dir}/older")
        c.signal(log, signal.SIGCONT)
        append_and_save("busy", 10)

        restart_log(f"mv {log['dir']} right && mv older {log['dir']}")
        need(until(lambda: partition(c, "busy").get("state") == "stopped"), "the busy partition did not stop")
        need(not try_append(c, events(100, 5), "busy"), "the busy partition takes appends")
        if until(lambda: try_append(c, events(100, 5), "control"), 10):
            need(until(lambda: count(c, "control") == 10), "the control's events were not saved")
        for ingester in c.role("ingester"):
            c.signal(ingester, signal.SIGKILL)
        until(lambda: all(map(has_ended, c.killed)))
        if not until(lambda: try_append(c, events(100, 5), "quiet"), 10):
            return

        restart_log(f"mv {log['dir']} older && mv right {log['dir']}")
        for ingester in c.role("ingester"):
            c.restart(ingester)
        has_stopped, is_read = lambda: partition(c, "quiet").get("state") == "stopped", lambda: count(c, "quiet", "n >= 200") == 5
        need(until(lambda: has_stopped() or try_append(c, events(200, 5), "quiet")), "the quiet partition takes no appends")
        need(until(lambda: has_stopped() or is_read(), 60), "the quiet partition neither stopped nor read on")
        counted = count(c, "quiet", "n BETWEEN 100 AND 199")
        promised(counted == 5 or has_stopped(), f"{counted} of 5 acknowledged events count, and the status says: {partition(c, 'quiet')}")


run(main)
