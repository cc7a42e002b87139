-- Trades in 8,000 symbols on 14 venues, between 300,000 accounts. A few symbols and accounts have most of the trades.

-- A number in [0, 1) that depends on h and on the label k.
CREATE MACRO unit(h, k) AS (hash(xor(h::UBIGINT, hash(k::BIGINT))) % 1000000007)::DOUBLE / 1000000007;
-- From 1 to n. Each doubling of the rank has the same share of the draws.
CREATE MACRO skewed(x, n) AS floor(pow(n + 1, x))::BIGINT;

-- A symbol keeps its sector, and its price drifts around a level of its own. An account keeps its desk.
CREATE MACRO events(seed, first, count, from_ms, to_ms) AS TABLE
WITH numbered AS (
  SELECT (from_ms + (n - first) * (to_ms - from_ms) // count)::BIGINT AS at_ms, hash(hash(n) // 2 + seed::UBIGINT) AS h
  FROM range(first, first + count) numbers(n)),
matched AS (
  SELECT *, skewed(unit(h, 1), 8000) AS s, skewed(unit(h, 2), 300000) AS buying, skewed(unit(h, 3), 300000) AS selling,
         CASE WHEN unit(h, 4) < 0.99 THEN 10 * skewed(unit(h, 5), 100) ELSE 1000 * skewed(unit(h, 5), 100) END AS shares
  FROM numbered)
SELECT at_ms AS __time,
       'S' || s AS symbol,
       'sector-' || floor(unit(s, 6) * 11)::BIGINT AS sector,
       'V' || skewed(unit(h, 7), 14) AS venue,
       buying AS buyer,
       selling AS seller,
       'desk-' || floor(unit(buying, 8) * 400)::BIGINT AS desk,
       CASE WHEN unit(h, 9) < 0.5 THEN 'buy' ELSE 'sell' END AS aggressor,
       CASE WHEN unit(h, 10) < 0.03 THEN 'auction' WHEN unit(h, 10) < 0.04 THEN 'late report' END AS conditions,
       round((5 + 300 * unit(s, 11)) * (1 + 0.1 * sin(at_ms / 4e8 + s) + 0.002 * unit(h, 12)), 2) AS price,
       shares AS quantity,
       1 + shares * 3 // 100 AS fee_cents,
       20 + skewed(unit(h, 13), 2000) AS match_us
FROM matched;
