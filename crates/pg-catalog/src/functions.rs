//! The functions that a query of the catalog may call.

use crate::{
    DATABASE, Result, SettingChange, Type, Value,
    contents::Catalog,
    convert::{self, id, quote_identifier},
    invalid,
    schema::CATALOG,
};
use Body::{Native, Sql};
use serde_json::json;

/// A parameter of this type takes any value. A result of this type has the type of the first argument.
pub const ANY: Type = Type::UNKNOWN;
const BOOL: Type = Type::BOOL;
const INT: Type = Type::INT4;
const NAME: Type = Type::NAME;
const OID: Type = Type::OID;
const TEXT: Type = Type::TEXT;
const TEXTS: Type = Type::TEXT_ARRAY;

/// The functions that are called without brackets.
pub const KEYWORDS: [&str; 5] = ["current_catalog", "current_role", "current_schema", "current_user", "session_user"];

pub enum Body {
    /// An expression in SQLite's dialect, with `$1` and so on for the arguments, and `$*` for all of them.
    Sql(&'static str),
    /// A Rust function. It is not called if its first argument is null: the result is then null.
    Native(fn(&Catalog, &[Value]) -> Result<Value>),
}

pub struct Function {
    /// The function's names, separated by spaces.
    pub names: &'static str,
    /// The parameters' types. The last type also applies to any further arguments.
    pub parameters: &'static [Type],
    pub result: Type,
    pub body: Body,
}

const fn define(names: &'static str, parameters: &'static [Type], result: Type, body: Body) -> Function {
    Function { names, parameters, result, body }
}

/// Functions of the session and the catalog, which our own SQL does not have.
const ABOUT_THE_CATALOG: &[Function] = &[
    define("version", &[], TEXT, Native(version)),
    define("current_database current_catalog current_schema", &[], NAME, Native(|_, _| Ok(DATABASE.into()))),
    define(
        "current_schemas",
        &[BOOL],
        TEXTS,
        Native(|_, a| {
            Ok(if a.first() == Some(&Value::Bool(true)) { json!([CATALOG, DATABASE]) } else { json!([DATABASE]) })
        }),
    ),
    define("current_user current_role session_user user", &[], NAME, Native(|c, _| Ok(c.session.user.clone().into()))),
    define("pg_backend_pid", &[], INT, Native(|c, _| Ok(c.session.process_id.into()))),
    define("current_setting", &[TEXT, BOOL], TEXT, Native(current_setting)),
    define("set_config", &[TEXT, TEXT, BOOL], TEXT, Native(set_config)),
    define("pg_encoding_to_char pg_client_encoding", &[INT], NAME, Sql("'UTF8'")),
    define("pg_is_in_recovery pg_is_other_temp_schema pg_relation_is_publishable", &[ANY], BOOL, Sql("false")),
    define("pg_my_temp_schema", &[], OID, Sql("0")),
    // No session can hold a lock, so there is none to release.
    define("pg_advisory_unlock_all", &[], TEXT, Sql("''")),
    define(
        "pg_table_is_visible",
        &[OID],
        BOOL,
        Native(|c, a| Ok(a.first().and_then(id).and_then(|it| c.is_visible(it)).into())),
    ),
    define("pg_type_is_visible pg_function_is_visible pg_collation_is_visible", &[OID], BOOL, Sql("true")),
    define("pg_get_userbyid", &[OID], NAME, Native(|c, a| Ok(name_of(c, a, Type::REGROLE)))),
    define("format_type", &[OID, INT], TEXT, Native(|c, a| Ok(name_of(c, a, Type::REGTYPE)))),
    define("to_regclass", &[TEXT], Type::REGCLASS, Native(|c, a| Ok(c.find(Type::REGCLASS, text(a, 0)).into()))),
    define("to_regtype", &[TEXT], Type::REGTYPE, Native(|c, a| Ok(c.find(Type::REGTYPE, text(a, 0)).into()))),
    define(
        "has_table_privilege has_any_column_privilege has_column_privilege has_schema_privilege has_database_privilege",
        &[TEXT],
        BOOL,
        Native(has_privilege),
    ),
    define(
        "pg_get_viewdef",
        &[Type::REGCLASS, ANY],
        TEXT,
        Native(|c, a| Ok(a.first().and_then(id).and_then(|it| c.view_definition(it)).into())),
    ),
    // We have no comments, defaults, indexes or the like to show.
    define(
        "obj_description col_description shobj_description pg_get_expr pg_get_constraintdef pg_get_indexdef \
         pg_get_ruledef pg_get_triggerdef pg_get_partkeydef pg_get_serial_sequence pg_get_functiondef \
         pg_get_function_result pg_get_function_arguments pg_get_function_identity_arguments \
         pg_get_statisticsobjdef_columns pg_tablespace_location",
        &[ANY],
        TEXT,
        Sql("NULL"),
    ),
    // Sizes are in sys.tables, which hides them from users with a row filter.
    define(
        "pg_table_size pg_relation_size pg_total_relation_size pg_indexes_size pg_database_size pg_tablespace_size",
        &[ANY],
        Type::INT8,
        Sql("NULL"),
    ),
    define("pg_size_pretty", &[Type::INT8], TEXT, Sql("($1 || ' bytes')")),
    define("quote_ident", &[TEXT], TEXT, Native(|_, a| Ok(quote_identifier(text(a, 0)).into()))),
    define("parse_ident", &[TEXT], TEXTS, Native(parse_ident)),
];

const GENERAL: &[Function] = &[
    define("lower", &[TEXT], TEXT, Native(|_, a| Ok(text(a, 0).to_lowercase().into()))),
    define("upper", &[TEXT], TEXT, Native(|_, a| Ok(text(a, 0).to_uppercase().into()))),
    define("length char_length", &[TEXT], INT, Sql("length($1)")),
    define("replace", &[TEXT], TEXT, Sql("replace($*)")),
    define("btrim", &[TEXT], TEXT, Sql("trim($*)")),
    define("ltrim", &[TEXT], TEXT, Sql("ltrim($*)")),
    define("rtrim", &[TEXT], TEXT, Sql("rtrim($*)")),
    define("strpos", &[TEXT], INT, Sql("instr($1, $2)")),
    define("starts_with", &[TEXT], BOOL, Sql("(instr($1, $2) = 1)")),
    define("concat", &[TEXT], TEXT, Sql("concat($*)")),
    define("substr substring", &[TEXT, INT], TEXT, Native(substring)),
    define("quote_literal", &[TEXT], TEXT, Native(|_, a| Ok(convert::quote_literal(text(a, 0)).into()))),
    define("format", &[TEXT], TEXT, Native(format)),
    define("split_part", &[TEXT, TEXT, INT], TEXT, Native(split_part)),
    define("abs", &[ANY], ANY, Sql("abs($1)")),
    define("json_build_object", &[ANY], Type::JSON, Sql("json_object($*)")),
    define("string_to_array", &[TEXT], TEXTS, Native(string_to_array)),
    define("array_to_string", &[TEXTS, TEXT], TEXT, Native(array_to_string)),
    define("cardinality", &[TEXTS], INT, Sql("json_array_length($1)")),
    define("array_length array_upper", &[TEXTS, INT], INT, Sql("nullif(json_array_length($1), 0)")),
    define("array_lower", &[TEXTS, INT], INT, Sql("nullif(min(json_array_length($1), 1), 0)")),
    define("array_position", &[TEXTS, TEXT], INT, Sql("(SELECT min(key) + 1 FROM json_each($1) WHERE value IS $2)")),
    // Aggregates and window functions. `$#` is where `FILTER` and `OVER` go.
    define("count", &[ANY], Type::INT8, Sql("count($*)$#")),
    define("sum", &[ANY], ANY, Sql("sum($*)$#")),
    define("min bool_and every", &[ANY], ANY, Sql("min($*)$#")),
    define("max bool_or", &[ANY], ANY, Sql("max($*)$#")),
    define("string_agg", &[TEXT], TEXT, Sql("group_concat($*)$#")),
    define("array_agg", &[ANY], TEXTS, Sql("nullif(json_group_array($*)$#, '[]')")),
    define("json_agg", &[ANY], Type::JSON, Sql("nullif(json_group_array($*)$#, '[]')")),
    define("row_number", &[], Type::INT8, Sql("row_number()$#")),
    define("rank", &[], Type::INT8, Sql("rank()$#")),
    define("dense_rank", &[], Type::INT8, Sql("dense_rank()$#")),
    // Helpers that the translations of operators and of set-returning functions call.
    define(
        "like_as_regex",
        &[TEXT],
        TEXT,
        Native(|_, a| Ok(convert::like_as_regex(text(a, 0), text(a, 1).chars().next()).into())),
    ),
    define(
        "array_cat",
        &[TEXTS],
        TEXTS,
        Native(|_, a| Ok(a.iter().filter_map(Value::as_array).flatten().cloned().collect())),
    ),
    define("series", &[Type::INT8], TEXTS, Native(series)),
];

pub fn all() -> impl Iterator<Item = &'static Function> {
    ABOUT_THE_CATALOG.iter().chain(GENERAL)
}

