//! The coordinator: commits, assigns, places and schedules.
