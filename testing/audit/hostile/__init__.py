"""`testing/audit/run --hostile`: generated SQL and events that try to take a node down. `campaign` says what is checked."""
