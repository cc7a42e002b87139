//! The objects that one user sees, with their ids, and the rows that describe them.

use crate::{
    Category, DATABASE, Session, SettingChange, Table, TableKind, Type, Value,
    convert::{parse_identifiers, quote_identifier},
    schema::{CATALOG, INFORMATION, SCHEMA},
    translate,
    types::{DEFINITIONS, Definition},
};
use parking_lot::Mutex;
use serde_json::json;
use std::{collections::BTreeMap, sync::LazyLock};
use xxhash_rust::xxh3::xxh3_64;

/// Everything belongs to this role. schema.sql has its id too.
const OWNER: (u32, &str) = (10, "baton");
/// The lowest id of a user's table. Clients take lower ids to be those of system objects.
const FIRST_USER_ID: u32 = 16_384;
/// The highest id. It fits an `i32`, since some clients read ids as signed numbers.
const LAST_ID: u32 = i32::MAX as u32;
const FIRST_SYSTEM_RELATION_ID: u32 = 12_000;
const FIRST_FUNCTION_ID: u32 = 7_000;
const NAMESPACES: [(u32, &str); 4] = [(11, CATALOG), (2_200, DATABASE), (13_000, INFORMATION), (13_001, "sys")];
/// The columns of `pg_type` that name a function of the type, each with the suffix of that function's name.
const TYPE_FUNCTIONS: [(&str, &str); 4] =
    [("typinput", "in"), ("typoutput", "out"), ("typreceive", "recv"), ("typsend", "send")];
const ARRAY_FUNCTION_PREFIX: &str = "array_";

type Relations = BTreeMap<u32, Table>;

pub struct Catalog {
    pub session: Session,
    pub changes: Mutex<Vec<SettingChange>>,
    /// The relations are listed on first use, since the queries of connection pools do not need them.
    relations: LazyLock<Relations, Box<dyn FnOnce() -> Relations + Send>>,
}

impl Catalog {
    pub fn new(session: Session, tables: impl FnOnce() -> Vec<Table> + Send + 'static) -> Self {
        Self { session, changes: Mutex::default(), relations: LazyLock::new(Box::new(move || relations(tables()))) }
    }

    fn roles(&self) -> impl Iterator<Item = (u32, &str)> {
        let user = (self.session.user != OWNER.1).then_some((FIRST_USER_ID, &*self.session.user));
        [OWNER].into_iter().chain(user)
    }

    /// Whether the relation's name needs no schema.
    pub fn is_visible(&self, id: u32) -> Option<bool> {
        self.relations.get(&id).map(|it| [CATALOG, DATABASE].contains(&&*it.schema))
    }

    /// Whether the user may add rows to the relation.
    pub fn is_writable(&self, id: u32) -> bool {
        self.relations.get(&id).is_some_and(|it| it.schema == DATABASE && self.session.writable.contains(&it.name))
    }

    pub fn view_definition(&self, id: u32) -> Option<&str> {
        self.relations.get(&id)?.definition.as_deref()
    }

    /// The name of the object that a value of a [`Category::Reference`] type stands for.
    pub fn name(&self, kind: Type, id: u32) -> Option<String> {
        let with_id = |(it, name): (u32, &str)| (it == id).then(|| name.to_owned());
        match kind {
            Type::REGCLASS => self.relations.get(&id).map(|table| match self.is_visible(id) {
                Some(true) => quote_identifier(&table.name),
                _ => format!("{}.{}", table.schema, quote_identifier(&table.name)),
            }),
            Type::REGTYPE => Type::with_id(id).map(|it| it.to_string()),
            Type::REGNAMESPACE => NAMESPACES.into_iter().find_map(with_id),
            Type::REGROLE => self.roles().find_map(with_id),
            _ => functions().find_map(with_id),
        }
    }

    /// The inverse of [`Self::name`].
    pub fn find(&self, kind: Type, written: &str) -> Option<u32> {
        if kind == Type::REGTYPE {
            return Type::named(written).map(Type::id);
        }
        let mut parts = parse_identifiers(written)?;
        let (name, schema) = (parts.pop()?, parts.pop());
        let named = |(id, it): (u32, &str)| (it == name).then_some(id);
        match kind {
            Type::REGCLASS => self.relations.iter().find_map(|(id, table)| {
                let is_in_schema = schema.as_ref().map_or(self.is_visible(*id)?, |it| *it == table.schema);
                named((*id, &table.name)).filter(|_| is_in_schema)
            }),
            Type::REGNAMESPACE => NAMESPACES.into_iter().find_map(named),
            Type::REGROLE => self.roles().find_map(named),
            _ => functions().find_map(named),
        }
    }

