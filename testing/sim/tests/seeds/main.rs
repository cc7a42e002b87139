//! CI tells these tests from all others by their module's name, and runs them on the time that those leave idle.

mod simulated;
