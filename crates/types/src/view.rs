//! A view: a query that has a name.

use crate::{
    Column,
    format::{Since0_4_1, Since0_5},
};
use arrow_schema::Schema;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The names in a view's text are looked up anew by each query that reads it, with the rights of that query's user.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewSpec {
    pub name: String,
    pub sql: String,
    /// The result's columns when the view was made. It keeps their names, but a type follows the tables below.
    pub columns: Vec<Column>,
    /// The users' tables and views that `sql` itself names.
    pub reads: BTreeSet<String>,
    /// The columns that each of `reads` had when the view was made, in their order. `sql` is shown no others. The catalog fills
    /// this in, and one that is not listed is read as it is now.
    #[serde(with = "Since0_4_1")]
    pub known_columns: BTreeMap<String, Vec<Column>>,
    #[serde(with = "Since0_5")]
    pub dialect: ViewDialect,
}

/// What a view's text meant when it was made, and so means to every reader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewDialect {
    /// It was made before format 11.
    #[default]
    Of0_4,
    Baton,
    /// It was made over PostgreSQL's protocol.
    Postgres,
}

impl ViewSpec {
    /// The longest chain of views that read one another. Each level takes a share of the planner's stack.
    pub const MAX_DEPTH: usize = 32;

    pub fn arrow_schema(&self) -> Schema {
        Schema::new(self.columns.iter().map(|column| column.kind.field(&column.name)).collect::<Vec<_>>())
    }
}
