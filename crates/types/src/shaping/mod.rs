//! How a table file says that records become rows: paths, formats and SQL expressions. See docs/guides/ingesting.md.

mod columns;
mod conventions;
mod evolution;
mod names;

pub use columns::{Columns, DeclaredColumn};
pub use conventions::Conventions;
pub use evolution::LastingChanges;
pub use names::{FieldNames, Found, OtherCases, fold_name};

use crate::{
    Column, ColumnType, Format, Millis, SpecError, TIME, TableSpec, Value, ZoneRules,
    convert::TimeUnit,
    json::{self, Step},
    number_text::DecimalSign,
    scan::Expr,
    table::require,
    time_text::Pattern,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// How deep a record's values may nest, and so the most steps that a path can have.
pub const MAX_NESTING: usize = 64;
/// The limit on the text of one `as` or `where`. Each is evaluated for every event.
const MAX_SQL_BYTES: usize = 16 << 10;

/// The version of the rules by which records become rows. A lost file of a tail is rebuilt from the log and must get the
/// same rows, so a released version never changes. The catalog gives each table the newest that all nodes know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Decoding {
    #[default]
    V0_3,
    /// Kafka's tombstones give no row, an array's numbers keep their digits, a time that ends in `BC` or `PM` is
    /// rejected, a name that is given twice has only its last value, and a registry's schema may import `google/type`.
    /// A time that is easily misread is rejected, and patterns are read strictly. All of Avro's decimals are numbers, and
    /// Protobuf's extensions are read.
    V0_3_1,
    /// A field may be spelled otherwise than its column: see [`fold_name`]. A 32-bit float is the double of its shortest
    /// digits, half a surrogate pair is U+FFFD, and PostgreSQL's words are booleans. A column of epoch times also takes times
    /// as text. Kafka's JSON may follow a schema's id, and be several objects. A bare number that could be seconds is no time.
    /// In a `json` column, a number that a double would round becomes a string.
    V0_4,
    V0_4_1,
    V0_5,
}

impl Decoding {
    pub const NEWEST: Self = Self::V0_5;

    /// The newest that all nodes of a cluster with this format know.
    pub fn of(format: Format) -> Self {
        if format >= Format::V0_5 {
            Self::V0_5
        } else if format >= Format::V0_4_1 {
            Self::V0_4_1
        } else if format >= Format::V0_4 {
            Self::V0_4
        } else if format >= Format::V0_3_1 {
            Self::V0_3_1
        } else {
            Self::V0_3
        }
    }
}

/// What Kafka keeps of a record beside its value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub topic: String,
    pub timestamp: Option<Millis>,
    pub key: Option<Vec<u8>>,
    pub headers: Vec<(String, Option<Vec<u8>>)>,
}

impl Envelope {
    pub fn heap_bytes(&self) -> usize {
        let bytes = |value: &Option<Vec<u8>>| value.as_ref().map_or(0, Vec::len);
        let headers = self.headers.iter().map(|header| size_of_val(header) + header.0.len() + bytes(&header.1));
        self.topic.len() + bytes(&self.key) + headers.sum::<usize>()
    }
}

/// A compiled `as` or `where`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Formula {
    /// The column that it computes. `None` for the source's `where`.
    pub column: Option<String>,
    /// Its own column stands for the value that was read from the record.
    pub value: Expr,
}

impl Formula {
    /// The declared columns that it reads.
    /// The names of the declared columns that it reads.
    pub fn operands(&self) -> Vec<&str> {
        let mut names = Vec::new();
        self.value.for_each_input(&mut |it| names.push(it.as_column().map_or(TIME, |it| &it.name)));
        names
    }

    /// The paths, positions and patterns by which it looks into JSON, an array or a text of several parts.
    fn places(&self) -> Vec<&Expr> {
        const LOOKUPS: [&str; 5] =
            [crate::json::VALUE_FUNCTION, "json_query", "json_query_array", "array_element", "split_part"];
        let mut places = Vec::new();
        self.value.walk(&mut |part| match part {
            Expr::Call(call) if LOOKUPS.contains(&&*call.name) => places.extend(call.arguments.last()),
            Expr::Call(call) if call.name == "regexp_extract" => {
                places.extend(call.arguments.iter().skip(1).filter(|it| matches!(it, Expr::Literal(..))))
            }
            _ => {}
        });
        places
    }
}

/// One of the values of a declared column. They differ only if it has an `as`.
#[derive(Clone, Copy, PartialEq)]
pub enum ValueOf {
    /// What it reads from a record.
    Input,
    /// What it gives to rows and to other columns.
    Column,
}

