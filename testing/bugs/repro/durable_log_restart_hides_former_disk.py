#!/usr/bin/env python3
"""If the built-in log restarts while a stop is being worked out, a disk that comes back is read again, and no doubt is named.

Promise: B1, K9 and K12. By docs/guides/log.md, when a disk comes back that an earlier skip had left, a skip goes on "where it was
left", or else the status says that events may count twice.
Cause: `further` in crates/ingest/src/stop.rs passes over a former log if `found.log != loss.log`. The built-in log gets another
identity at each start, so a restart between two looks discards what the former log's bookmarks prove. The stop stays wrong until
its next review, and a skip by then is accepted.
Right: a stop never offers to read those events again, unless it says that they may count twice.
"""
from _durable import *

EVENTS = 5


def restart_log(c, leave=None, take=None):
    log = c.role("log")[0]
    pid = log["pid"]
    c.signal(log, signal.SIGKILL)
    until(lambda: has_ended(pid), pause=0.005)
    if leave:
        os.rename(log["dir"], f"{c.dir}/{leave}")
    if take:
        os.rename(f"{c.dir}/{take}", log["dir"])
    log["pid"] = c.spawn([BINARY, *log["argv"][1:]]).pid
    need(until(lambda: call(log["url"] + "/health")[0] == 200, pause=0.005), "the log did not start")


def skip_and_read_on(c, number):
    """Gives the reason of the stop."""
    offer = lambda: (it := c.call("/v1/tables/t/skip?dry_run=true", {"partition": 0}))[0] == 200 and it[1]
    reason = need(until(offer), "the partition did not stop")["reason"]
    c.cli("table", "skip", "t", 0, "--at-most-once", "--yes")
    need(until(lambda: try_append(c, events(number, 1))), "the log takes no appends")
    need(until(lambda: count(c, where=f"n = {number}")), "the partition did not read on")
    return reason


def count_after_return(restarts_for):
    with Cluster(*SMALL) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        c.append("t", events(0, EVENTS))
        need(until(lambda: count(c) == EVENTS), "the events were not saved")
        restart_log(c, leave="first")
        skip_and_read_on(c, 100)
        restart_log(c, leave="second", take="first")
        # One restart is enough if it falls within a look, which takes 100 ms. No run here lasts as long.
        end = time.time() + restarts_for
        while time.time() < end:
            time.sleep(0.05)
            restart_log(c)
        reason = skip_and_read_on(c, 101)
        return count(c, where=f"n < {EVENTS}"), reason


def main():
    need(count_after_return(0)[0] == EVENTS, "the events do not count once without restarts")
    for _ in range(3):
        counted, reason = count_after_return(2)
        if not promised(counted == EVENTS or "twice" in reason, f"{EVENTS} events count as {counted}, after: {reason}"):
            break


run(main)
