#!/usr/bin/env python3
"""Under a row filter, the order of an export's rows, and which of two errors a query meets, show where hidden values lie.

Promise: nothing in the reply to such a user depends on a hidden row.
Cause: files are cut at values that follow from all rows. An export reads them in turn, and a scan ends at its first error.
Right: two tables that differ only in hidden values give the same export and the same error.
"""
import pathlib

from _cuts import load_and_cut
from _secure import ADMIN, user
from harness import DAY, Cluster, now_ms, promised, run


def main():
    at, seen = (now_ms() // DAY - 10) * DAY, []
    with Cluster("--servers", "1", "--threads", "1", "--file-rows", "1000", token=ADMIN) as cluster:
        for letter in "am":
            table = f"hidden_{letter}"
            cluster.create(table, {"secrecy": "long", "email": "string"}, sort_by=["email"], tuning="off")
            own = [{"__time": at + 9 - n, "secrecy": 0, "email": email} for n, email in enumerate("bcxy")]
            load_and_cut(cluster, table, own, [{"__time": at + n % 990, "secrecy": 9, "email": f"{letter}{n}"} for n in range(11_880)])
            seen.append((table, user(cluster, table, table, ["read"], "secrecy < 5")))
        errors = [cluster.sql(f"SELECT SUM(CAST(email AS BIGINT)) FROM {table}", token)[1].get("message") for table, token in seen]
        exports = []
        for table, token in seen:
            cluster.file("admin.token", token)
            cluster.cli("export", f"SELECT __time, email FROM {table}", f"{cluster.dir}/{table}.csv")
            exports.append([line[-1] for line in pathlib.Path(f"{cluster.dir}/{table}.csv").read_text().splitlines()[1:]])
        promised(exports[0] == exports[1] and errors[0] == errors[1], f"the exports are {exports}, and the errors {errors}")


run(main)
