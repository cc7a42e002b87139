//! Filters and partial aggregates over segments.
