//! One test program, since linking DataFusion takes longer than all of these.

mod cache;
mod cases;
mod direct;
mod engine;
mod estimates;
mod fixture;
mod formulas;
mod functions;
mod generated;
mod hostile;
mod kept;
mod lowered;
mod moving;
mod path_columns;
mod refusals;
mod shares;
mod subqueries;
mod summaries;
mod type_pairs;
mod zones;
