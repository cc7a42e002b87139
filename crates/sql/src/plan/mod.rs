//! The planner, which turns SQL text into a [`QueryPlan`].
//!
//! It parses and rewrites the text, resolves names (`resolve`) and then types (`analyze`), runs DataFusion's optimizer,
//! and pushes as much as it can down into scans (`finish`).

pub mod cache;
pub mod cost;
pub mod explain;
pub mod inspect;
pub mod parts;
pub mod rehearsed;

use crate::{
    Description, Dialect,
    definitions::summary::Kept,
    error::{self, invalid, unsupported},
    estimate::{Estimable, Obstacle, marks},
    functions::Library,
    optimizer::{
        LogicalOptimizer, exact, first_rows, guards, inexact,
        joins::{self, KeyFilter, Lookups, Sizes},
        needed, physical, pitfalls, round_once, series_joins, subqueries, ties,
    },
    parse::{
        self, Mode, bounds,
        shape::{Argument, Shape},
        syntax,
    },
    plan::{cost::Cost, parts::Parts},
    pushdown::{self, FormatGuard, Regrouping, Translator},
    resolve::{
        catalog::{NameResolver, PlanSource},
        from_clause::{self, Relations},
        implied_time::HiddenTimes,
        input_names,
        pg_catalog::{parameter_type, postgres_type},
        scopes::{self, Naming},
        views::{self, ViewPlans, listing},
        with_names,
    },
    rewrite::{self, Now, SketchForms, aggregate_names, relations::DruidRelations},
    run::{
        direct::{self, DirectPlan},
        partitioned::gate,
    },
    typing::{
        self, Calendar, comparisons, json_numbers, json_order, literals, named_numbers, nested, notes, parameters,
        untyped,
    },
};
use baton_pg_catalog::Type;
use baton_types::{
    ColumnType, Millis, Snapshot, TableSpec, ViewDialect, ViewSpec, Zone,
    scan::{self, Filter},
};
use datafusion::{
    arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef},
    common::{
        DFSchema,
        tree_node::{TransformedResult, TreeNodeRecursion},
    },
    error::Result,
    execution::{SessionState, SessionStateBuilder},
    logical_expr::{EmptyRelation, Expr, FetchType, LogicalPlan, LogicalPlanBuilder, Projection, SkipType, cast},
    optimizer::{Analyzer, OptimizerContext, OptimizerRule, simplify_expressions::SimplifyExpressions},
    prelude::SessionConfig,
    sql::{
        planner::{PlannerContext, SqlToRel},
        sqlparser::ast::{self, Statement},
    },
};
use std::{collections::BTreeSet, sync::Arc};

/// The ways to plan a query, from the fastest on. Each can answer where those before it fail.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Attempt {
    /// It may add up the aggregates of finer groups, of which one can overflow, or compute an expression before its [`guards`].
    Shortcuts,
    /// It does none of that, but still computes a correlated subquery's aggregates and windows for rows that no outer row asks for,
    /// and the totals of a `WITH` query for groups that none of its uses wants.
    Guarded,
    /// It computes those for each outer row, from that row's partners alone, and only the groups that each use wants.
    PerOuterRow,
}

/// A planned query. It holds no rows and its scans are templates, so it can be cached and bound to other values.
pub struct QueryPlan {
    pub mode: Mode,
    /// The columns of the query's result. Under `EXPLAIN` too, these are the columns of the query that is explained.
    pub schema: SchemaRef,
    pub logical: LogicalPlan,
    /// The leaves of `logical`, those of its subqueries included.
    pub sources: Vec<Arc<PlanSource>>,
    pub key_filters: Vec<KeyFilter>,
    pub lookups: Lookups,
    /// Set if some subqueries should [run first](crate::optimizer::subqueries_first). The other fields describe the whole plan, which the servers
    /// run, and which has the last word on errors.
    pub parts: Option<Arc<Parts>>,
    /// If it is the rest of some [`Parts`]: the slots from this one on have their subqueries' values.
    pub first_subquery_slot: Option<usize>,
    /// Set if the result can be computed without DataFusion's operators.
    pub direct: Option<DirectPlan>,
    /// See [`is_projection`].
    pub is_projection: bool,
    /// See [`gate::can_be_shared`].
    pub can_be_shared: bool,
    /// Whether the servers must run it by [`round_once`].
    pub rounds_once: bool,
    /// See [`bounds::row_bytes`].
    pub row_bytes: usize,
    pub cost: Cost,
    /// Set if the plan may fail although the query has an answer: how to plan it then.
    pub next_attempt: Option<Attempt>,
    /// Set if the query allows an estimate and reads a table: how to estimate it, or why that is impossible. The other fields always
    /// describe the plan of the exact answer.
    pub estimable: Option<Result<Arc<Estimable>, Obstacle>>,
    /// The table definitions that the plan relies on. A cached plan is valid only while they are unchanged.
    pub tables: Vec<Arc<TableSpec>>,
    /// The same for views.
    pub views: Vec<Arc<ViewSpec>>,
    /// The sizes that it was chosen for. A cached plan is made anew when they change.
    pub sizes: Sizes,
}

