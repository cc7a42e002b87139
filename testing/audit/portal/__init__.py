"""A portal: tenants with signed tokens ask joined dashboards of a table that drops repeats, beside deletions, replacements and faults."""
