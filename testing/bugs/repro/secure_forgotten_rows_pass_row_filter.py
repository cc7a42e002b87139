#!/usr/bin/env python3
"""Erasing a customer with `--forget` shows their rolled-up rows to a user whose row filter hid them.

Promise: SECURITY.md, "Rights never widen by accident", "A row filter keeps its meaning" (P6, P9, P10). A table's admin cannot grant rights.
Cause: crates/api/src/http/changes.rs, forget, and the commit of TableOp::Forget do not look at row filters. The column becomes null in rolled-up rows,
and a filter that lets nulls pass then shows them. Catalog::check_row_filters refuses to drop or widen such a column for just this reason.
Right: the erasure is refused while a row filter reads the column and may pass nulls, or the rows stay hidden.
"""
from _secure import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", *HASTY, "--expiry-undo", "2s", token=ADMIN) as cluster:
        summaries = [{"by": ["customer", "product"], "aggregates": ["SUM(price)"]}]
        cluster.create("t", {"customer": "string", "product": "string", "price": "long"}, replicas=1, summaries=summaries, keep={"raw": "2d"})
        sales = [(None, "tea", 1), ("ann", "tea", 2), ("vip", "yacht", 900)]
        cluster.load("t", [{"__time": now_ms() - 10 * DAY, "customer": who, "product": what, "price": price} for who, what, price in sales])
        need(until(lambda: cluster.sql("SELECT MAX(price) FROM t")[1].get("code") == "rows_gone", 90, 0.5), "the day was not rolled up")
        token = user(cluster, "intern", "t", ["read"], "customer IS NULL OR customer <> 'vip'")
        seen = lambda: cluster.rows("SELECT product, SUM(price) FROM t GROUP BY 1 ORDER BY 1", token=token)
        need(seen() == [["tea", 3]], f"the control, before the erasure, gave {seen()}")
        status, reply = cluster.call("/v1/tables/t/delete", {"where": "customer = 'vip'", "forget": ["customer"]})
        need(status in (200, 400, 409), f"the erasure got {status} {reply}")
        promised(seen() == [["tea", 3]], f"after the erasure of vip, the user who may not see vip's rows sees {seen()}")


run(main)
