//! What earlier releases stored and sent still means the same. See docs/development/formats.md before changing anything here.

mod samples;
mod schema;
