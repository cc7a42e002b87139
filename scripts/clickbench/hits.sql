-- One day of page views that resemble ClickBench's `hits`, in DuckDB's SQL. Only the 25 columns that its queries name
-- are made. The comments give the figures aimed at for 100 million rows; README.md has those that came out.
-- Every value is a function of the row's number, so any two runs of one DuckDB version write the same rows.

-- A number in [0, 1) that depends on the key and the salt alone.
CREATE MACRO uniform(key, salt) AS (hash(xor(hash(key), hash(salt))) >> 11) / 9007199254740992.0;
-- A 63-bit identifier for the key.
CREATE MACRO identifier(key, salt) AS (hash(xor(hash(key), hash(salt))) >> 1)::BIGINT;
-- A rank from 1 to n. The chance of rank r falls as r to the power of -exponent, which must not be 1.
CREATE MACRO zipf(u, n, exponent) AS
    floor(pow(1 + u * (pow(n + 1, 1 - exponent) - 1), 1 / (1 - exponent)))::BIGINT;
CREATE MACRO flag(key, salt, chance) AS (uniform(key, salt) < chance)::SMALLINT;

-- Some words are far more common than others, as in real text. The variables hold 4,096 words each.
CREATE MACRO word_index(key, salt) AS 1 + floor(pow(uniform(key, salt), 3) * 4096)::INTEGER;
CREATE MACRO latin(key, salt) AS getvariable('latin')[word_index(key, salt)];
CREATE MACRO cyrillic(key, salt) AS getvariable('cyrillic')[word_index(key, salt)];

CREATE MACRO host(site) AS concat(CASE WHEN site % 3 = 0 THEN 'www.' END, latin(site, 'host'), site, '.ru');
-- About 90 bytes. One page in 6,000 mentions a search engine, which some queries look for.
CREATE MACRO url(site, page) AS concat(
    'http://', host(site), '/', latin(site * 16 + page % 16, 'section'), '/',
    latin(page + site, 'a'), '-', latin(page + site, 'b'), '/', page,
    CASE WHEN uniform(page + site, 'query') < 0.6 THEN concat(
        '?', latin(site, 'parameter'), '=', identifier(page * 8192 + site, 'token') % 10000000000,
        '&search=', latin(page + site, 'c'), '%20', latin(page + site, 'd'), '&price_from=&price_to=&sort=') END,
    CASE WHEN page > 100 AND uniform(page * 8192 + site, 'engine') < 0.00035 THEN
        CASE WHEN page % 4 = 0 THEN '&from=www.google.ru' ELSE '&from=google' END END);
CREATE MACRO title(site, number) AS concat_ws(' ',
    cyrillic(number + site, 'a'), cyrillic(number + site, 'b'), cyrillic(number + site, 'c'),
    CASE WHEN number % 2 = 0 THEN cyrillic(number + site, 'd') END, number,
    CASE WHEN number > 100 AND uniform(number * 8192 + site, 'engine') < 0.0015 THEN 'Google' END,
    '-', cyrillic(site, 'name'), cyrillic(site, 'slogan'), host(site));
CREATE MACRO phrase(number) AS concat_ws(' ',
    cyrillic(number, 'e'), cyrillic(number, 'f'), cyrillic(number, 'g'), cyrillic(number, 'h'),
    CASE WHEN number % 3 = 0 THEN cyrillic(number, 'i') END);

