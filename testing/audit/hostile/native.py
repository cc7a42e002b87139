"""Hostile queries in Druid's native form."""

from .sql import like_pattern, regex, scale

STRINGS = ["country", "id", "txt"]
ALL_TIME = "1970-01-01/2200-01-01"


def condition(rng, depth=2):
    column = rng.choice(STRINGS)
    choices = [lambda: dict(type="regex", dimension=column, pattern=regex(rng)),
               lambda: dict(type="like", dimension=column, pattern=like_pattern(rng)),
               lambda: dict(type="in", dimension=column, values=[str(i) for i in range(scale(rng, 10, 100_000))]),
               lambda: dict(type="search", dimension=column, query=dict(type="insensitive_contains", value="a" * scale(rng, 1, 500_000)))]
    if depth:
        choices += [lambda: dict(type="not", field=condition(rng, depth - 1)),
                    lambda: dict(type=rng.choice(["and", "or"]), fields=[condition(rng, 0) for _ in range(scale(rng, 2, 10))])]
    return rng.choice(choices)()


def dimension(rng, name):
    extraction = rng.choice([None, None, dict(type="upper"), dict(type="regex", expr=f"({regex(rng)})")])
    plain = dict(type="default", dimension=rng.choice(STRINGS), outputName=name)
    return plain | dict(type="extraction", extractionFn=extraction) if extraction else plain


def aggregators(rng):
    kind, column = rng.choice([("thetaSketch", "id"), ("HLLSketchBuild", "id"), ("longSum", "n"), ("stringLast", "txt"), ("stringMax", "txt")])
    return [dict(type="count", name="rows")] + [
        dict(type="filtered", filter=dict(type="range", column="n", matchValueType="LONG", lower=i),
             aggregator=dict(type=kind, name=f"a{i}", fieldName=column)) for i in range(scale(rng, 1, 1000))]


def doubling_post_aggregators(rng):
    """Each uses the one before it twice."""
    names = ["rows"] + [f"p{i}" for i in range(scale(rng, 1, 60))]
    return [dict(type="arithmetic", name=name, fn="+", fields=[dict(type="fieldAccess", fieldName=before)] * 2)
            for before, name in zip(names, names[1:])]


def query(rng, tables):
    body = dict(dataSource=rng.choice(list(tables)), intervals=[ALL_TIME] * rng.choice([1, 1, 1, scale(rng, 2, 50_000)]))
    grouped = dict(granularity=rng.choice(["all", "all", "second", "none", dict(type="duration", duration=scale(rng, 1, 1000))]),
                   aggregations=aggregators(rng), postAggregations=doubling_post_aggregators(rng) if rng.random() < .2 else [])
    body |= rng.choice([
        lambda: grouped | dict(queryType="timeseries"),
        lambda: grouped | dict(queryType="topN", dimension=dimension(rng, "d"), metric="rows", threshold=scale(rng, 1, 2**31 - 1)),
        lambda: grouped | dict(queryType="groupBy", dimensions=[dimension(rng, f"d{i}") for i in range(scale(rng, 1, 10))]),
        lambda: dict(queryType="scan", resultFormat=rng.choice(["list", "compactedList"])),
        lambda: dict(queryType="search", granularity=grouped["granularity"], limit=10**9, query=dict(type="insensitive_contains", value="a")),
        lambda: dict(queryType="segmentMetadata", analysisTypes=["cardinality", "minmax"]),
    ])()
    if body["queryType"] != "segmentMetadata" and rng.random() < .4:
        body["filter"] = condition(rng)
    return body