/// DataFusion's session, analyzer and optimizer, and our functions. They are set up once and used for every query.
pub struct Planner {
    pub state: SessionState,
    library: Library,
    analyzer: Analyzer,
    optimizer: LogicalOptimizer,
    simplifier: SimplifyExpressions,
}

/// A query whose names are resolved, but not yet its types.
struct Resolved {
    mode: Mode,
    /// See [`parse::is_plain`].
    is_plain: bool,
    logical: LogicalPlan,
    tables: Vec<Arc<TableSpec>>,
    views: Vec<Arc<ViewSpec>>,
    /// See [`NameResolver::named`].
    named: BTreeSet<String>,
    sizes: Sizes,
    /// How many values its plan is bound to.
    slots: usize,
}

/// What the text of a query and those of its views are resolved with.
struct Scope<'a> {
    snapshot: &'a dyn Snapshot,
    calendar: Calendar,
    now: Now,
    /// The types of the placeholders.
    slots: Vec<Option<FieldRef>>,
    views: ViewPlans,
    dialect: Dialect,
}

/// One text whose names are resolved.
struct ResolvedText {
    is_plain: bool,
    logical: LogicalPlan,
    tables: Vec<Arc<TableSpec>>,
    named: BTreeSet<String>,
}

impl Planner {
    pub fn new() -> Self {
        crate::install_functions();
        // More partitions would let a union's branches run at the same time. The gain was not measured. There is one
        // because under a limit DataFusion merged the branches in any order. Raise it only if their order is kept in
        // another way. See journal/bugs/sql_union_order_under_a_limit.md.
        let mut config = SessionConfig::new().with_target_partitions(1);
        let options = config.options_mut();
        // Normalising would let an unquoted name in any case find a lower-case column. The gain was not measured. It is
        // off because names are case-sensitive, quoted or not (docs/reference/sql.md). Turn it on only if that rule
        // changes. No journal entry covers it.
        options.sql_parser.enable_ident_normalization = false;
        // This would give SQL's string types Arrow's string views. The gain was not measured. No reason for turning it
        // off is recorded, but our string columns are plain `Utf8`. Turn it on only together with a change of those. No
        // journal entry covers it.
        options.sql_parser.map_string_types_to_utf8view = false;
        options.sql_parser.default_null_ordering = "nulls_min".into();
        options.execution.time_zone = None;
        // All of a scan's columns are nullable, even those that the operators above were planned not to be.
        // The check would catch an aggregate whose input differs from its plan. The gain was not measured. Bring it
        // back only if scans come to keep the planned nullability. No journal entry covers it.
        options.execution.skip_physical_aggregate_schema_check = true;
        // A reservation keeps memory for merging a sort that spills. The gain was not measured. It is of no use while
        // `execute.rs` gives operators no disk, so set it only if that changes. No journal entry covers it.
        options.execution.sort_spill_reservation_bytes = 0;
        // Top-K aggregation sizes its hash table by the `LIMIT` and not by the rows, so a large limit on a few rows
        // would be refused for lack of memory.
        // It would keep only the best groups in memory; that gain was not measured. Turn it on only once DataFusion
        // sizes the table by the rows. See journal/runaway-queries.md, where such a limit aborted a broker.
        options.optimizer.enable_topk_aggregation = false;
        // A subquery's order can show in the result. The optimizer drops it where it cannot.
        // This option would save the other sorts too; that gain was not measured. Leave it off for as long as clients
        // rely on that order. See journal/bugs/plan_inner_order_dropped.md.
        options.sql_parser.enable_subquery_sort_elimination = false;
        let state =
            SessionStateBuilder::new().with_config(config).with_physical_optimizer_rules(physical::rules()).build();
        Self {
            state,
            library: Library::new(),
            analyzer: Analyzer::new(),
            optimizer: LogicalOptimizer::new(),
            simplifier: SimplifyExpressions::new(),
        }
    }

    /// Plans a client's own text, in which all literals, all parameters and the current time are known.
    pub fn plan(&self, query: &Shape, attempt: Attempt, snapshot: &dyn Snapshot) -> Result<QueryPlan> {
        let _format = FormatGuard::new(snapshot.format());
        let resolve = || self.resolve(query, Some(snapshot.now()), snapshot);
        let plan = match self.finish(resolve()?, query, attempt) {
            // A condition that has passed its guard can meet a constant, and then fails while it is planned.
            Err(error)
                if attempt == Attempt::Shortcuts
                    && matches!(error::ours_in(&error), None | Some(baton_types::QueryError::Invalid(_))) =>
            {
                resolve().and_then(|it| self.finish(it, query, Attempt::Guarded)).or(Err(error))?
            }
            planned => planned?,
        };
        if has_placeholders(&plan.logical)? { Err(invalid("a parameter has no value")) } else { Ok(plan) }
    }

