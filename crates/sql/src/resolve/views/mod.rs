//! Views. A view's text is resolved by itself, so no `WITH` query or column of its reader can capture one of its names.
//! Its plan then takes the place of a table's, before any type is resolved. All later steps see a subquery.

pub mod columns;
pub mod listing;

use crate::{
    error::{carry, classify},
    parse::{Baton, bounds},
    resolve::catalog::SYSTEM,
    rewrite::REPEATED,
};
use baton_types::{QueryError, TableSpec, ViewSpec};
use datafusion::{
    arrow::datatypes::SchemaRef,
    common::Column,
    error::Result,
    logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource},
    sql::sqlparser::tokenizer::{Token, Tokenizer},
};
use std::{
    borrow::Cow,
    cell::{Cell, RefCell},
    sync::Arc,
};

/// A view whose names are resolved.
pub struct ViewPlan {
    view: Arc<ViewSpec>,
    logical: LogicalPlan,
    /// The tables below it, once for each use.
    pub tables: Vec<Arc<TableSpec>>,
}

impl TableSource for ViewPlan {
    fn schema(&self) -> SchemaRef {
        self.logical.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.logical))
    }
}

/// The views of one query. Each is resolved once, however often it is read.
#[derive(Default)]
pub struct ViewPlans {
    planned: RefCell<Vec<Arc<ViewPlan>>>,
    depth: Cell<usize>,
}

impl ViewPlans {
    /// `resolve` gives the plan of the view's text, and the tables below it.
    pub fn plan(
        &self,
        view: Arc<ViewSpec>,
        resolve: impl FnOnce(&ViewSpec) -> Result<(LogicalPlan, Vec<Arc<TableSpec>>)>,
    ) -> Result<Arc<ViewPlan>> {
        if let Some(known) = self.planned.borrow().iter().find(|it| it.view.name == view.name) {
            return Ok(known.clone());
        }
        let depth = self.depth.get();
        bounds::check(depth < ViewSpec::MAX_DEPTH, "has too many views above one another")?;
        self.depth.set(depth + 1);
        let resolved = resolve(&view).and_then(|(logical, tables)| {
            // Views that each read the next twice would double the plan at every level.
            bounds::check(tables.len() <= bounds::MAX_TABLES, "has too many joins and subqueries")?;
            bounds::check_plan(&logical)?;
            Ok((with_columns_of(&view, logical)?, tables))
        });
        self.depth.set(depth);
        let (logical, tables) = resolved.map_err(|error| match classify(error) {
            QueryError::Invalid(why) => carry(QueryError::Invalid(format!("in the view {}: {why}", view.name))),
            other => carry(other),
        })?;
        let planned = Arc::new(ViewPlan { view, logical, tables });
        self.planned.borrow_mut().push(planned.clone());
        Ok(planned)
    }

    /// The definitions that the query's plan relies on.
    pub fn used(&self) -> Vec<Arc<ViewSpec>> {
        self.planned.borrow().iter().map(|it| it.view.clone()).collect()
    }
}

/// A view keeps its columns even where it does not know those below it, as with a system table.
fn with_columns_of(view: &ViewSpec, plan: LogicalPlan) -> Result<LogicalPlan> {
    let names = || view.columns.iter().map(|column| &column.name);
    if plan.schema().fields().iter().map(|field| field.name()).eq(names()) {
        return Ok(plan);
    }
    let own = plan.schema().columns();
    let find = |name: &String| {
        let found = own.iter().find(|column| column.name.split(REPEATED).next() == Some(name));
        Expr::Column(found.cloned().unwrap_or_else(|| Column::from_name(name))).alias(name)
    };
    LogicalPlanBuilder::from(plan).project(names().map(find))?.build()
}

/// The names that follow `sys.` in a view's text, which is the only way to read a system table.
pub fn system_tables_in(text: &str) -> Vec<String> {
    // Each query of a view asks this, so most texts are not taken apart.
    let is_word = |(at, _): (usize, &str)| !text[at + SYSTEM.len()..].starts_with(char::is_alphanumeric);
    if !text.match_indices(SYSTEM).any(is_word) {
        return Vec::new();
    }
    let mut tokens = Tokenizer::new(&Baton, text).tokenize().unwrap_or_default();
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let name = |token: &Token| match token {
        Token::Word(word) => Some(word.value.clone()),
        Token::SingleQuotedString(name) => Some(name.clone()),
        _ => None,
    };
    let is_system = |parts: &&[Token]| parts[1] == Token::Period && name(&parts[0]).as_deref() == Some(SYSTEM);
    tokens.windows(3).filter(is_system).filter_map(|parts| name(&parts[2])).collect()
}
