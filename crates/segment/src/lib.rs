//! The immutable columnar file.
