//! The replayable event log: Kafka, or the built-in stand-in.
