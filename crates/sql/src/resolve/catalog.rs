//! Name resolution: tells DataFusion which table or function each name in a query refers to.

use crate::{
    definitions::summary::Kept,
    error::invalid,
    functions::{self, Library},
    pushdown::template::Template,
    resolve::{
        information::View,
        views::{self, ViewPlan},
    },
    rewrite::lookup_calls,
    typing::{nested::calls, planned_schema},
};
use baton_types::{Snapshot, TableSpec, ViewSpec, Zone, sample::draw_column, scan::Output};
use datafusion::{
    arrow::datatypes::{DataType, SchemaRef},
    common::{TableReference, config::ConfigOptions},
    error::Result,
    logical_expr::{
        AggregateUDF, HigherOrderUDF, ScalarUDF, TableScan, TableSource, WindowUDF,
        planner::{ContextProvider, ExprPlanner, RelationPlanner},
    },
};
use std::{any::Any, cell::RefCell, collections::BTreeSet, sync::Arc};

/// The schema that holds the users' tables, named as Druid's clients expect.
pub const TABLES: &str = "druid";
pub const SYSTEM: &str = "sys";
pub const INFORMATION: &str = "INFORMATION_SCHEMA";

/// A leaf of a plan: where its rows come from, and their columns. It holds no rows, so that plans can be cached.
pub struct PlanSource {
    pub origin: SourceKind,
    pub schema: SchemaRef,
}

/// Where the rows of a [`PlanSource`] come from.
pub enum SourceKind {
    /// A user's table, before pushdown. Pushdown replaces every one of these with a `Scan`.
    Table(Arc<TableSpec>),
    /// A scan of a user's table, whose filter may still have placeholders.
    Scan(Box<Template>),
    /// The subquery at this place among those that [run first](crate::optimizer::subqueries_first).
    Subquery(usize),
    /// A table of the `sys` schema.
    System(&'static str),
    /// A view of `INFORMATION_SCHEMA`.
    Information(View),
}

impl PlanSource {
    /// The source behind one of DataFusion's scan nodes, if it is ours.
    pub fn of(scan: &TableScan) -> Option<Arc<Self>> {
        (scan.source.clone() as Arc<dyn Any + Send + Sync>).downcast().ok()
    }

    /// See [`Template::is_below_joins`].
    pub fn is_below_joins(&self) -> bool {
        matches!(&self.origin, SourceKind::Scan(it) if it.is_below_joins)
    }

    /// Whether it is a scan that gives a table's rows, and not groups.
    pub fn is_rows_of_a_table(&self) -> bool {
        matches!(&self.origin, SourceKind::Scan(it) if matches!(it.first().output, Output::Rows(_)))
    }
}

impl TableSource for PlanSource {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// Looks up the tables and functions of one query, and records which tables the query uses.
pub struct NameResolver<'a> {
    pub library: &'a Library,
    pub options: &'a ConfigOptions,
    pub expr_planners: Vec<Arc<dyn ExprPlanner>>,
    pub relation_planners: [Arc<dyn RelationPlanner>; 2],
    pub zone: Option<Zone>,
    pub snapshot: Option<&'a dyn Snapshot>,
    /// Whether tables have their hidden column of draws, which they do only for a query that names it.
    pub shows_draws: bool,
    /// The definitions that the plan relies on.
    pub used: RefCell<Vec<Arc<TableSpec>>>,
    pub plan_view: Option<PlanView<'a>>,
    /// The view whose text this is.
    pub view: Option<&'a ViewSpec>,
    /// The users' tables and views that the text itself names.
    pub named: RefCell<BTreeSet<String>>,
}

pub type PlanView<'a> = &'a dyn Fn(Arc<ViewSpec>) -> Result<Arc<ViewPlan>>;

impl NameResolver<'_> {
    fn find_view(&self, name: &TableReference) -> Option<Result<Arc<ViewPlan>>> {
        let snapshot =
            self.snapshot.filter(|_| name.catalog().into_iter().chain(name.schema()).all(|it| it == TABLES))?;
        let planned = self.plan_view?(snapshot.view(name.table())?);
        self.named.borrow_mut().insert(name.table().into());
        Some(planned.inspect(|view| self.used.borrow_mut().extend(view.tables.iter().cloned())))
    }

    fn find(&self, name: &TableReference) -> Option<PlanSource> {
        let snapshot = self.snapshot.filter(|_| name.catalog().is_none_or(|catalog| catalog == TABLES))?;
        match name.schema().unwrap_or(TABLES) {
            TABLES => {
                let mut table = snapshot.table(name.table())?;
                self.named.borrow_mut().insert(table.name.clone());
                self.used.borrow_mut().push(table.clone());
                if self.shows_draws {
                    Arc::make_mut(&mut table).columns.push(draw_column());
                }
                Some(PlanSource { schema: planned_schema(&table.arrow_schema()), origin: SourceKind::Table(table) })
            }
            SYSTEM => {
                let (name, schema) = snapshot.system_tables().into_iter().find(|(it, _)| *it == name.table())?;
                Some(PlanSource { schema: planned_schema(&schema), origin: SourceKind::System(name) })
            }
            schema if schema.eq_ignore_ascii_case(INFORMATION) => {
                let view = View::ALL.into_iter().find(|view| view.name().eq_ignore_ascii_case(name.table()))?;
                // PostgreSQL's clients write it all in lower case.
                let spell = if schema == INFORMATION { str::to_uppercase } else { str::to_lowercase };
                Some(PlanSource { schema: view.schema(spell), origin: SourceKind::Information(view) })
            }
            _ => None,
        }
    }
}

impl ContextProvider for NameResolver<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        let missing = || invalid(format!("there is no table {name}; INFORMATION_SCHEMA.TABLES lists them"));
        let source: Arc<dyn TableSource> = match self.find(&name) {
            Some(table) => Arc::new(table),
            None => self.find_view(&name).ok_or_else(missing)??,
        };
        match self.view.filter(|_| name.schema().is_none_or(|schema| schema == TABLES)) {
            Some(view) => views::columns::as_known_to(view, name.table(), source),
            None => Ok(source),
        }
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.expr_planners
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.relation_planners
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        let ours = calls::function(name).or_else(|| functions::scalar(name, self.zone));
        ours.or_else(|| self.library.scalars.get(name).cloned())
            .or_else(|| crate::typing::sketch_marker(name))
            .or_else(|| {
                lookup_calls::function(name, |table| {
                    self.snapshot.ok_or_else(lookup_calls::misplaced)?;
                    let missing = || {
                        invalid(format!("there is no table {table} for LOOKUP to read; see docs/guides/from-druid.md"))
                    };
                    self.find(&TableReference::bare(table)).ok_or_else(missing)
                })
            })
            .or_else(|| Kept::find(name, &self.used.borrow(), self.snapshot?))
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.library.aggregates.get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.library.windows.get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.options
    }

    fn udf_names(&self) -> Vec<String> {
        functions::scalar_names()
            .chain(calls::names())
            .map(String::from)
            .chain(self.library.scalars.keys().cloned())
            .collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.library.aggregates.keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.library.windows.keys().cloned().collect()
    }
}