    /// Plans a [`Shape`] for the plan cache. The plan is later bound to the parameters, the lifted literals and the
    /// current time, in that order. Returns `None` if anything but a scan needs one of those values, since
    /// knowing the value might then give a better plan.
    pub fn plan_shape(&self, shape: &Shape, snapshot: &dyn Snapshot) -> Result<Option<QueryPlan>> {
        let _format = FormatGuard::new(snapshot.format());
        let resolved = self.resolve(shape, None, snapshot)?;
        // Whether such a function exists depends on the user, and a cached plan serves all users.
        let mut calls_kept = false;
        bounds::for_each_term(&resolved.logical, |term| calls_kept |= Kept::of(term).is_some())?;
        if calls_kept || typing::local_times::meet_placeholders(&resolved.logical, shape.zone.is_none())? {
            return Ok(None);
        }
        let _open_times = pushdown::OpenTimesGuard::new();
        let plan = self.finish(resolved, shape, Attempt::Shortcuts)?;
        Ok(can_be_bound(&plan)?.then_some(plan))
    }

    /// Finds the types of a query's parameters and result. The query is resolved twice: first to infer the parameter
    /// types that are not `known`, and then with those types to get the result's.
    pub fn describe(
        &self,
        text: String,
        known: &[Option<ColumnType>],
        dialect: Dialect,
        snapshot: &dyn Snapshot,
    ) -> Result<Description> {
        let dialect = Dialect {
            is_postgres: dialect.is_postgres,
            counts_approximately: dialect.counts_approximately,
            ..Dialect::BATON
        }
        .under(snapshot.format());
        let known = |place: usize| known.get(place).copied().flatten();
        let count = parse::query(&text, false)?.parameters;
        let parameters = (0..count).map(known).map(Argument::Slot).collect();
        let mut query = Shape {
            text,
            parameters,
            zone: None,
            allows_estimate: false,
            row_limit: None,
            dialect,
            join_rewrites: true,
        };
        let logical = self.resolve(&query, Some(0), snapshot)?.logical;
        let inferred = parameters::infer(&logical, count)?;
        let kind = |place: usize| known(place).map(postgres_type).or(inferred[place].kind);
        let parameters: Vec<_> = (0..count).map(kind).collect();
        let quantities = parameters::quantities(&logical)?;
        let is_quantity = |place: &usize| known(*place).is_none() && quantities.contains(&format!("${}", place + 1));
        let long_quantities: BTreeSet<_> =
            (0..count).filter(|place| parameters[*place] == Some(Type::INT8)).filter(is_quantity).collect();
        let beside_sums = long_quantities.iter().copied().filter(|place| inferred[*place].is_beside_sum).collect();
        let is_open_text =
            |place: &usize| known(*place).is_none() && parameters[*place].is_none_or(|it| it == Type::TEXT);
        let beside_json =
            (0..count).filter(is_open_text).filter_map(|place| Some((place, inferred[place].beside_json?))).collect();
        let is_open_clock = |place: &usize| known(*place).is_none() && parameters[*place] == Some(Type::TIMESTAMP);
        let clocks = (0..count).filter(|place| inferred[*place].is_beside_local_time).filter(is_open_clock).collect();
        let words = (0..count).filter(|place| inferred[*place].may_be_word && known(*place).is_none()).collect();
        // No slot has the type of an interval. The caller writes it into the text, and describes that.
        let slot = |kind: &Option<Type>| match *kind {
            None | Some(Type::INTERVAL) => Argument::Slot(None),
            Some(array) if array.is_array() => Argument::Slot(parameter_type(array.element()).array()),
            Some(kind) => Argument::Slot(Some(parameter_type(kind))),
        };
        query.parameters = parameters.iter().map(slot).collect();
        let resolved = self.resolve(&query, Some(0), snapshot)?;
        let fields = resolved.logical.schema().fields().iter().enumerate();
        let intervals =
            fields.filter(|(_, it)| typing::Type::of(it.data_type()).is_interval()).map(|(place, _)| place).collect();
        let schema = match resolved.mode {
            Mode::Run => self.analyze(resolved.logical, None, dialect)?.1,
            Mode::Explain | Mode::ExplainAnalyze => crate::plan::explain::schema(),
        };
        Ok(Description {
            schema,
            parameters,
            long_quantities,
            places: crate::Places { beside_sums, beside_json, clocks, words, intervals },
            reads: resolved.named,
        })
    }

