//! Tells the uses of a subquery's, a `WITH` query's or a view's column that it comes from a `JSON_VALUE`, and what number it is to PostgreSQL.
//!
//! An operator is typed as soon as it is planned, from nothing but the schema of its input. So each relation after `FROM` gets a
//! [`Note`] in the metadata of such a column, which DataFusion hands on to joins and to correlated subqueries. The notes are
//! [taken out](forget) once the names are resolved.

use super::{
    Type, numerics, pass,
    subtypes::{self, Facts, Subtype},
};
use crate::{parse::bounds, pushdown::has_functions_of_0_4_1};
use datafusion::{
    arrow::datatypes::{Field, FieldRef},
    common::{
        DFSchema, DFSchemaRef,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, LogicalPlan,
        expr::{Exists, InSubquery, Placeholder, SetComparison},
    },
};
use std::sync::Arc;

const KEY: &str = "baton.from_json";
const POSTGRES_KEY: &str = "baton.to_postgres";

/// The notes of one column.
#[derive(Clone, Copy, Default)]
struct Notes {
    json: Option<Note>,
    postgres: Option<numerics::Kind>,
}

/// What a column is to the expressions that read it.
#[derive(Clone, Copy)]
enum Note {
    /// See [`pass::Scope::is_bare_json`].
    Bare,
    /// Any other [`Subtype::JsonScalar`].
    Chosen,
    /// See [`pass::Scope::is_json_number`].
    Number,
    /// See [`pass::Scope::is_json_quotient`].
    Quotient,
}

impl Note {
    fn name(self) -> &'static str {
        match self {
            Self::Bare => "bare",
            Self::Chosen => "chosen",
            Self::Number => "number",
            Self::Quotient => "quotient",
        }
    }

    fn of_facts(facts: &Facts) -> Option<Self> {
        match facts {
            Facts { is_bare_json: true, .. } => Some(Self::Bare),
            Facts { subtype: Subtype::JsonScalar, .. } => Some(Self::Chosen),
            Facts { is_json_quotient: true, .. } => Some(Self::Quotient),
            Facts { is_json_number: true, .. } => Some(Self::Number),
            _ => None,
        }
    }

    fn of_field(field: &Field) -> Option<Self> {
        let name = field.metadata().get(KEY)?;
        [Self::Bare, Self::Chosen, Self::Number, Self::Quotient].into_iter().find(|it| it.name() == name)
    }

    /// A cast hands on the note of its operand, so a note counts only for the type that it is about.
    fn facts(note: Option<Self>, field: &Field) -> Facts {
        let mut facts = Facts::default();
        match (note, Type::of(field.data_type())) {
            (Some(Self::Bare), Type::Text) => (facts.subtype, facts.is_bare_json) = (Subtype::JsonScalar, true),
            (Some(Self::Chosen), Type::Text) => facts.subtype = Subtype::JsonScalar,
            (Some(Self::Number), Type::Long | Type::Double) => facts.is_json_number = true,
            (Some(Self::Quotient), Type::Double) => (facts.is_json_number, facts.is_json_quotient) = (true, true),
            _ => {}
        }
        facts
    }
}

/// What a column's note says.
pub fn facts_of(column: &Field) -> Facts {
    let mut facts = Note::facts(Note::of_field(column), column);
    facts.postgres = column.metadata().get(POSTGRES_KEY).and_then(|it| it.parse().ok()).map(numerics::Kind);
    facts
}

/// What a note would say of the value of a scalar subquery.
pub fn facts_of_subquery(rows: &LogicalPlan) -> Facts {
    match (notes(rows, false).as_deref(), rows.schema().fields().first()) {
        (Ok([note, ..]), Some(column)) => Note::facts(note.json, column),
        _ => Facts::default(),
    }
}

fn reads_json(plan: &LogicalPlan) -> Result<bool> {
    let mut found = false;
    bounds::for_each_term(plan, |term| {
        found |= subtypes::is_json_value(term)
            || matches!(term, Expr::OuterReferenceColumn(field, _) if Note::of_field(field).is_some());
    })?;
    Ok(found)
}

/// The notes of each column, or nothing if no column can have any.
fn notes(rows: &LogicalPlan, for_postgres: bool) -> Result<Vec<Notes>> {
    if !(for_postgres || has_functions_of_0_4_1() && reads_json(rows)?) {
        return Ok(Vec::new());
    }
    let notes = |facts: &Facts| Notes {
        json: Note::of_facts(facts),
        postgres: facts.postgres.filter(|it| for_postgres && it.needs_note()),
    };
    Ok(pass::facts_of_columns(rows)?.iter().map(notes).collect())
}