/// One step of a path into a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PathStep {
    Member(String),
    /// An array's element, counted from 0.
    Element(u32),
}

/// Reads `site.domain`, `imp[0].id` or `attributes['http.route']`. `$` is the whole record.
pub fn parse_path(text: &str) -> Result<Vec<PathStep>, SpecError> {
    let wrong = || {
        SpecError(format!("{text:?} is not a path; write it like site.domain, imp[0].id or attributes['http.route']"))
    };
    let has_root = text == "$" || text.starts_with("$.") || text.starts_with("$[");
    let path: json::Path = if has_root { text.parse() } else { format!("$.{text}").parse() }.map_err(|_| wrong())?;
    let step = |step: &Step| match step {
        Step::Member(quoted) => Some(PathStep::Member(json::scalar_text(quoted)?.into_owned())),
        Step::Element(index) => Some(PathStep::Element((*index).try_into().ok()?)),
    };
    let steps: Option<Vec<_>> = path.0.iter().map(step).collect();
    steps.filter(|steps| steps.len() <= MAX_NESTING).ok_or_else(wrong)
}

/// Where a column's value is read from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    Value(Vec<PathStep>),
    Envelope(EnvelopeField),
}

/// Something that Kafka keeps beside a record's value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EnvelopeField {
    Timestamp,
    Topic,
    Key,
    Header(String),
}

impl Origin {
    fn parse(text: &str) -> Result<Self, SpecError> {
        let Some(field) = text.strip_prefix("$kafka.") else { return parse_path(text).map(Self::Value) };
        Ok(Self::Envelope(match (field, field.strip_prefix("headers.")) {
            ("timestamp", _) => EnvelopeField::Timestamp,
            ("topic", _) => EnvelopeField::Topic,
            ("key", _) => EnvelopeField::Key,
            (_, Some(name)) => EnvelopeField::Header(name.into()),
            _ => return Err(SpecError("use $kafka.timestamp, $kafka.topic, $kafka.key or $kafka.headers.NAME".into())),
        }))
    }
}

/// A column's `format`.
pub enum ValueFormat {
    Epoch(TimeUnit),
    Pattern(Pattern),
    Number(DecimalSign),
    Hex,
    Base64,
}

impl ValueFormat {
    /// The same format, with the rules of time zones that belong to `decoding`.
    pub fn by(self, decoding: Decoding) -> Self {
        let rules = if decoding >= Decoding::V0_4 { ZoneRules::V2026f } else { ZoneRules::V2025b };
        if let Self::Pattern(pattern) = self { Self::Pattern(pattern.under(rules)) } else { self }
    }

    fn parse(text: &str, kind: ColumnType) -> Result<Self, SpecError> {
        let unit = TimeUnit::ALL.into_iter().find(|unit| unit.format() == text);
        let sign = DecimalSign::ALL.into_iter().find(|sign| sign.format() == text);
        Ok(match (kind.stored(), text) {
            (ColumnType::Timestamp | ColumnType::Long, _) if let Some(unit) = unit => Self::Epoch(unit),
            (ColumnType::Long | ColumnType::Double, _) if let Some(sign) = sign => Self::Number(sign),
            (ColumnType::Timestamp, _) => Self::Pattern(Pattern::parse(text).map_err(|error| {
                SpecError(format!(
                    "{error}; use epoch_s, epoch_ms, epoch_us, epoch_ns or a pattern such as dd.MM.yyyy HH:mm"
                ))
            })?),
            (_, "hex") if kind == ColumnType::String => Self::Hex,
            (_, "base64") if kind == ColumnType::String => Self::Base64,
            _ => {
                return Err(SpecError(
                    "a number may have 1,234.5 or 1.234,5, a long also epoch_s, epoch_ms, epoch_us or epoch_ns, and a string \
                     hex or base64; otherwise only a timestamp or a date has one".into(),
                ));
            }
        })
    }
}

impl DeclaredColumn {
    pub fn value_format(&self) -> Result<Option<ValueFormat>, SpecError> {
        self.format.as_ref().map(|text| ValueFormat::parse(text, self.kind)).transpose()
    }
}

impl TableSpec {
    /// Where a column's value is read from. Without a `from`, that is the record's field of the same name, dots and
    /// all.
    pub fn origin_of(&self, column: &DeclaredColumn) -> Result<Origin, SpecError> {
        let own_field = || Ok(Origin::Value(vec![PathStep::Member(self.field_of(&column.name).into())]));
        column.from.as_deref().map_or_else(own_field, Origin::parse)
    }