    /// Plans an expression over one row of `table`, and returns it with an empty relation that has the table's
    /// columns. An expression that depends on the current time is refused.
    fn over_rows(&self, mut expression: ast::Expr, table: &TableSpec) -> Result<(Expr, LogicalPlanBuilder)> {
        let find_subquery = |it: &ast::Expr| match it {
            ast::Expr::Subquery(_) | ast::Expr::InSubquery { .. } | ast::Expr::Exists { .. } => {
                std::ops::ControlFlow::Break(())
            }
            _ => std::ops::ControlFlow::Continue(()),
        };
        if crate::parse::walk::visit_expressions(&expression, find_subquery).is_break() {
            return Err(invalid("a subquery is not allowed here, since this is computed from one row alone"));
        }
        let schema = Arc::new(DFSchema::try_from(typing::planned_schema(&table.arrow_schema()))?);
        rewrite::fill_in(&mut expression, &[])?;
        if parse::slips::may_subtract_from_interval(&expression) {
            parse::slips::refuse_column_called_interval(&schema)?;
        }
        rewrite::apply(&mut expression, &[], Now::Refused, Calendar::UTC, &SketchForms::default())?;
        let names = self.names(Calendar::UTC, None);
        let expression = SqlToRel::new(&names).sql_to_expr(expression, &schema, &mut PlannerContext::new())?;
        let rows = LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema });
        Ok((expression, LogicalPlanBuilder::from(rows)))
    }

    /// The type that an expression over one row of `table` has in SQL, which may differ from the one that it is stored as.
    pub fn type_of_value(&self, value: ast::Expr, table: &TableSpec) -> Result<ColumnType> {
        let (value, rows) = self.over_rows(value, table)?;
        let (_, schema) = self.analyze(rows.project([value.alias("value")])?.build()?, None, Dialect::BATON)?;
        Ok(ColumnType::of_field(schema.field(0)))
    }

    /// Whether an expression over one row of `table` is a string that `JSON_VALUE` gives, and so may be a number.
    pub fn is_json_scalar(&self, value: ast::Expr, table: &TableSpec) -> Result<bool> {
        let (value, rows) = self.over_rows(value, table)?;
        let facts = typing::pass::facts_of_columns(&rows.project([value.alias("value")])?.build()?)?;
        Ok(facts[0].subtype == typing::subtypes::Subtype::JsonScalar)
    }

    /// Translates an expression over one row of `table` into one that a scan can compute.
    pub fn parsed_value(&self, value: ast::Expr, table: &TableSpec) -> Result<scan::Expr> {
        let (value, rows) = self.over_rows(value, table)?;
        let (plan, schema) = self.analyze(rows.project([value.alias("value")])?.build()?, None, Dialect::BATON)?;
        let is_condition = *schema.field(0).data_type() == DataType::Boolean;
        let pushed = match self.simplify(with_types(plan, &schema)?)? {
            LogicalPlan::Projection(top) => match &*top.input {
                LogicalPlan::EmptyRelation(_) if is_condition => Translator(table).truth(&top.expr[0]),
                LogicalPlan::EmptyRelation(_) => Translator(table).value(&top.expr[0]),
                // The projection above only casts to a type that a column can have.
                LogicalPlan::Projection(inner) => {
                    Translator(table).value(&cast(inner.expr[0].clone().unalias(), schema.field(0).data_type().clone()))
                }
                _ => None,
            },
            _ => None,
        };
        pushed.ok_or_else(|| {
            unsupported("it must be computed from one row alone, by functions that give the same result each time")
        })
    }

    /// Translates the text of a condition on one row of `table` into a filter that a scan can evaluate.
    pub fn filter(&self, text: &str, table: &TableSpec) -> Result<Filter> {
        self.parsed_filter(parse::expression(text)?, table)
    }

    pub fn parsed_filter(&self, condition: ast::Expr, table: &TableSpec) -> Result<Filter> {
        let (condition, rows) = self.over_rows(condition, table)?;
        let (plan, _) = self.analyze(rows.filter(condition)?.build()?, None, Dialect::BATON)?;
        let pushed = match self.simplify(exact::with_unchecked_decimals(plan)?)? {
            LogicalPlan::Filter(filter) => Translator(table).filter(&filter.predicate),
            _ => None,
        };
        pushed.ok_or_else(|| {
            unsupported(
                "this condition cannot run where the data is; use comparisons, IN, LIKE, AND, OR and NOT on columns",
            )
        })
    }

    fn names<'a>(&'a self, calendar: Calendar, snapshot: Option<&'a dyn Snapshot>) -> NameResolver<'a> {
        let (library, options) = (&self.library, self.state.config_options());
        let relation_planners = [Arc::new(Relations::default()) as _, Arc::new(DruidRelations) as _];
        let operands: Arc<dyn datafusion::logical_expr::planner::ExprPlanner> =
            if calendar.is_postgres { Arc::new(typing::numerics::Postgres(calendar)) } else { Arc::new(calendar) };
        NameResolver {
            library,
            options,
            expr_planners: [operands].into_iter().chain(library.planners.iter().cloned()).collect(),
            relation_planners,
            zone: calendar.zone,
            snapshot,
            shows_draws: false,
            used: Default::default(),
            plan_view: None,
            view: None,
            named: Default::default(),
        }
    }

    /// Parses the query and resolves its names. `now` is `None` when a shape is planned: the time is then a
    /// placeholder.
    fn resolve(&self, query: &Shape, now: Option<Millis>, snapshot: &dyn Snapshot) -> Result<Resolved> {
        parse_and(&query.text, now.is_none(), |parsed| self.resolve_parsed(parsed, query, now, snapshot))
    }

    fn resolve_parsed(
        &self,
        parsed: parse::Parsed,
        query: &Shape,
        now: Option<Millis>,
        snapshot: &dyn Snapshot,
    ) -> Result<Resolved> {
        if parsed.parameters != query.parameters.len() {
            let given = query.parameters.len();
            return Err(invalid(format!("the query has {} parameters, but {given} were given", parsed.parameters)));
        }
        let given = query.parameters.iter().map(|it| match it {
            Argument::Slot(kind) => *kind,
            Argument::TimeText | Argument::InstantText => Some(ColumnType::String),
            Argument::Known(_) => None,
        });
        let kinds = given.chain(parsed.lifted.iter().copied().chain([ColumnType::Timestamp]).map(Some));
        let slots: Vec<_> =
            kinds.map(|kind| kind.map(|kind| Arc::new(Field::new("", typing::planned_type(kind), true)))).collect();
        let calendar =
            Calendar { zone: query.zone, is_druids: query.dialect.is_druids, is_postgres: query.dialect.is_postgres };
        let (mode, lists_columns) = (parsed.mode, parsed.lists_columns);
        let now = now.map_or(Now::Slot(slots.len()), Now::Known);
        let naming = if query.dialect.has_names_of_0_4 { Naming::Lenient } else { Naming::Strict };
        let scope = Scope { snapshot, calendar, now, slots, views: ViewPlans::default(), dialect: query.dialect };
        let ResolvedText { is_plain, mut logical, tables, named } =
            self.resolve_text(parsed, &query.parameters, None, naming, &scope)?;
        if lists_columns {
            logical = listing::columns(&self.analyze(logical, query.zone, query.dialect)?.1)?;
        }
        if let Some(rows) = query.row_limit {
            logical = LogicalPlanBuilder::from(logical).limit(0, Some(rows))?.build()?;
        }
        let views = scope.views.used();
        bounds::check(views.is_empty() || tables.len() <= bounds::MAX_TABLES, "has too many joins and subqueries")?;
        let (is_plain, sizes) = (is_plain && views.is_empty() && !lists_columns, Sizes::of(&tables, snapshot));
        Ok(Resolved { mode, is_plain, logical, sizes, tables, views, named, slots: scope.slots.len() })
    }

    /// Resolves the names of a query or of a view.
    fn resolve_text(
        &self,
        parsed: parse::Parsed,
        parameters: &[Argument],
        view: Option<&ViewSpec>,
        naming: Naming,
        scope: &Scope,
    ) -> Result<ResolvedText> {
        let resolve =
            |parsed, forms: &SketchForms| self.resolve_in_forms(parsed, parameters, view, naming, forms, scope);
        let forms = if pushdown::has_functions_of_0_5() && SketchForms::needs_probe(&parsed.query) {
            // Counts have always taken some texts that are ill-typed as sketches.
            let probe = resolve(parsed.clone(), &SketchForms::probe());
            probe.and_then(|it| SketchForms::found_in(&it.logical, &it.tables, scope.dialect)).ok()
        } else {
            None
        };
        resolve(parsed, &forms.unwrap_or_else(|| SketchForms::plain(scope.dialect)))
    }

    fn resolve_in_forms(
        &self,
        mut parsed: parse::Parsed,
        parameters: &[Argument],
        view: Option<&ViewSpec>,
        naming: Naming,
        sketch_forms: &SketchForms,
        scope: &Scope,
    ) -> Result<ResolvedText> {
        let &Scope { snapshot, calendar, now, ref slots, ref views, dialect } = scope;
        let (has_fine_times, is_summary) = (dialect.fine_places != crate::FinePlaces::NONE, dialect.is_summary);
        let is_postgres = view.map_or(calendar.is_postgres, |it| it.dialect == ViewDialect::Postgres);
        let calendar = Calendar { is_postgres, ..calendar };
        let plan_view = |view| {
            views.plan(view, |view| {
                let resolve = |naming| {
                    parse_and(&view.sql, false, |parsed| self.resolve_text(parsed, &[], Some(view), naming, scope))
                };
                let resolved = match resolve(Naming::Strict) {
                    Err(error) if error::missing_column(&error).is_some() => resolve(Naming::Lenient).or(Err(error)),
                    resolved => resolved,
                };
                resolved.map(|it| (it.logical, it.tables))
            })
        };
        rewrite::fill_in(&mut parsed.query, parameters)?;
        let may_subtract = view.is_none() && parse::slips::may_subtract_from_interval(&parsed.query);
        let mut postgres_forms = BTreeSet::new();
        if view.is_none() {
            parse::slips::check(&parsed.query)?;
            parse::slips::refuse_units_as_aliases(&parsed.query, &parsed.bare_units)?;
            if calendar.is_druids {
                rewrite::timeseries::order_by_time(&mut parsed.query);
            } else if !is_summary {
                postgres_forms = parse::slips::postgres_forms(&mut parsed.query);
                postgres_forms.retain(|it| !is_postgres || matches!(it, parse::slips::PostgresForm::Replacement(_)));
            }
        }
        if has_fine_times {
            typing::fine_times::spell_out_cuts(&mut parsed.query);
        }
        rewrite::apply(&mut parsed.query, parameters, now, calendar, sketch_forms)?;
        let is_plain = parse::is_plain(&parsed.query);
        let notes_numerics = is_postgres && rewrite::may_round(&parsed.query);
        aggregate_names::keep_apart(&mut parsed.query);
        with_names::keep_apart(&mut parsed.query);
        scopes::apply(&mut parsed.query, naming);
        let has_labels = from_clause::bracket(&mut parsed.query);
        let mut names = NameResolver {
            shows_draws: parsed.names_draws,
            plan_view: Some(&plan_view),
            view,
            ..self.names(calendar, Some(snapshot))
        };
        if has_fine_times {
            names.expr_planners.insert(0, Arc::new(typing::fine_times::WholeIntervals));
        }
        let mut tree = parsed.query;
        let logical = loop {
            let relations = Arc::new(Relations::new(naming, view.is_some(), notes_numerics));
            names.relation_planners[0] = relations.clone();
            names.used.take();
            let kept = has_labels.then(|| tree.clone());
            let mut context = PlannerContext::new().with_prepare_param_data_types(slots.clone());
            let planned =
                SqlToRel::new(&names).sql_statement_to_plan_with_context(Statement::Query(tree), &mut context);
            let Some(mut kept) = kept else { break planned? };
            // A stored view keeps its meaning, and Druid knows only the visible time.
            let hidden_times =
                if view.is_some() || calendar.is_druids { HiddenTimes::Ignored } else { HiddenTimes::Count };
            if !input_names::qualify(&mut kept, &relations, hidden_times)? {
                break planned?;
            }
            tree = kept;
        };
        parse::slips::refuse_postgres_forms(postgres_forms, &names.used.borrow())?;
        if may_subtract {
            logical.apply_with_subqueries(|node| {
                parse::slips::refuse_column_called_interval(node.schema()).map(|()| TreeNodeRecursion::Continue)
            })?;
        }
        let logical = crate::optimizer::order_sort_columns(notes::forget(logical, notes_numerics)?)?;
        let joined = crate::rewrite::lookup_calls::plan(first_rows::distinct_on_as_window(logical)?)?;
        let (is_plain, logical) = (is_plain && !joined.transformed, joined.data);
        let logical = match view.map(|it| it.dialect) {
            None => logical,
            Some(ViewDialect::Of0_4) => {
                json_order::label_view(named_numbers::keep_as_strings(logical)?, json_order::AS_TEXT)?
            }
            Some(ViewDialect::Baton | ViewDialect::Postgres) => json_order::label_view(logical, json_order::BY_VALUE)?,
        };
        Ok(ResolvedText { is_plain, logical, tables: names.used.take(), named: names.named.take() })
    }

    /// Checks a plan and resolves its types. Also gives the columns of the result as a client is shown them.
    fn analyze(&self, plan: LogicalPlan, zone: Option<Zone>, dialect: Dialect) -> Result<(LogicalPlan, SchemaRef)> {
        bounds::check_plan(&plan)?;
        pitfalls::refuse_ranges(&plan)?;
        literals::refuse_quoted_numbers(&plan)?;
        let calendar = Calendar { zone, is_druids: dialect.is_druids, ..Calendar::UTC };
        let plan = untyped::read_beside_json(json_numbers::divide_aliases(typing::ratios::make_exact(plan)?)?)?;
        let plan = subqueries::move_below_aggregates(comparisons::apply(nested::unnest::plan(plan)?, calendar)?)?;
        if !dialect.is_druids {
            named_numbers::refuse_misread(&plan)?;
        }
        // The analyzer's own check of the result would refuse subqueries that we can turn into joins.
        let options = self.state.config_options();
        let plan = self.analyzer.rules.iter().try_fold(plan, |plan, rule| rule.analyze(plan, options))?;
        let keeps_longs = dialect.is_inserted && pushdown::corrects_unusual_values();
        let plan = if keeps_longs { typing::stored::keep_longs_whole(plan)? } else { plan };
        let plan = typing::pass::convert(plan, dialect)?;
        let (plan, mut kinds) = typing::lower::lower(plan, calendar, dialect.is_summary)?;
        let names = plan.schema().clone();
        let plan = typing::fine_times::check(exact::expressions(plan, calendar)?, dialect.fine_places)?;
        if let Some(version) = dialect.fine_places.version()
            && kinds.get(version) == Some(&ColumnType::Timestamp)
        {
            kinds[version] = typing::shown_kind(plan.schema().field(version).data_type());
        }
        let schema = result_schema(&names, kinds);
        // A summary checks all its decimals or none, so that one plan of a query can match all its parts.
        let is_unchecked = dialect.has_unchecked_decimals || dialect.is_summary && exact::filters_by_decimal(&plan)?;
        Ok((if is_unchecked { exact::with_unchecked_decimals(plan)? } else { plan }, schema))
    }

    fn context(&self) -> OptimizerContext {
        OptimizerContext::new_with_config_options(self.state.config_options().clone())
    }

    fn simplify(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let context = self.context();
        let simplify =
            |node| exact::fold_cases_of_constants(node)?.transform_data(|it| self.simplifier.rewrite(it, &context));
        plan.transform_up_with_subqueries(simplify).data()
    }

    /// The fast path for a plain query. Returns its plan if that is one scan and a projection. The optimizer's other
    /// rules have nothing to add to such a plan, and running them would take a third of the planning time.
    fn push_whole(&self, plan: LogicalPlan) -> Option<LogicalPlan> {
        let (plan, _) = pushdown::push_down(self.simplify(plan).ok()?, Regrouping::None).ok()?;
        let plan = plan.transform_up_with_subqueries(exact::fold_cases).ok()?.data;
        let mut has_subquery = false;
        bounds::for_each_term(&plan, |term| has_subquery |= matches!(term, Expr::ScalarSubquery(_))).ok()?;
        (is_projection(&plan) && !has_subquery).then_some(plan)
    }

    /// Takes a resolved query through analysis, optimization and pushdown.
    fn finish(
        &self,
        Resolved { mode, is_plain, logical, tables, views, sizes, slots, .. }: Resolved,
        query: &Shape,
        attempt: Attempt,
    ) -> Result<QueryPlan> {
        let (logical, schema) = self.analyze(logical, query.zone, query.dialect)?;
        let logical = ties::settle_in_copies(ties::keep_order_in_partitions(with_types(logical, &schema)?)?)?;
        let (logical, estimable) = if query.allows_estimate || marks::are_in(&logical)? {
            let marked = self.optimizer.optimize(logical.clone(), Attempt::Shortcuts, &self.context())?;
            // Conditions that exclude each other leave no table to read, and so nothing to estimate.
            let estimable =
                (!sources(&marked)?.is_empty()).then(|| Estimable::of(&marked, query.allows_estimate).map(Arc::new));
            (marks::remove(logical)?, estimable)
        } else {
            (logical, None)
        };
        let (may_take_shortcuts, per_outer_row) = (attempt == Attempt::Shortcuts, attempt == Attempt::PerOuterRow);
        let (mut is_correlated, mut has_fence, mut rounds_once, mut parts) = (false, false, false, None);
        let (logical, takes_shortcuts) = match is_plain.then(|| self.push_whole(logical.clone())).flatten() {
            Some(logical) => (logical, false),
            None => {
                bounds::for_each_term(&logical, |term| {
                    is_correlated |= matches!(term, Expr::OuterReferenceColumn(..))
                })?;
                rounds_once = round_once::is_needed(&logical)?;
                let may_need_guards = per_outer_row || guards::may_be_needed(&logical)?;
                let with_guards = |plan, per_outer_row| match may_need_guards && !may_take_shortcuts {
                    true => guards::copy_into_operands(plan, per_outer_row),
                    false => Ok(plan),
                };
                let logical =
                    self.optimizer.optimize(with_guards(logical, per_outer_row)?, attempt, &self.context())?;
                has_fence = inexact::has_fence(&logical)?;
                if !views.is_empty() {
                    views::columns::require_present(&logical)?;
                }
                // The optimizer joins the conditions of a subquery to those above it, which they then guard too.
                let logical =
                    if per_outer_row { guards::copy_into_joined(logical)? } else { with_guards(logical, false)? };
                let regrouping = match (may_take_shortcuts, query.join_rewrites) {
                    (false, _) => Regrouping::None,
                    (true, false) => Regrouping::OverOneTable,
                    (true, true) => Regrouping::All(&sizes),
                };
                let logical = if may_take_shortcuts && query.join_rewrites {
                    let logical = series_joins::apply(logical)?;
                    parts = Parts::of(&logical, &schema, slots, &sizes)?;
                    logical
                } else {
                    logical
                };
                let (logical, regroups) = with_scans(logical, regrouping)?;
                (logical, regroups || may_need_guards || has_fence)
            }
        };
        let next_attempt = match takes_shortcuts && may_take_shortcuts {
            true => Some(Attempt::Guarded),
            false => ((is_correlated || has_fence) && !per_outer_row).then_some(Attempt::PerOuterRow),
        };
        let purpose = if may_take_shortcuts { joins::Use::Speed } else { joins::Use::SpeedAndGuards };
        let plan = QueryPlan::new(logical, schema, query.join_rewrites.then_some(purpose), sizes)?;
        Ok(QueryPlan { mode, parts, rounds_once, next_attempt, estimable, tables, views, ..plan })
    }
}

