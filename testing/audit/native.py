"""Questions as Druid's native queries."""

from .data import STRINGS, text
from .questions import PERIODS, interval


def can_put(q):
    return (not any(key in PERIODS for key in q["keys"]) and not q["having"]
            and not any(f in ("DISTINCT", "AVG") or f == "COUNT" and column for f, column, _ in q["aggs"]))


def condition(column, operator, value):
    kind, literal = ("STRING", text) if column in STRINGS else ("LONG", int)
    if operator == "IN":
        return dict(type="in", dimension=column, values=list(map(literal, value)))
    if operator == "<>":
        return dict(type="not", field=condition(column, "=", value))
    if operator == "=":
        return dict(type="equals", column=column, matchValueType=kind, matchValue=literal(value))
    bound = dict(lower=value) if operator == ">=" else dict(upper=value, upperOpen=True)
    return dict(type="range", column=column, matchValueType=kind, **bound)


def aggregator(name, function, column, only):
    plain = dict(type="count", name=name) if function == "COUNT" else dict(
        type=("double" if column == "d" else "long") + function.title(), name=name, fieldName=column)
    return dict(type="filtered", filter=condition(*only), aggregator=plain) if only else plain


def put(table, q):
    """The query, and a function that turns its reply into rows."""
    names = [f"c{i}" for i in range(len(q["keys"]) + len(q["aggs"]))]
    dimensions = [dict(type="default", dimension=key, outputName=name, outputType="STRING" if key in STRINGS else "LONG")
                  for key, name in zip(q["keys"], names)]
    body = dict(dataSource=table, granularity="all", intervals=[interval(q["window"])],
                aggregations=[aggregator(name, *agg) for name, agg in zip(names[len(dimensions):], q["aggs"])])
    if q["where"]:
        body["filter"] = dict(type="and", fields=[condition(*c) for c in q["where"]])

    def rows(events):
        return [[event.get(name) for name in names] for event in events]

    if not dimensions:
        return body | dict(queryType="timeseries"), lambda reply: rows(r["result"] for r in reply)
    if len(dimensions) == 1 and q["order"] == [[1, True]] and not q["offset"]:
        body |= dict(queryType="topN", dimension=dimensions[0], metric="c1", threshold=q["limit"])
        return body, lambda reply: rows(event for r in reply for event in r["result"])
    if q["limit"]:
        strings = [i for i, key in enumerate(q["keys"]) if key in STRINGS]
        body["limitSpec"] = dict(type="default", limit=q["limit"], offset=q["offset"], columns=[
            dict(dimension=names[i], direction="descending" if descending else "ascending",
                 dimensionOrder="lexicographic" if i in strings else "numeric") for i, descending in q["order"]])
    return body | dict(queryType="groupBy", dimensions=dimensions), lambda reply: rows(r["event"] for r in reply)
