//! The state machine that decides which rows a query counts.