impl QueryPlan {
    /// The plan that runs `logical`, whose tables have become scans. Without `join_rewrites` it has no key filters.
    fn new(logical: LogicalPlan, schema: SchemaRef, join_rewrites: Option<joins::Use>, sizes: Sizes) -> Result<Self> {
        let sources = sources(&logical)?;
        let key_filters = join_rewrites.map(|it| joins::choose_key_filters(&logical, &sources, &sizes, it));
        let key_filters = key_filters.transpose()?.unwrap_or_default();
        let row_bytes = bounds::row_bytes(&logical)?;
        let is_projection = is_projection(&logical);
        // The plan without rewrites is there to check the others, so it shares no operators with them either.
        let direct = (join_rewrites.is_some() || is_projection).then(|| DirectPlan::of(&logical, &sources)).flatten();
        Ok(Self {
            mode: Mode::Run,
            schema,
            direct,
            is_projection,
            parts: None,
            first_subquery_slot: None,
            rounds_once: false,
            can_be_shared: gate::can_be_shared(&logical),
            row_bytes,
            cost: Cost::of(&logical, &sources)?,
            key_filters,
            lookups: Lookups::of(&logical, &sources, &sizes)?,
            sizes,
            logical,
            sources,
            next_attempt: None,
            estimable: None,
            tables: Vec::new(),
            views: Vec::new(),
        })
    }
}

