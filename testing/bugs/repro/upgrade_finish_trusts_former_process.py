#!/usr/bin/env python3
"""`baton upgrade finish` succeeds beside a node that has just been rolled back, since it goes by the heartbeat of its former process.

Promise: N8, "`upgrade finish` is refused while a node is old or silent".
Cause: coordinator/src/upgrade.rs, `check_nodes`, takes any heartbeat within the timeout, even one from before the request. An old log
is ready, and serves, before a coordinator has heard it, and any role can be replaced within that time.
Right: 409, as in the control, which asks once the old node has been heard.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3_1, "--threads", "2", "--memory", "2GiB") as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        c.switch(BINARY)
        log, finish = c.role("log")[0], lambda: c.call("/v1/upgrade/finish", b"")
        c.switch(released(V0_3_1), [log])
        need(until(lambda: "still runs" in str(finish())), "the old log was not heard")
        need(finish()[0] == 409, "the control was not refused")
        c.switch(BINARY, [log])
        time.sleep(2)  # Ten heartbeats.
        need(all(it["state"] == "up" for it in c.call("/v1/status")[1]["nodes"]), "the new log was not heard")
        # The old process is held up before its first heartbeat, so that this does not depend on who is faster.
        c.signal(log, signal.SIGKILL)
        log["pid"] = c.spawn([released(V0_3_1), *log["argv"][1:]]).pid
        c.signal(log, signal.SIGSTOP)
        code, reply = finish()
        c.signal(log, signal.SIGCONT)
        time.sleep(5)
        append = c.call("/v1/tables/t/events?partition=0", b'{"__time": 1, "n": 1}\n')
        promised(code == 409, f"beside an old log the finish got {code}; that log then {'runs' if c.alive(log) else 'has exited'}, and an append gets {str(append)[:200]}")


run(main)
