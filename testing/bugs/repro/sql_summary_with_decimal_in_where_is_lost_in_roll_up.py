"""A new summary with `CAST(p AS DECIMAL(10, 2))` in its `where` and in a sum answers nothing for rolled-up days.

So does one with such a `where` and a key `JSON_VALUE(text, ...)`. With a plain key it answers, but the whole query then means what it did in 0.4.0.
Promise: docs/guides/roll-up.md: declared summaries go on answering after the raw rows have gone.
Cause: a summary's `where` is compiled without `fit_decimal`, and its other parts with the functions of 0.4.1. A query has those everywhere,
or nowhere once `reads_summaries_of_0_4` is set, so neither attempt matches.
Right: each summary's own query answers as it does over raw rows.
"""
from _life import QUICK, TODAY, rolled_up
from _sql import control, right
from harness import DAY, Cluster, run

PRICE, COUNTRY = "CAST(p AS DECIMAL(10, 2))", "JSON_VALUE(doc, '$.country')"
CASES = {
    "counted": ({"aggregates": ["COUNT(*)"]}, "COUNT(*)", "", [[1]]),
    "summed": ({"aggregates": [f"SUM({PRICE})"]}, f"SUM({PRICE})", "", [[12.5]]),
    "by_price": ({"by": [PRICE], "aggregates": ["COUNT(*)"]}, f"{PRICE}, COUNT(*)", f"AND {PRICE} <> 20 GROUP BY 1", [[12.5, 1]]),
    "by_json": ({"by": [COUNTRY], "aggregates": ["COUNT(*)"]}, f"{COUNTRY}, COUNT(*)", "GROUP BY 1", [["FR", 1]]),
    "by_url": ({"by": ["url"], "aggregates": ["COUNT(*)"]}, "SUBSTRING(url FROM '^(http|https)'), COUNT(*)", "GROUP BY 1", [["https", 1]]),
}


def main():
    with Cluster(*QUICK) as c:
        def fill(name, **settings):
            c.create(name, {"p": "double", "doc": "string", "url": "string"}, **settings)
            c.load(name, [{"__time": TODAY - 30 * DAY, "p": 12.5, "doc": '{"country": "FR"}', "url": "https://a"}])

        fill("raw")
        for name, (summary, *_) in CASES.items():
            fill(name, summaries=[{**summary, "where": f"{PRICE} > 1"}], keep={"raw": "10d"})
        for name, (_, values, groups, wanted) in CASES.items():
            rolled_up(c, name)
            control(c, f"SELECT {values} FROM raw WHERE {PRICE} > 1 {groups}", wanted)
            (control if name == "counted" else right)(c, f"SELECT {values} FROM {name} WHERE {PRICE} > 1 {groups}", wanted)


run(main)
