# Millions of groups on packed keys

A partitioned group-by interned each key, paired the ids, spelled the keys into one string, and interned that again. It now packs a large input's keys
into words, and sends each key as a column of its own. `scripts/time-groups` times it.
