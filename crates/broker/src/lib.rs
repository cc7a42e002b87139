//! The broker: pins a version, plans, scatters and merges.
