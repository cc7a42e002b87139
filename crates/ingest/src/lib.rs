//! The ingester: log to tail, checkpoints and seals.