/// Gives the columns of a relation their notes.
pub fn note(mut relation: LogicalPlan, for_postgres: bool) -> Result<LogicalPlan> {
    let notes = notes(&relation, for_postgres)?;
    if !notes.is_empty() {
        write(&mut relation, &notes)?;
    }
    Ok(relation)
}

fn write(node: &mut LogicalPlan, notes: &[Notes]) -> Result<()> {
    if let Some(schema) = own_schema(node) {
        *schema = with_notes(schema, notes)?;
    }
    let same_columns = match node {
        // DataFusion makes the alias of a `LATERAL` subquery anew, from its input.
        LogicalPlan::SubqueryAlias(it) => &mut it.input,
        LogicalPlan::Subquery(it) => &mut it.subquery,
        LogicalPlan::Filter(it) => &mut it.input,
        LogicalPlan::Sort(it) => &mut it.input,
        LogicalPlan::Limit(it) => &mut it.input,
        LogicalPlan::Distinct(Distinct::All(input)) => input,
        _ => return Ok(()),
    };
    write(Arc::make_mut(same_columns), notes)
}

/// Takes all notes out of a plan. The later steps compare fields with their metadata.
pub fn forget(plan: LogicalPlan, for_postgres: bool) -> Result<LogicalPlan> {
    if !for_postgres && !reads_json(&plan)? {
        return Ok(plan);
    }
    let in_node = |mut node: LogicalPlan| {
        if let Some(schema) = own_schema(&mut node) {
            *schema = with_notes(schema, &[])?;
        }
        if let LogicalPlan::Subquery(it) = &mut node {
            it.outer_ref_columns.iter_mut().for_each(forget_in_term);
        }
        let in_term = |mut term| {
            forget_in_term(&mut term);
            Ok(Transformed::yes(term))
        };
        Ok(Transformed::yes(node.map_expressions(|expr| expr.transform_up(in_term))?.data))
    };
    plan.transform_up_with_subqueries(in_node).data()
}

fn forget_in_term(term: &mut Expr) {
    match term {
        Expr::OuterReferenceColumn(field, _) | Expr::Placeholder(Placeholder { field: Some(field), .. }) => {
            *field = with_note(field, Notes::default())
        }
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => {
            subquery.outer_ref_columns.iter_mut().for_each(forget_in_term)
        }
        _ => {}
    }
}

fn with_note(field: &FieldRef, notes: Notes) -> FieldRef {
    let mut metadata = field.metadata().clone();
    metadata.remove(KEY);
    metadata.remove(POSTGRES_KEY);
    metadata.extend(notes.json.map(|it| (KEY.to_owned(), it.name().to_owned())));
    metadata.extend(notes.postgres.map(|it| (POSTGRES_KEY.to_owned(), it.0.to_string())));
    Arc::new(Field::clone(field).with_metadata(metadata))
}

/// The columns beyond `notes` get none.
fn with_notes(schema: &DFSchema, notes: &[Notes]) -> Result<DFSchemaRef> {
    let tables = schema.iter().map(|(table, _)| table.cloned()).collect();
    let noted = |(place, field)| with_note(field, notes.get(place).copied().unwrap_or_default());
    let mut columns = schema.as_arrow().clone();
    columns.fields = schema.fields().iter().enumerate().map(noted).collect();
    let noted = DFSchema::from_field_specific_qualified_schema(tables, &Arc::new(columns))?;
    Ok(Arc::new(noted.with_functional_dependencies(schema.functional_dependencies().clone())?))
}

/// The schema of a node that computes its columns, or names them.
fn own_schema(node: &mut LogicalPlan) -> Option<&mut DFSchemaRef> {
    Some(match node {
        LogicalPlan::Aggregate(it) => &mut it.schema,
        LogicalPlan::Distinct(Distinct::On(it)) => &mut it.schema,
        LogicalPlan::EmptyRelation(it) => &mut it.schema,
        LogicalPlan::Join(it) => &mut it.schema,
        LogicalPlan::Projection(it) => &mut it.schema,
        LogicalPlan::SubqueryAlias(it) => &mut it.schema,
        LogicalPlan::Union(it) => &mut it.schema,
        LogicalPlan::Unnest(it) => &mut it.schema,
        LogicalPlan::Values(it) => &mut it.schema,
        LogicalPlan::Window(it) => &mut it.schema,
        _ => return None,
    })
}