    /// Whether a column's value is read or computed from other fields than in `other`, or from other places within them.
    pub fn reads_elsewhere(&self, column: &str, other: &Self) -> bool {
        fn differ<T: PartialEq>(a: &[T], b: &[T]) -> bool {
            a.iter().chain(b).any(|it| a.contains(it) != b.contains(it))
        }
        let ((fields, places), (other_fields, other_places)) = (self.origins_of(column), other.origins_of(column));
        differ(&fields, &other_fields) || differ(&places, &other_places)
    }

    /// The fields that a column's value is read or computed from, and the paths and positions that are looked up in them.
    pub(crate) fn origins_of(&self, column: &str) -> (Vec<Origin>, Vec<&Expr>) {
        let (mut read, mut places) = (vec![column], Vec::new());
        for formula in self.formulas.iter().rev() {
            if let Some(computed) = formula.column.as_deref().filter(|it| read.contains(it)) {
                read.retain(|it| *it != computed);
                read.extend(formula.operands());
                places.extend(formula.places());
            }
        }
        let declared = |name| self.columns.declared().iter().find(|it| it.name == name);
        (read.into_iter().filter_map(|name| self.origin_of(declared(name)?).ok()).collect(), places)
    }

    /// The members that lead to the elements which become rows. Each array on the way is exploded.
    pub fn exploded_path(&self) -> Result<Option<Vec<PathStep>>, SpecError> {
        let path = self.source.explode.as_deref().map(parse_path).transpose()?;
        if path.iter().flatten().any(|step| matches!(step, PathStep::Element(_))) {
            return Err(SpecError("leave out the positions in brackets, since every element gives rows".into()));
        }
        Ok(path)
    }

    pub fn reads_envelopes(&self) -> bool {
        self.has_key() && self.source.kafka.is_some()
            || self.columns.mapped().any(|column| matches!(self.origin_of(column), Ok(Origin::Envelope(_))))
    }

    /// Whether a row is anything but the record's fields of its columns' names.
    pub fn is_shaped(&self) -> bool {
        self.columns.mapped().next().is_some() || !self.columns.dropped().is_empty() || self.source.shapes_records()
    }

    /// Whether it has an `as` or a `where`, so that it needs [`Self::formulas`].
    pub fn has_sql(&self) -> bool {
        self.source.condition.is_some() || self.columns.mapped().any(|column| column.sql.is_some())
    }

    /// Whether `next` reads records in another way, beyond filling further columns from fields of their names.
    pub fn is_reshaped_by(&self, next: &Self) -> bool {
        self.field_of(TIME) != next.field_of(TIME)
            || self.decoding != next.decoding
            || self.conventions != next.conventions
            || !self.source.decodes_like(&next.source)
            || !self.columns.mapped().eq(next.columns.mapped())
            || self.columns.dropped() != next.columns.dropped()
    }

    /// The declared columns that fill these stored columns, and those that they are computed from.
    pub fn needed_for(&self, stored: &BTreeSet<String>) -> BTreeSet<&str> {
        let mut needed: BTreeSet<_> = stored.iter().filter_map(|it| Some(&*self.columns.owner_of(it)?.name)).collect();
        // A formula reads only the results of those before it.
        for formula in self.formulas.iter().rev() {
            if formula.column.as_deref().is_some_and(|it| needed.contains(it)) {
                needed.extend(formula.operands());
            }
        }
        needed
    }

    /// Whether the column's value depends on what a record has at its own `from`.
    pub fn reads_input_of(&self, column: &DeclaredColumn) -> bool {
        let formula = self.formulas.iter().find(|it| it.column.as_ref() == Some(&column.name));
        formula.is_none_or(|it| it.operands().contains(&&*column.name))
    }

    /// The definition that stores one value of a declared column under that column's name, and reads nothing else.
    pub fn reading_value(&self, name: &str, value: ValueOf) -> Self {
        let mut spec = self.clone();
        let is_as_read = |column: &str| column == name && value == ValueOf::Input;
        let column = |it: &DeclaredColumn| DeclaredColumn {
            stored: true,
            sql: it.sql.clone().filter(|_| !is_as_read(&it.name)),
            ..it.as_written()
        };
        spec.columns = self.columns.declared().iter().map(column).collect();
        spec.formulas.retain(|it| !it.column.as_deref().is_some_and(is_as_read));
        spec.reading_only(&[name.into()].into())
    }

