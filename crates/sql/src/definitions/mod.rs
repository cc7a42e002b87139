//! SQL that is not a query: a table file's [`formulas`] and [`summary`] definitions, and the [`claims`] of a grant's row filter.

pub mod claims;
pub mod formulas;
pub mod summary;
pub mod widened;
