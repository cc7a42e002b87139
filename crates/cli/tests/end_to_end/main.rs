//! Whole clusters of real processes, driven from outside. Every answer is compared with SQLite's over the same rows.
//!
//! `SEED=N` makes other rows and other queries.

mod bench;
mod bounds;
mod cold;
mod erasure;
mod estimates;
mod files;
mod history;
mod illness;
mod nested;
mod packs;
mod queries;
mod roll_up;
mod sampled_loads;
mod stream;
mod summaries;
mod support;
mod tuning;