    /// The rows of one of schema.sql's tables, as objects that all have the same keys.
    pub fn rows(&self, table: &str) -> Box<dyn Iterator<Item = Value> + '_> {
        let Session { user, settings, .. } = &self.session;
        match table {
            "pg_namespace" => Box::new(NAMESPACES.into_iter().map(|(id, name)| json!({"oid": id, "nspname": name}))),
            "pg_class" => Box::new(self.relations.iter().map(move |(id, table)| {
                json!({
                    "oid": id,
                    "relname": table.name,
                    "relnamespace": self.find(Type::REGNAMESPACE, &table.schema),
                    "relkind": match table.kind {
                        TableKind::Table => "r",
                        TableKind::View => "v",
                        TableKind::MaterializedView => "m",
                    },
                    "relnatts": table.columns.len(),
                    "relacl": [format!("{}=r/{}", quote_identifier(user), OWNER.1)],
                })
            })),
            "pg_attribute" => Box::new(self.relations.iter().flat_map(|(id, table)| {
                table.columns.iter().zip(1..).map(move |(column, number)| {
                    json!({
                        "attrelid": id,
                        "attname": column.name,
                        "atttypid": column.kind.id(),
                        "attlen": column.kind.bytes(),
                        "attnum": number,
                        "attndims": column.kind.is_array(),
                        "attnotnull": !column.is_nullable,
                    })
                })
            })),
            "pg_type" => Box::new(DEFINITIONS.iter().flat_map(|it| [it.id, it.array_id]).filter_map(type_row)),
            "pg_proc" => Box::new(functions().map(|(id, name)| json!({"oid": id, "proname": name}))),
            "pg_roles" => Box::new(
                self.roles().map(move |(id, name)| json!({"oid": id, "rolname": name, "rolcanlogin": name == user})),
            ),
            "pg_database" => Box::new([json!({"oid": 1, "datname": DATABASE})].into_iter()),
            "pg_tablespace" => Box::new([json!({"oid": 1663, "spcname": "pg_default"})].into_iter()),
            "pg_settings" => Box::new(settings.iter().map(|(name, value)| json!({"name": name, "setting": value}))),
            _ => Box::new(std::iter::empty()),
        }
    }
}

/// Clients look up a table's id in one query and use it in the next, perhaps on another broker. So the id is a hash of
/// the name, which also tells nothing of the tables that the user cannot see.
fn relations(mut tables: Vec<Table>) -> Relations {
    let own_tables = SCHEMA.tables.iter().map(|it| it.table.clone());
    let views = translate::VIEWS.iter().cloned();
    let mut all: Relations = (FIRST_SYSTEM_RELATION_ID..).zip(own_tables.chain(views)).collect();
    tables.sort_by(|a, b| (&a.schema, &a.name).cmp(&(&b.schema, &b.name)));
    for table in tables {
        let hash = xxh3_64(format!("{}.{}", table.schema, table.name).as_bytes());
        let wanted = FIRST_USER_ID + (hash % u64::from(LAST_ID - FIRST_USER_ID)) as u32;
        let free = (wanted..=LAST_ID).chain(FIRST_USER_ID..).find(|id| !all.contains_key(id));
        all.insert(free.expect("there are more ids than tables"), table);
    }
    all
}

/// The ids and names of the types' input and output functions.
fn functions<'a>() -> impl Iterator<Item = (u32, &'a str)> {
    static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
        let prefixes = DEFINITIONS.iter().map(|it| it.function_prefix).chain([ARRAY_FUNCTION_PREFIX]);
        prefixes.flat_map(|prefix| TYPE_FUNCTIONS.map(|(_, end)| format!("{prefix}{end}"))).collect()
    });
    (FIRST_FUNCTION_ID..).zip(NAMES.iter().map(String::as_str))
}

fn type_row(id: u32) -> Option<Value> {
    let kind = Type::with_id(id)?;
    let &Definition { id: element_id, array_id, name, function_prefix, .. } = kind.definition();
    let (name, element_id, array_id, prefix) = match kind.is_array() {
        true => (format!("_{name}"), element_id, 0, ARRAY_FUNCTION_PREFIX),
        false => (name.to_owned(), 0, array_id, function_prefix),
    };
    let category = match kind.category() {
        Category::Boolean => "B",
        Category::Integer | Category::Float | Category::Reference => "N",
        Category::Text if ![Type::JSON, Type::JSONB].contains(&kind) => "S",
        Category::Time => "D",
        Category::Array => "A",
        Category::Text | Category::Other => "U",
    };
    let is_pseudo = [Type::UNKNOWN, Type::RECORD].contains(&kind.element());
    let mut row = json!({
        "oid": id,
        "typname": name,
        "typlen": kind.bytes(),
        "typbyval": (1..=8).contains(&kind.bytes()),
        "typtype": if is_pseudo { "p" } else { "b" },
        "typcategory": category,
        "typelem": element_id,
        "typarray": array_id,
    });
    for (column, end) in TYPE_FUNCTIONS {
        row[column] = functions().find(|(_, name)| name.strip_prefix(prefix) == Some(end))?.0.into();
    }
    Some(row)
}
