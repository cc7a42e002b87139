//! One test program, since linking DataFusion takes longer than all of these.

mod cases;
mod fixture;
mod generated;
