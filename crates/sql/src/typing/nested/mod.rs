//! Arrays and JSON values, which have types of their own only while a query's types are being resolved.
//!
//! [`syntax`] turns their syntax into plain calls. DataFusion then resolves types, with Arrow's lists for arrays and
//! the typed functions of [`calls`]. After that [`lower`](crate::typing::lower) replaces every array and JSON value by its
//! [canonical text](baton_types::json), and every call by functions of that text. So the optimiser, pushdown, scans and
//! all that bounds memory see only strings. Real lists remain just below an `UNNEST` and above an `ARRAY_AGG`: see [`lists`].

pub mod calls;
pub mod equality;
pub mod lists;
pub mod literals;
pub mod syntax;
pub mod typed;
pub mod unnest;