/// Takes an optimized plan through pushdown. The flag says whether an aggregation was regrouped.
fn with_scans(logical: LogicalPlan, regrouping: Regrouping) -> Result<(LogicalPlan, bool)> {
    let (logical, regroups) = pushdown::push_down(first_rows::isolate(subqueries::group(logical)?)?, regrouping)?;
    Ok((exact::operators(crate::optimizer::guard_casts(needed::blank_below_unnests(logical)?)?)?, regroups))
}

/// Parses a text and has it resolved. Druid writes `PI` without brackets, but a column of that name comes first.
fn parse_and<T>(text: &str, is_shape: bool, resolve: impl Fn(parse::Parsed) -> Result<T>) -> Result<T> {
    let parse = || parse::query(text, is_shape).and_then(|parsed| syntax::check(&parsed.query).map(|()| parsed));
    match resolve(parse()?) {
        Err(error) if error::missing_column(&error).is_some_and(|name| name.eq_ignore_ascii_case("pi")) => {
            let mut parsed = parse()?;
            rewrite::call_pi(&mut parsed.query);
            resolve(parsed)
        }
        resolved => resolved,
    }
}

/// Whether a plan only picks or computes columns from one source's rows, after an optional `OFFSET`.
fn is_projection(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Projection(projection) = plan else { return false };
    let input = match &*projection.input {
        LogicalPlan::Limit(limit) => match (limit.get_skip_type(), limit.get_fetch_type()) {
            (Ok(SkipType::Literal(_)), Ok(FetchType::Literal(None))) => &*limit.input,
            _ => return false,
        },
        other => other,
    };
    matches!(input, LogicalPlan::TableScan(scan) if scan.projection.is_none())
        && projection.expr.iter().all(|it| direct::expression(it, input.schema()).is_some())
}

