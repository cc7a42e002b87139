SELECT TIME_FLOOR(__time, 'PT1M') AS "minute", media, COUNT(*) AS impressions
FROM impressions
WHERE __time > NOW() - INTERVAL '1' HOUR
GROUP BY 1, 2
ORDER BY 1, 2
