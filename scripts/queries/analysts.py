"""Three tables, and analysts' queries of them as BI tools write them. `scripts/time-analysts` times them."""

import re

# DuckDB's macros for the tables. `skewed` favours a few of `n` values, which are not neighbours.
MACROS = """
CREATE MACRO draw(i, k) AS (hash(hash(i * 64 + k)) >> 11) / 9007199254740992;
CREATE MACRO skewed(i, k, n) AS floor(pow(n + 1, draw(i, k)) - 1)::BIGINT * 7919 % n;
CREATE MACRO one_of(i, k, choices) AS choices[1 + floor(pow(draw(i, k), 2.5) * len(choices))::INTEGER];
"""
# The rows of each table span 90 days from 2026-01-01.
TIME = "epoch_ms(1767225600000 + floor((i + draw(i, 0)) * 7776000000 / {rows})::BIGINT) AS __time"
TABLES = {
    "trips": f"""SELECT {TIME}, 'city ' || skewed(i, 1, 60) AS city, skewed(i, 2, 260) AS zone, skewed(i, 3, 200000) AS driver,
        one_of(i, 4, ['economy', 'comfort', 'pool', 'van', 'luxury']) AS product,
        one_of(i, 5, ['completed', 'completed', 'completed', 'cancelled', 'no_show']) AS status,
        one_of(i, 6, ['card', 'cash', 'wallet', 'voucher']) AS payment, 1 + skewed(i, 7, 6) AS passengers,
        round(0.3 + pow(draw(i, 8), 3) * 40, 2) AS km, (120 + km * 95 + draw(i, 9) * 600)::BIGINT AS seconds,
        round(2.5 + km * 1.4 + draw(i, 10) * 3, 2) AS fare, CASE WHEN payment <> 'cash' THEN round(fare * draw(i, 11) / 4, 2) END AS tip,
        CASE WHEN draw(i, 12) < 0.08 THEN round(draw(i, 13) * 9, 2) ELSE 0 END AS tolls,
        CASE WHEN draw(i, 14) < 0.6 THEN 5 - skewed(i, 15, 5) END AS rating, draw(i, 16) < 0.15 AS is_surge""",
    "requests": f"""SELECT {TIME}, 'pop-' || skewed(i, 1, 40) AS pop, 'www.site' || skewed(i, 2, 3000) || '.example' AS host,
        one_of(i, 3, ['GET', 'GET', 'POST', 'HEAD', 'PUT']) AS method,
        one_of(i, 4, [200, 200, 200, 304, 206, 301, 404, 403, 500, 503])::BIGINT AS status,
        one_of(i, 5, ['HIT', 'MISS', 'BYPASS', 'EXPIRED']) AS cache, 'C' || skewed(i, 6, 190) AS country,
        '/' || one_of(skewed(i, 7, 150000), 8, ['static', 'api', 'images', 'video', 'account', 'search']) || '/item-'
            || skewed(i, 7, 150000) || one_of(skewed(i, 7, 150000), 9, ['.js', '.png', '.html', '.json', '']) AS path,
        'Mozilla/5.0 (' || one_of(i, 10, ['Windows NT 10.0', 'iPhone', 'Linux; Android 14', 'Macintosh', 'compatible; Googlebot'])
            || ') Engine/' || skewed(i, 11, 400) AS agent,
        skewed(i, 12, 60000) AS asn, floor(pow(2, 7 + draw(i, 13) * 15))::BIGINT AS bytes, (1 + pow(draw(i, 14), 6) * 3000)::BIGINT AS ms,
        CASE WHEN cache <> 'HIT' THEN (20 + pow(draw(i, 15), 4) * 2000)::BIGINT END AS origin_ms""",
    "sales": f"""SELECT {TIME}, 'store ' || skewed(i, 1, 900) AS store, 'region ' || skewed(i, 1, 900) % 12 AS region,
        'SKU-' || (100000 + skewed(i, 2, 80000)) AS sku, 'category ' || skewed(i, 2, 80000) % 35 AS category,
        one_of(i, 3, ['shop', 'web', 'app']) AS channel, CASE WHEN draw(i, 4) < 0.7 THEN skewed(i, 5, 3000000) END AS customer,
        1 + skewed(i, 6, 12) AS quantity, 99 + (hash(skewed(i, 2, 80000)) % 20000)::BIGINT AS price, price * 6 // 10 AS cost,
        one_of(i, 7, [0, 0.05, 0.1, 0.2, 0.3])::DOUBLE AS discount, CASE WHEN draw(i, 8) < 0.12 THEN 'P' || skewed(i, 9, 150) END AS promotion,
        draw(i, 10) < 0.04 AS is_returned""",
}