/// The leaves of `plan`, those of its subqueries included.
fn sources(plan: &LogicalPlan) -> Result<Vec<Arc<PlanSource>>> {
    let mut sources = Vec::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            sources.extend(PlanSource::of(scan));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(sources)
}

/// The result's columns as a client sees them, without the suffix that kept repeated names apart during planning.
fn result_schema(schema: &DFSchema, kinds: Vec<ColumnType>) -> SchemaRef {
    let field = |(field, kind): (&Arc<Field>, ColumnType)| {
        kind.field(field.name().split(rewrite::REPEATED).next().unwrap_or_default())
    };
    Arc::new(Schema::new(schema.fields().iter().zip(kinds).map(field).collect::<Vec<_>>()))
}

/// Casts the plan's columns to the types of `wanted`, unless they have those types already.
fn with_types(plan: LogicalPlan, wanted: &Schema) -> Result<LogicalPlan> {
    let types = |schema: &Schema| schema.fields().iter().map(|it| it.data_type().clone()).collect::<Vec<DataType>>();
    if types(plan.schema().as_arrow()) == types(wanted) {
        return Ok(plan);
    }
    let columns = plan.schema().columns().into_iter().zip(types(wanted)).enumerate();
    let columns =
        columns.map(|(place, (column, to))| cast(Expr::Column(column), to).alias(format!("#{place}"))).collect();
    Projection::try_new(columns, Arc::new(plan)).map(LogicalPlan::Projection)
}

/// Whether binding reaches all the placeholders of the plan and of its parts.
fn can_be_bound(plan: &QueryPlan) -> Result<bool> {
    let mut parts = plan.parts.iter().flat_map(|it| it.subqueries.iter().chain([&it.rest]));
    let is_reached = !has_placeholders(&plan.logical)? && !may_copy_open_times(plan);
    parts.try_fold(is_reached, |all, part| Ok(all && can_be_bound(part)?))
}

/// Whether a scan has an open comparison of times, and the plan may have copies of that scan's parts, which binding would not reach.
fn may_copy_open_times(plan: &QueryPlan) -> bool {
    plan.sources.iter().any(|source| {
        let crate::resolve::catalog::SourceKind::Scan(template) = &source.origin else { return false };
        let is_rewritten = template.is_below_joins || !plan.key_filters.is_empty() || !plan.lookups.is_empty();
        template.has_open_times && (is_rewritten || plan.estimable.is_some() || !template.distinct_counts.is_empty())
    })
}

fn has_placeholders(plan: &LogicalPlan) -> Result<bool> {
    let mut found = false;
    bounds::for_each_term(plan, |term| found |= matches!(term, Expr::Placeholder(_)))?;
    Ok(found)
}
