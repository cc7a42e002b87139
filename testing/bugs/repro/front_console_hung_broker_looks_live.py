#!/usr/bin/env python3
"""While its broker hangs or is cut off, Explore goes on showing old numbers as Live and Complete, undimmed and without an error.

Promise: docs/guides/console.md, "Anything that could not be refreshed is dimmed, below the error".
Cause: console/src/hooks.ts, useLoad, marks a value as stale only when a refresh fails, and console/src/api.ts, send, gives a request no deadline.
Right: a value whose refresh is long overdue is dimmed.
Needs the Python package playwright, and chromium.
"""
from _front import *


def main():
    with browser() as page, Cluster(*SMALL) as c:
        c.create("t", {"n": "long"}, replicas=1)
        c.load("t", [{"__time": TODAY - DAY, "n": 1}])
        need(explore(page, c, "table=t&range=All")[:2] == ("1", ["Complete"]), "Explore did not show the row")
        is_marked = lambda: page.wait_for_timeout(200) or page.locator(".charts .card.stale, .notice.bad").count()
        broker = c.role("broker")[0]
        c.signal(broker, signal.SIGSTOP)
        was_marked, seen = until(is_marked, 50), shown(page)
        c.signal(broker, signal.SIGKILL)
        need(until(is_marked, 40), "the control, a broker that is dead, is not marked either")
        promised(was_marked, f"50 s after its broker hung, the live page is undimmed and shows {seen}")


run(main)