FEBRUARY = "__time >= TIMESTAMP '2026-02-01 00:00:00' AND __time < TIMESTAMP '2026-03-01 00:00:00'"
SKUS = ", ".join(f"'SKU-{100000 + it * 37}'" for it in range(2000))
CUSTOMERS = ", ".join(str(it * 7919 % 3000000) for it in range(0, 25000, 5))
STORES = ", ".join(f"'store {it * 11}'" for it in range(60))
CLASSES = ", ".join(f"SUM(CASE WHEN status >= {it}00 AND status < {it + 1}00 THEN 1 ELSE 0 END)" for it in range(2, 6))
CHANNELS = ", ".join(f"SUM(CASE WHEN channel = '{it}' THEN quantity * price ELSE 0 END)" for it in ("shop", "web", "app"))
PAYMENTS = ", ".join(f"SUM(fare) FILTER (WHERE payment = '{it}')" for it in ("card", "cash", "wallet", "voucher"))
QUERIES = {
    "totals": "SELECT COUNT(*), SUM(fare), SUM(tip), AVG(km), AVG(seconds), MAX(fare), AVG(rating) FROM trips WHERE status = 'completed'",
    "by-product": "SELECT product, COUNT(*), SUM(fare), AVG(fare), AVG(km), SUM(seconds), AVG(tip), AVG(rating) FROM trips GROUP BY 1",
    "rates": """SELECT city, COUNT(CASE WHEN status = 'cancelled' THEN 1 END) * 1.0 / COUNT(*), AVG(CASE WHEN is_surge THEN fare END),
        AVG(CASE WHEN rating >= 4 THEN 1.0 ELSE 0.0 END) FROM trips GROUP BY 1""",
    "by-payment": f"SELECT DATE_TRUNC('day', __time), {PAYMENTS} FROM trips GROUP BY 1",
    "takings": "SELECT city, product, SUM(fare + COALESCE(tip, 0) + tolls), SUM(fare) / NULLIF(SUM(km), 0) FROM trips GROUP BY 1, 2",
    "speed": "SELECT EXTRACT(HOUR FROM __time), AVG(km * 3600 / NULLIF(seconds, 0)), COUNT(*) FROM trips WHERE km > 1 GROUP BY 1",
    "histogram": "SELECT FLOOR(fare / 5.0) * 5.0, COUNT(*) FROM trips GROUP BY 1",
    "tiers": """SELECT CASE WHEN km < 2 THEN 'short' WHEN km < 10 THEN 'medium' ELSE 'long' END, passengers, COUNT(*), AVG(fare)
        FROM trips GROUP BY 1, 2""",
    "one-city": f"SELECT zone, COUNT(*), AVG(fare), MAX(tip) FROM trips WHERE city = 'city 55' AND product = 'van' AND {FEBRUARY} GROUP BY 1",
    "spread": "SELECT product, STDDEV_SAMP(fare), MIN(fare), MAX(fare), MIN(km), MAX(km) FROM trips GROUP BY 1",
    "generous": "SELECT payment, COUNT(*) FROM trips WHERE tip > fare * 0.2 GROUP BY 1",
    "classes": f"SELECT DATE_TRUNC('hour', __time), {CLASSES} FROM requests WHERE {FEBRUARY} GROUP BY 1",
    "hit-ratio": """SELECT pop, COUNT(*), COUNT(*) FILTER (WHERE cache = 'HIT'), SUM(bytes), SUM(bytes) FILTER (WHERE cache = 'HIT'),
        AVG(ms), AVG(origin_ms) FROM requests GROUP BY 1""",
    "top-hosts": "SELECT host, SUM(bytes) AS b, COUNT(*), AVG(ms) FROM requests WHERE method = 'GET' GROUP BY 1 ORDER BY b DESC LIMIT 20",
    "errors": "SELECT path, COUNT(*) AS n FROM requests WHERE status >= 500 GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
    "devices": """SELECT CASE WHEN agent LIKE '%bot%' THEN 'robot' WHEN agent LIKE '%iPhone%' OR agent LIKE '%Android%' THEN 'phone'
        ELSE 'desktop' END, COUNT(*), SUM(bytes) FROM requests GROUP BY 1""",
    "contains": "SELECT country, COUNT(*) FROM requests WHERE LOWER(path) LIKE '%item-77%' GROUP BY 1",
    "sections": "SELECT REGEXP_REPLACE(path, '^/([a-z]+)/.*$', '$1'), COUNT(*), AVG(LENGTH(path)) FROM requests GROUP BY 1",
    "apdex": """SELECT country, (SUM(CASE WHEN ms <= 100 THEN 1 WHEN ms <= 400 THEN 0.5 ELSE 0 END)) / COUNT(*) FROM requests
        WHERE status NOT IN (301, 304) GROUP BY 1""",
    "one-network": "SELECT pop, status, COUNT(*), SUM(bytes), MAX(ms) FROM requests WHERE asn = 19190 GROUP BY 1, 2",
    "slowest": "SELECT __time, host, path, ms FROM requests WHERE cache = 'MISS' ORDER BY ms DESC, __time LIMIT 50",
    "choices": "SELECT DISTINCT country FROM requests ORDER BY 1 LIMIT 1000",
    "margin": """SELECT region, channel, SUM(quantity), SUM(quantity * price), SUM(quantity * price * (1 - discount)),
        SUM(quantity * (price - cost)), AVG(discount), COUNT(*) FROM sales WHERE NOT is_returned GROUP BY 1, 2""",
    "pivot": f"SELECT category, {CHANNELS} FROM sales GROUP BY 1",
    "periods": f"""SELECT store, SUM(CASE WHEN {FEBRUARY} THEN price END),
        SUM(CASE WHEN __time < TIMESTAMP '2026-02-01 00:00:00' THEN price END) FROM sales GROUP BY 1""",
    "promotions": "SELECT COALESCE(promotion, 'none'), COUNT(*), COUNT(customer), SUM(price) FROM sales GROUP BY 1",
    "weeks": "SELECT DATE_TRUNC('week', __time), category, SUM(CAST(price AS DOUBLE) / 100) FROM sales GROUP BY 1, 2",
    "some-stores": f"SELECT category, SUM(price), COUNT(*) FROM sales WHERE store IN ({STORES}) GROUP BY 1",
    "many-skus": f"SELECT region, SUM(quantity) FROM sales WHERE sku IN ({SKUS}) GROUP BY 1",
    "audience": f"SELECT channel, COUNT(*), SUM(price) FROM sales WHERE customer IN ({CUSTOMERS}) GROUP BY 1",
    "labels": "SELECT region || ' / ' || channel, SUM(price) FROM sales GROUP BY 1",
    "outcomes": "SELECT CONCAT(method, ' ', CAST(status AS VARCHAR)), COUNT(*) FROM requests GROUP BY 1",
    "sizes": "SELECT FLOOR(bytes / 100000.0) * 100000, COUNT(*) FROM requests GROUP BY 1",
    "magnitudes": "SELECT FLOOR(LOG10(bytes)), COUNT(*) FROM requests GROUP BY 1",
    "overhead": "SELECT pop, SUM(GREATEST(ms - origin_ms, 0)), MAX(LEAST(ms, bytes)) FROM requests GROUP BY 1",
    "pace": "SELECT ROUND(seconds / km), COUNT(*) FROM trips GROUP BY 1",
}


def for_duckdb(sql: str) -> str:
    return re.sub(r"DATE_TRUNC\([^)]*\)", r"\g<0>::TIMESTAMP", sql).replace("'$1'", r"'\1'")


def for_clickhouse(sql: str) -> str:
    return sql.replace("'$1'", r"'\1'").replace("TIMESTAMP '", "'")


def clickhouse_type(kind: str, least: object, most: object, has_nulls: bool) -> str:
    """The narrowest type for a column of DuckDB's, as an expert would choose it."""
    name = {"TIMESTAMP": "DateTime64(3)", "VARCHAR": "String", "DOUBLE": "Float64", "BOOLEAN": "Bool"}.get(kind)
    if name is None:
        assert isinstance(least, int) and isinstance(most, int) and least >= 0
        name = next(f"UInt{bits}" for bits in (8, 16, 32, 64) if most < 1 << bits)
    name = f"Nullable({name})" if has_nulls else name
    return f"LowCardinality({name})" if kind == "VARCHAR" else name