impl Function {
    pub fn is_called(&self, name: &str) -> bool {
        self.names.split(' ').any(|it| it == name)
    }

    /// The name under which a [`Body::Native`] is registered in SQLite.
    pub fn native_name(&self) -> String {
        format!("pg_{}", self.names.split(' ').next().unwrap_or_default())
    }

    pub fn parameter(&self, place: usize) -> Type {
        self.parameters.get(place).or(self.parameters.last()).copied().unwrap_or(ANY)
    }
}

pub fn is_about_the_catalog(name: &str) -> bool {
    ABOUT_THE_CATALOG.iter().any(|it| it.is_called(name))
}

/// The argument at `place` as text. It is empty if the argument is null or missing.
fn text(arguments: &[Value], place: usize) -> &str {
    arguments.get(place).and_then(Value::as_str).unwrap_or_default()
}

fn integer(arguments: &[Value], place: usize) -> Option<i64> {
    arguments.get(place)?.as_i64()
}

fn name_of(catalog: &Catalog, arguments: &[Value], kind: Type) -> Value {
    arguments.first().map(|id| convert::text(catalog, id, kind)).into()
}

fn version(catalog: &Catalog, _: &[Value]) -> Result<Value> {
    let release = current_setting(catalog, &["server_version".into()])?;
    Ok(format!("PostgreSQL {} (Baton {})", release.as_str().unwrap_or_default(), env!("CARGO_PKG_VERSION")).into())
}