-- The rows from number `first` on. `focus` is the share of them that belongs to site 62, which seven queries ask about.
CREATE MACRO hits(day, first, count, focus) AS TABLE
WITH visits AS (
    -- Four views a visit on average, and 17.6 million people.
    SELECT range AS view, (range + identifier(range, 'visit') % 4) // 4 AS visit,
        zipf(uniform(visit, 'person'), 59e6, 0.55) AS person
    FROM range(first, first + count)
), sites AS (
    -- 6,506 sites, of which 100 have over 100,000 views. Most people keep to one.
    SELECT *, CASE WHEN uniform(visit, 'focus') < focus THEN 62
        ELSE 100 + zipf(uniform(CASE WHEN uniform(visit, 'loyal') < 0.8 THEN person ELSE -visit END, 'site'), 6506, 1.1)
        END AS site
    FROM visits
), pages AS (
    SELECT *,
        -- 18.3 million addresses. The commonest, the largest site's front page, has 3% of all views.
        CASE WHEN site IN (62, 101) AND uniform(view, 'front') < 0.15 THEN 1
            ELSE zipf(uniform(view, 'page'), 130e3, 1.05) END AS page,
        CASE WHEN site = 62 AND uniform(view, 'portal') < 0.13 THEN 1
            ELSE zipf(uniform(view, 'previous'), 130e3, 1.05) END AS previous_page,
        zipf(uniform(view, 'outside'), 45e6, 0.9) AS outside_page,
        uniform(view, 'origin') AS origin,
        -- 13% of the views come from a search, with 6 million phrases.
        uniform(view, 'search') < CASE WHEN uniform(visit, 'searcher') < 0.4 THEN 0.329 ELSE 0 END AS searched,
        uniform(person, 'mobile') < 0.056 AS mobile,
        CASE WHEN uniform(person, 'screen') < 0.97 THEN
            [1368, 1638, 1996, 1750, 1917, 1087, 1250, 508, 582, 2560][zipf(uniform(person, 'width'), 10, 1.2)]
            ELSE 300 + identifier(person, 'width') % 2159 END AS width
    FROM sites
), texts AS (
    SELECT *, url(site, page) AS url,
        -- 19% have no referrer; the others have 19.7 million, on 3 million hosts.
        CASE WHEN origin < 0.19 THEN '' WHEN origin < 0.65 THEN url(site, previous_page)
            ELSE url(10000 + zipf(uniform(outside_page, 'host'), 9e6, 0.9), outside_page) END AS referrer
    FROM pages
)
SELECT
    day::TIMESTAMP + to_seconds(((4 * visit - first) * 86250 // count + identifier(view, 'second') % 140).greatest(0))
        AS __time,
    day::VARCHAR AS EventDate,
    identifier(view, 'watch') AS WatchID,
    site::INTEGER AS CounterID,
    CASE WHEN person = 5000 THEN 435090932899640449 ELSE identifier(person, 'user') END AS UserID,
    -- 9.8 million addresses, shared among the people.
    (identifier(zipf(uniform(person, 'address'), 17e6, 0.4), 'ip') % 4294967296 - 2147483648)::INTEGER AS ClientIP,
    zipf(uniform(person, 'region'), 9040, 1.25)::INTEGER AS RegionID,
    url AS URL,
    CASE WHEN site = 62 AND page = 1 THEN 2868770270353813622 ELSE identifier(url, 'hash') END AS URLHash,
    -- 9.4 million titles: a few pages share each.
    CASE WHEN uniform(view, 'untitled') < 0.15 THEN '' ELSE title(site, 1 + page // 6) END AS Title,
    referrer AS Referer,
    CASE WHEN referrer = url(62, 1) THEN 3594120000172545465 ELSE identifier(referrer, 'hash') END AS RefererHash,
    CASE WHEN searched THEN phrase(zipf(uniform(view, 'phrase'), 22.5e6, 0.8)) ELSE '' END AS SearchPhrase,
    CASE WHEN searched THEN 1 + zipf(uniform(visit, 'engine'), 95, 2.6) ELSE 0 END::SMALLINT AS SearchEngineID,
    CASE WHEN uniform(view, 'advert') < 0.0063 THEN 1 + zipf(uniform(view, 'network'), 18, 2.3) ELSE 0 END::SMALLINT
        AS AdvEngineID,
    CASE WHEN searched THEN 3 WHEN origin < 0.19 THEN 0 WHEN origin < 0.65 THEN -1
        ELSE zipf(uniform(visit, 'source'), 8, 1.5) END::SMALLINT AS TraficSourceID,
    CASE WHEN mobile THEN zipf(uniform(person, 'maker'), 43, 2.5) ELSE 0 END::SMALLINT AS MobilePhone,
    CASE WHEN mobile THEN 'Model ' || zipf(pow(uniform(person, 'model'), 4), 165, 2.0) ELSE '' END AS MobilePhoneModel,
    width::SMALLINT AS ResolutionWidth,
    (width - floor(pow(uniform(person, 'window'), 6) * 250))::SMALLINT AS WindowClientWidth,
    (width // 2 - floor(pow(uniform(person, 'toolbars'), 2) * 140))::SMALLINT AS WindowClientHeight,
    flag(view, 'refresh', 0.07) AS IsRefresh,
    flag(view, 'link', 0.07) AS IsLink,
    flag(view, 'download', 0.005) AS IsDownload,
    flag(view, 'uncounted', 0.03) AS DontCountHits
FROM texts;
