"""A deletion still takes a far year, a short date, or epoch seconds or microseconds in its interval for milliseconds.

Promise: RQ2 and ER1 (docs/reference/api.md): "Times are RFC 3339 in UTC", and a deletion removes the rows of its interval.
Cause: `is_easily_misread` in crates/api/src/http/message.rs listed what is misread, and knew only the years 1900 to 2199 and most seconds.
Right: such an interval is refused. Milliseconds that can be nothing else are still read.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, promised, run

MISREAD = [
    "0/9999", "2026-01-01/9999", "260101/2026-07-01", "2601011200/2026-07-01", "260101120000/2026-07-01", "01012026/2026-07-01",
    "2026001/2026-07-01", "46023/2026-07-01", "1767600000/2026-07-01", "946684800/2026-07-01", "0/99991231",
    "2024-01-01/1735689600000000", "2024-01-01/1735689600000000000", "2024-01-01/20250101000000",
    "2024-01-01/20250101000000000", "0/315532800000000",
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": f"{year}-05-01T00:00:00Z", "n": year} for year in (2024, 2025, 2026)])
        for interval in MISREAD:
            status, reply = c.call("/v1/tables/t/delete", {"interval": interval})
            promised(status == 400, f"the deletion of {interval} got {status} {reply}")
        for interval in "0/1000", "0/86400000", "0/1735689600000", "1767225600000/253402300800000":
            status, reply = c.call("/v1/tables/t/delete", {"interval": interval})
            promised(status == 200, f"the deletion of {interval} got {status} {reply}")
        for end in 2**53 - 1, 32503680000000, 8640000000000000, 9999999999999999, 99999999999999, 2**62 - 1, 2**63 - 1:
            for interval in f"2026-01-01/{end}", f"{-end - 1}/2025-01-01":
                status, reply = c.call("/v1/tables/t/delete", {"interval": interval})
                promised(status == 200, f"the deletion of {interval} got {status} {reply}")
        left = c.rows("SELECT n FROM t")
        promised(left == [[2025]], f"the deletions left {left}")


run(main)