fn current_setting(catalog: &Catalog, arguments: &[Value]) -> Result<Value> {
    let name = text(arguments, 0);
    match catalog.session.settings.iter().find(|(it, _)| it.eq_ignore_ascii_case(name)) {
        Some((_, value)) => Ok(value.clone().into()),
        None if arguments.get(1) == Some(&Value::Bool(true)) => Ok(Value::Null),
        None => invalid(format!("there is no setting {name}")),
    }
}

fn set_config(catalog: &Catalog, arguments: &[Value]) -> Result<Value> {
    let [Value::String(name), Value::String(value), Value::Bool(is_local)] = arguments else {
        return invalid("set_config takes a name, a value, and whether the change is local");
    };
    let mut changes = catalog.changes.lock();
    changes.retain(|it| it.name != *name);
    changes.push(SettingChange { name: name.clone(), value: value.clone(), is_local: *is_local });
    Ok(value.clone().into())
}

/// Answers the privilege functions: every listed object can be read, and none can be written. The last argument names
/// the privileges that are asked about.
fn has_privilege(catalog: &Catalog, arguments: &[Value]) -> Result<Value> {
    let asked = text(arguments, arguments.len().saturating_sub(1)).to_ascii_lowercase();
    // The table is given by its name or its id, and may follow a user's name.
    let is_writable = |place| {
        let table = catalog.find(Type::REGCLASS, text(arguments, place)).or_else(|| id(arguments.get(place)?));
        table.is_some_and(|it| catalog.is_writable(it))
    };
    let is_granted = |it: &str| {
        ["select", "usage", "connect"].contains(&it) || it == "insert" && (0..arguments.len() - 1).any(is_writable)
    };
    Ok(asked.split(',').map(str::trim).any(is_granted).into())
}

fn parse_ident(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    let written = text(arguments, 0);
    convert::parse_identifiers(written)
        .map_or_else(|| invalid(format!("{written:?} is not a name")), |it| Ok(it.into()))
}

/// Characters are counted from 1, and the start may be before the first.
fn substring(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    let Some(start) = integer(arguments, 1) else { return Ok(Value::Null) };
    let wanted = start..start.saturating_add(integer(arguments, 2).unwrap_or(i64::MAX));
    let characters = text(arguments, 0).chars().zip(1..).filter(|(_, place)| wanted.contains(place));
    Ok(characters.map(|(character, _)| character).collect::<String>().into())
}

fn format(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    let (mut result, mut characters) = (String::new(), text(arguments, 0).chars());
    let mut values = (1..arguments.len()).map(|place| text(arguments, place));
    while let Some(character) = characters.next() {
        if character != '%' {
            result.push(character);
            continue;
        }
        let written = match characters.next() {
            Some('%') => Some("%".to_owned()),
            Some('s') => values.next().map(str::to_owned),
            Some('I') => values.next().map(quote_identifier),
            Some('L') => values.next().map(convert::quote_literal),
            _ => None,
        };
        let Some(written) = written else { return invalid("format takes a value for each %s, %I or %L") };
        result += &written;
    }
    Ok(result.into())
}

fn split_part(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    let Some(place @ 1..) = integer(arguments, 2) else { return invalid("split_part counts parts from 1") };
    Ok(text(arguments, 0).split(text(arguments, 1)).nth(place as usize - 1).unwrap_or_default().into())
}

fn string_to_array(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    Ok(match (text(arguments, 0), text(arguments, 1)) {
        ("", _) => json!([]),
        (whole, "") => json!([whole]),
        (whole, separator) => whole.split(separator).collect(),
    })
}

fn array_to_string(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    let elements = arguments.first().and_then(Value::as_array).into_iter().flatten();
    let written = elements.filter_map(|it| it.as_str().or(arguments.get(2)?.as_str()));
    Ok(written.collect::<Vec<_>>().join(text(arguments, 1)).into())
}

fn series(_: &Catalog, arguments: &[Value]) -> Result<Value> {
    let (Some(first), Some(last)) = (integer(arguments, 0), integer(arguments, 1)) else { return Ok(Value::Null) };
    let step @ 1.. = integer(arguments, 2).unwrap_or(1) else { return invalid("a series' step must be positive") };
    Ok((first..=last).step_by(step as usize).collect())
}
