//! The load generator and answer checker.
