//! The coordinator: commits, assigns, places and schedules.

pub mod upkeep;
