#!/usr/bin/env python3
"""APPROX_QUANTILE of values that lie close together is far from its rank, or outside the values: the median of the years 2018 to 2023 is 2016.

Promise: Q8 of PROMISES.md, "quantiles [have] a rank error of 0.8%". docs/reference/compatibility.md says of Druid's sketches "within a like error",
and theirs is one of rank, with exact ends. estimates.md treats the quantiles 0 and 1 as MIN and MAX. No document says that values are rounded.
Cause: crates/scan/src/sketch/quantiles/mod.rs, `bucket` and `estimate`, round each value to 7 significant bits. That is an error of 0.8% of the value, and of
any rank. So all quantiles of times in milliseconds, of years or of a city's latitudes are one number, which can be below the least value.
Right: a value whose rank is within 0.8% of the fraction, or a refusal. Above all, none outside MIN and MAX.
The quantiles 0 and 1 are those, few distinct values give one of them, and rolled-up days and the broker give the same numbers.
"""
import bisect, random
from _life import QUICK, TODAY, rolled_up
from _sql import *

ROWS = 20_000


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *QUICK) as c:
        draw = random.Random(1)
        columns = {
            "latency": [draw.uniform(1, 1000) for _ in range(ROWS)],
            "year": [draw.randint(2018, 2023) for _ in range(ROWS)],
            "sent_ms": [START + n * 60_000 for n in range(ROWS)],
            "fever": [draw.gauss(36.8, 0.3) for _ in range(ROWS)],
            "status": draw.choices([200, 301, 404, 500, 503], [70, 5, 10, 3, 12], k=ROWS),
            "latitude": [-draw.gauss(33.87, 0.05) if n % 500 else 0.0 for n in range(ROWS)],
        }
        c.create("t", {name: "double" if isinstance(values[0], float) else "long" for name, values in columns.items()})
        c.load("t", [{"__time": START + n, **{name: values[n] for name, values in columns.items()}} for n in range(ROWS)])

        def judge(name, function, fraction):
            status, reply = c.sql(f"SELECT {function}({name}, {fraction}) FROM t")
            need(status in (200, 400), f"a quantile got {status} {reply}")
            if status == 400:
                return name != "latency", f"a quantile was refused: {reply}"
            given, values = reply["rows"][0][0], sorted(columns[name])
            low, high = (find(values, given) / ROWS for find in (bisect.bisect_left, bisect.bisect_right))
            said = f"{function}({name}, {fraction}) is {given}, at the rank {low:.3f} of values from {values[0]} to {values[-1]}"
            return low - 0.008 <= fraction <= high + 0.008 and values[0] <= given <= values[-1], said

        for fraction in (0.1, 0.5, 0.9):
            need(*judge("latency", "APPROX_QUANTILE", fraction))
        for name in ("year", "sent_ms", "fever", "status", "latitude"):
            for function, fraction in [("APPROX_QUANTILE", 0.5), ("APPROX_QUANTILE_DS", 0.9), ("APPROX_QUANTILE_DS", 0), ("APPROX_QUANTILE_DS", 1)]:
                promised(*judge(name, function, fraction))

        kinds = {name: "double" if isinstance(values[0], float) else "long" for name, values in columns.items()}
        c.create("rolled", kinds, chunk="1d", keep={"raw": "2d"}, summaries=[{"by": [], "aggregates": [f"APPROX_QUANTILE({name})" for name in columns]}])
        c.load("rolled", [{"__time": TODAY - 20 * DAY + n * 20_000, **{name: values[n] for name, values in columns.items()}} for n in range(ROWS)])
        rolled_up(c, "rolled")
        for name, values in columns.items():
            quantiles = ", ".join(f"APPROX_QUANTILE({name}, {fraction})" for fraction in (0, 0.1, 0.5, 0.9, 1))
            [plain] = c.rows(f"SELECT {quantiles} FROM t")
            promised([plain[0], plain[-1]] == [min(values), max(values)], f"the quantiles 0 and 1 of {name} are {plain[0]} and {plain[-1]}")
            promised(len(set(values)) > 2048 or set(plain) <= set(values), f"the quantiles {plain} are not all values of {name}")
            for query in f"SELECT {quantiles} FROM rolled", f"SELECT {quantiles}, BIT_XOR(TIMESTAMP_TO_MILLIS(__time)) FROM t":
                promised(c.rows(query)[0][:5] == plain, f"{query} gave {c.rows(query)}, and not {plain}")


run(main)
