//! The outline of a plan: its operators without their expressions. It says just enough to tell how their rows may be divided.

pub mod bounds;
pub mod halves;
mod number;

pub use number::Numbered;

use crate::plan::Attempt;
use baton_types::{ColumnType, TableScan};
use serde::{Deserialize, Serialize};

/// A plan with more levels of operators has no outline, and stays on the broker.
pub const MAX_DEPTH: usize = 400;

#[derive(Serialize, Deserialize)]
pub struct Outline {
    /// Each comes after its inputs and subqueries, which it names by their places here. The last gives the result.
    pub nodes: Vec<Node>,
    pub columns: Vec<(String, ColumnType)>,
    pub next_attempt: Option<Attempt>,
    /// Whether the scans that are read into partitions must be [exact](TableScan::make_exact).
    #[serde(with = "baton_types::format::Since0_4_1")]
    pub rounds_once: bool,
    /// For `EXPLAIN ANALYZE`, the lines of a plain `EXPLAIN`. Servers do without them.
    pub explanation: Option<Vec<String>>,
}

/// One operator. Its columns are named by their places. The keys that the operator above computes from them count as further columns.
#[derive(Serialize, Deserialize)]
pub struct Node {
    pub operator: Operator,
    pub inputs: Vec<usize>,
    /// Scalar subqueries of its expressions.
    pub subqueries: Vec<usize>,
    /// For each input, and each of this node's columns, the input's column that it is a copy of.
    pub copies: Vec<Vec<Option<usize>>>,
    /// What to call it if it holds too many rows.
    pub name: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub enum Operator {
    Scan {
        scan: TableScan,
        is_below_joins: bool,
    },
    SystemTable(String),
    /// Rows that are written in the query.
    Values,
    /// Makes one row of each row.
    Project,
    /// Makes any number of rows of each row.
    FilterOrUnnest,
    Join(Join),
    Aggregate(Aggregate),
    /// All its functions are partitioned by these columns of its input.
    Window {
        keys: Vec<usize>,
    },
    /// A sort, a limit or both. It needs only the first `limit` rows of any part of its input.
    Order {
        limit: Option<u64>,
    },
    /// `is_ordered` if the order of its branches can show in the result.
    Union {
        is_ordered: bool,
    },
}

/// Arrays have an entry for the left input, and one for the right.
#[derive(Serialize, Deserialize)]
pub struct Join {
    /// Pairs of columns that are equal in rows that matter to each other, and hash alike.
    pub keys: Vec<[usize; 2]>,
    pub bounds: Vec<Difference>,
    /// Whether a side's rows show only beside a partner. They may then be given to every task.
    pub may_repeat: [bool; 2],
    /// Whether a side's rows without a partner leave no trace.
    pub may_filter: [bool; 2],
    /// Whether a side's columns are null beside a row without a partner.
    pub is_padded: [bool; 2],
    /// See [`baton_types::shuffle::Split::has_witnesses`]. They are of the right side.
    pub needs_witnesses: bool,
}

/// Says that in partners, the left one of two columns of longs or times exceeds the right one by at least and at most so much.
#[derive(Serialize, Deserialize)]
pub struct Difference {
    pub columns: [usize; 2],
    pub least: Option<i64>,
    pub most: Option<i64>,
}

#[derive(Serialize, Deserialize)]
pub struct Aggregate {
    /// Whether it has [`halves`].
    pub has_halves: bool,
    /// A column of its input that decides the values which it counts distinctly. Its halves are right only if all rows with one
    /// such value and of one group are in one task.
    pub distinct: Option<usize>,
    pub is_total: bool,
}
