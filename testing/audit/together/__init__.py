"""The features together: tenants' joined dashboards over Kafka, with repeats, keys, views, statements, large joins and roll-ups, judged by DuckDB."""