    /// The definition that gives these stored columns the same values, stores no other, and reads nothing that they do not need.
    /// Unless they need `__time`, it is 0.
    pub fn reading_only(&self, stored: &BTreeSet<String>) -> Self {
        let needed = self.needed_for(stored);
        let mut formulas = self.formulas.clone();
        formulas.retain(|it| it.column.as_deref().is_some_and(|it| needed.contains(it)));
        let is_wanted =
            |it: &DeclaredColumn| it.name == TIME || it.stored_columns().iter().any(|it| stored.contains(&it.name));
        let read = self.columns.declared().iter().filter(|it| needed.contains(&*it.name));
        let mut columns: Columns =
            read.map(|it| DeclaredColumn { stored: it.stored && is_wanted(it), ..it.clone() }).collect();
        for dropped in self.columns.dropped().iter().filter(|it| stored.contains(&it.name)) {
            columns.push(DeclaredColumn { dropped: true, ..dropped.clone().into() });
        }
        let mut source = self.source.clone();
        source.condition = None;
        if !needed.contains(TIME) {
            let time = Column { name: TIME.into(), kind: ColumnType::Timestamp };
            formulas.push(Formula { column: Some(TIME.into()), value: Expr::Literal(Value::Long(0), time.kind) });
            columns.push(DeclaredColumn { sql: Some("0".into()), ..time.into() });
            source.time_field = None;
        }
        Self {
            columns,
            source,
            formulas,
            dedupe: None,
            tenant: None,
            sort_by: Vec::new(),
            indexes: Vec::new(),
            ..self.clone().without_key()
        }
    }

    /// Whether both make the same rows of a loaded file.
    pub fn loads_like(&self, other: &Self) -> bool {
        self.columns == other.columns
            && self.field_of(TIME) == other.field_of(TIME)
            && self.source.shapes_like(&other.source)
    }

    /// The definition that stores records as they are, if they have the columns of a query of the table.
    pub fn for_own_rows(&self) -> Self {
        let plain = |it: &DeclaredColumn| DeclaredColumn { from: None, format: None, sql: None, ..it.clone() };
        let dropped = self.columns.dropped().iter().map(|it| DeclaredColumn { dropped: true, ..it.clone().into() });
        let columns = self.columns.queryable().map(plain).chain(dropped).collect();
        Self { columns, source: Default::default(), formulas: Vec::new(), ..self.clone() }
    }

    pub(crate) fn validate_shaping(&self) -> Result<(), SpecError> {
        let exploded = self.exploded_path().map_err(|why| SpecError(format!("source.explode: {why}")))?;
        for path in &self.source.key_value_lists {
            let steps = parse_path(path).map_err(|why| SpecError(format!("source.key_value_lists: {why}")))?;
            require!(
                exploded.as_ref().is_none_or(|exploded| !exploded.starts_with(&steps)),
                "source.key_value_lists: {path} cannot be exploded as well"
            );
        }
        let is_short = |sql: &Option<String>| sql.as_ref().is_none_or(|sql| sql.len() <= MAX_SQL_BYTES);
        require!(is_short(&self.source.condition), "source.where: use at most {MAX_SQL_BYTES} bytes");
        for (i, column) in self.columns.declared().iter().enumerate() {
            let placed = |option| move |why| SpecError(format!("columns[{i}].{option}: {why}"));
            column.value_format().map_err(placed("format"))?;
            require!(is_short(&column.sql), "columns[{i}].as: use at most {MAX_SQL_BYTES} bytes");
            if column.name == TIME {
                require!(column.stored, "columns[{i}]: __time is always stored");
                require!(
                    column.from.is_none() || self.source.time_field.is_none(),
                    "source.time_field: leave it out, since __time has a from"
                );
            }
            match self.origin_of(column).map_err(placed("from"))? {
                Origin::Envelope(_) => {
                    require!(self.source.kafka.is_some(), "columns[{i}].from: the table does not read from Kafka");
                }
                Origin::Value(path) => require!(
                    exploded.as_ref().is_none_or(|exploded| !indexes_exploded(&path, exploded)),
                    "columns[{i}].from: that array is exploded, so its name alone stands for each element"
                ),
            }
        }
        Ok(())
    }
}

/// Whether `path` picks an element of an array that lies on the way to the rows.
fn indexes_exploded(path: &[PathStep], exploded: &[PathStep]) -> bool {
    let shared = path.iter().zip(exploded).take_while(|(one, other)| one == other).count();
    shared < exploded.len() && matches!(path.get(shared), Some(PathStep::Element(_)))
}
