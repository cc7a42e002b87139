"""What the reproductions about the size of quantiles' sketches share."""
import random
from _life import *

ROWS, HOSTS, START = 4_800_000, 120, TODAY - 20 * DAY


def roll_up_latencies(spread):
    """`spread` is the standard deviation of their logarithms. The control has whole milliseconds. No row may be lost or counted twice."""
    draw = random.Random(1)
    latencies = [draw.lognormvariate(4, spread) for _ in range(200_003)]
    with Cluster("--servers", "1", "--ingesters", "1", "--seal-lag", "1s", "--expiry-undo", "2s", "--threads", "2", "--memory", "1GiB") as c:
        for table, digits, judge in ("whole", 0, need), ("fractions", 3, promised):
            texts = [f"{it:.{digits}f}" for it in latencies]
            summaries = [{"by": ["host"], "aggregates": ["APPROX_QUANTILE(latency)"]}]
            c.create(table, {"host": "string", "latency": "double"}, chunk="1d", tuning="off", keep={"raw": "2d"}, summaries=summaries)
            lines = "".join(f"{START + n * 18},h{n % HOSTS},{texts[n % len(texts)]}\n" for n in range(ROWS))
            c.cli("load", table, c.file("rows.csv", "__time,host,latency\n" + lines))
            outgrown = lambda: "outgrows" in str(status(c, table)["problem"])
            need(until(lambda: origins(c, table) == {"rollup"} or outgrown(), 180, 0.5), f"{table} was neither rolled up nor given up")
            judge(not outgrown(), f"{table} was not rolled up: {status(c, table)['problem']}")
            hours = c.rows(f"SELECT COUNT(*), APPROX_QUANTILE(latency, 1) FROM {table} GROUP BY FLOOR(__time TO HOUR) ORDER BY FLOOR(__time TO HOUR)")
            values = [float(it) for it in texts] * 2
            expected = [[HOUR // 18, max(values[n % len(texts):][:HOUR // 18])] for n in range(0, ROWS, HOUR // 18)]
            promised(hours == expected, f"the hours of {table} are {hours}, and not {expected}")
