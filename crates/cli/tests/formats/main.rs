//! What earlier releases stored and sent still means the same. See docs/guides/upgrading.md before changing anything here.

mod samples;
mod schema;
