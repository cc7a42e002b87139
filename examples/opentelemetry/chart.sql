SELECT TIME_FLOOR(__time, 'PT1M') AS "minute", service, SUM(duration_ms) AS busy_ms
FROM spans
WHERE __time > NOW() - INTERVAL '1' HOUR
GROUP BY 1, 2
ORDER BY 1, 2
