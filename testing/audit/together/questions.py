"""What is asked. `{own}` names the tenant in an admin's panel. A tenant leaves that to its row filters."""

RECENT = "e.__time >= DATE_TRUNC('minute', NOW()) - INTERVAL '1' MINUTE"
RAW = "e.__time >= MILLIS_TO_TIMESTAMP({raw})"
JOINED = "{events} e JOIN {campaigns} c ON e.campaign = c.campaign"
VIEW = f"SELECT e.__time, e.tenant, label, kind, cost FROM {JOINED} WHERE region <> {{number}}"
BY_VISITOR = "PARTITION BY visitor ORDER BY __time, cost"

PANELS = {
    "kinds": f"SELECT kind, COUNT(*), SUM(cost), MAX(cost) FROM {{events}} e WHERE {RAW} AND {{own}} GROUP BY 1",
    "minutes": f"SELECT TIMESTAMP_TO_MILLIS(DATE_TRUNC('minute', __time)), COUNT(*), SUM(cost) FROM {{events}} e WHERE {RECENT} AND {{own}} GROUP BY 1",
    "recent labels": f"SELECT label, COUNT(*), SUM(cost) FROM {JOINED} WHERE {RECENT} AND {{own}} GROUP BY 1",
    "all labels": "SELECT label, COUNT(*), SUM(cost) FROM {events} e LEFT JOIN {campaigns} c ON e.campaign = c.campaign WHERE {own} GROUP BY 1",
    "top campaigns": f"""SELECT campaign, SUM(cost) FROM {{events}} e WHERE {RAW} AND {{own}}
        AND campaign IN (SELECT campaign FROM {{campaigns}} WHERE label < 'd') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5""",
    "view": "SELECT label, COUNT(*), SUM(cost) FROM {view} e WHERE kind = 'click' AND {own} GROUP BY 1",
    "visitors": f"SELECT label, COUNT(DISTINCT visitor) FROM {JOINED} WHERE {RECENT} AND {{own}} GROUP BY 1",
    "budgets": "SELECT label, COUNT(*), SUM(budget), MIN(budget) FROM {campaigns} e WHERE {own} GROUP BY 1",
    "look-up": "SELECT LOOKUP(region, '{names}'), COUNT(*), SUM(budget) FROM {campaigns} e WHERE {own} GROUP BY 1",
}
# Their `number` lists the edges of three periods, the latest first.
THIS, LAST, FIRST = (f"e.__time >= {{number[{nth + 1}]}} AND e.__time < {{number[{nth}]}}" for nth in range(3))
IS_THIS, BOTH = "e.__time >= {number[1]}", "e.__time >= {number[2]} AND e.__time < {number[0]}"
COMPARISONS = {
    "periods as filters": f"""SELECT kind, COUNT(*) FILTER (WHERE {IS_THIS}), SUM(cost) FILTER (WHERE {IS_THIS}),
        SUM(cost) FILTER (WHERE e.__time < {{number[1]}}), COUNT(*) FROM {{events}} e WHERE {BOTH} AND {{own}} GROUP BY 1""",
    "periods apart": f"""SELECT CASE WHEN {IS_THIS} THEN 'now' ELSE 'before' END, COUNT(*), SUM(cost), MIN(cost) FROM {{events}} e
        WHERE ({THIS} OR {FIRST}) AND {{own}} GROUP BY 1""",
    "periods without an end": f"""SELECT SUM(CASE WHEN {IS_THIS} THEN cost ELSE 0 END), MAX(CASE WHEN {LAST} THEN cost END),
        COUNT(*) FILTER (WHERE e.__time BETWEEN {{number[3]}} AND {{number[1]}}) FROM {{events}} e WHERE e.__time > {{number[3]}} AND {{own}}""",
    "periods of labels": f"""SELECT label, SUM(cost) FILTER (WHERE {THIS}), SUM(cost) FILTER (WHERE {LAST}) FROM {JOINED}
        WHERE {BOTH} AND {{own}} GROUP BY 1""",
    "periods of the view": f"SELECT label, COUNT(*) FILTER (WHERE {IS_THIS}), COUNT(*) FROM {{view}} e WHERE {BOTH} AND {{own}} GROUP BY 1",
    "periods of buyers": f"""SELECT COUNT(DISTINCT visitor) FILTER (WHERE {IS_THIS}), COUNT(DISTINCT visitor) FROM {{events}} e
        WHERE {BOTH} AND kind = 'buy' AND {{own}}""",
    "rising campaigns": f"""SELECT campaign, SUM(CASE WHEN {IS_THIS} THEN cost ELSE 0 END) - SUM(CASE WHEN {LAST} THEN cost ELSE 0 END)
        FROM {{events}} e WHERE {BOTH} AND {{own}} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5""",
}
ANALYSES = {
    "three tables": f"SELECT name, kind, COUNT(*), SUM(cost) FROM {JOINED} LEFT JOIN {{names}} n ON n.region = c.region GROUP BY 1, 2",
    "large join": f"""SELECT e.kind, COUNT(*), COUNT(o.cost), SUM(e.cost - o.cost) FROM {{events}} e LEFT JOIN (SELECT * FROM {{events}} e
        WHERE {RAW} AND kind = 'buy' AND visitor > 200) o ON e.visitor = o.visitor AND e.tenant = o.tenant AND e.__time < o.__time WHERE {RAW} GROUP BY 1""",
    "window": f"""SELECT label, COUNT(*), SUM(cost - former) FROM (SELECT campaign, cost, LAG(cost) OVER ({BY_VISITOR}) AS former
        FROM {{events}} e WHERE {RAW}) e JOIN {{campaigns}} c ON e.campaign = c.campaign GROUP BY 1""",
    "first rows": f"""SELECT kind, COUNT(*), SUM(cost) FROM (SELECT kind, cost FROM {{events}} e WHERE {RAW} AND batch >= 0
        QUALIFY ROW_NUMBER() OVER ({BY_VISITOR} DESC) = 1) e GROUP BY 1""",
    "funnel": f"""SELECT steps, COUNT(*) FROM (SELECT FUNNEL(INTERVAL '30' SECOND, __time, kind = 'view', kind = 'click', kind = 'buy') AS steps
        FROM {{events}} e WHERE {RAW} AND batch >= 0 GROUP BY visitor) e WHERE steps > 0 GROUP BY 1""",
    "orphans": "SELECT kind, COUNT(*), SUM(cost) FROM {events} e WHERE campaign NOT IN (SELECT campaign FROM {campaigns}) GROUP BY 1",
}
STREAM = f"SELECT cost, REPEAT(id, 40) FROM {{events}} e WHERE {RAW} AND kind = 'buy' AND batch <= {{number}}"
QUESTIONS = PANELS | COMPARISONS | ANALYSES | {"stream": STREAM}

# DuckDB lacks these functions.
IN_DUCKDB = {
    "look-up": "SELECT name, COUNT(*), SUM(budget) FROM {campaigns} e LEFT JOIN {names} USING (region) WHERE {own} GROUP BY 1",
    "funnel": f"""WITH live AS (SELECT visitor, kind, epoch_ms(__time) AS t FROM {{events}} e WHERE {RAW} AND batch >= 0)
        SELECT steps, COUNT(*) FROM (SELECT MAX(CASE WHEN c.t - a.t < 30000 THEN 3 WHEN b.t - a.t < 30000 THEN 2 ELSE 1 END) AS steps
        FROM (FROM live WHERE kind = 'view') a ASOF LEFT JOIN (FROM live WHERE kind = 'click') b ON a.visitor = b.visitor AND a.t < b.t
        ASOF LEFT JOIN (FROM live WHERE kind = 'buy') c ON a.visitor = c.visitor AND b.t < c.t GROUP BY a.visitor) GROUP BY 1""",
}
