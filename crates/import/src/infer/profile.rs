//! What has been seen in each field of some records. Profiles of parts of the input can be merged.

use super::{points::Spelling, times::TimeFits};
use crate::input::folded;
use arrow_array::{Array, ArrayRef, RecordBatch, StructArray, cast::AsArray};
use arrow_cast::cast;
use arrow_schema::{ArrowError, DataType};
use baton_decode::{
    Annotation, MAP_MARK, MAX_EXACT_WHOLE, NULL_MARK, NUMBER_MARK, TypeOfNull, Wrapper, is_changed_amount,
    is_changed_as_double, loses_digits_as_double,
};
use baton_types::{ColumnType, TableSpec, convert};
use indexmap::IndexMap;
use serde::de::{self, Deserializer};
use serde_json::value::RawValue;
use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

/// What lies deeper in objects and arrays is not looked at.
const MAX_DEPTH: usize = 10;
/// A profile has at most this many fields, at all depths together, which bounds its memory.
const MAX_FIELDS: usize = 20_000;
/// An inner object with more names than this is a map, whose names are data. They are not kept track of.
const MAX_INNER_MEMBERS: usize = 100;

/// What a scalar's text could be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scalar {
    Boolean,
    /// PostgreSQL's `t` or `f`. One of them alone is as likely to be a code.
    Letter(bool),
    Integer,
    /// An integer that a double would round.
    LargeInteger,
    Fraction,
    Text,
}

impl Scalar {
    pub fn of(text: &str) -> Self {
        let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
        match digits {
            _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => Self::Boolean,
            _ if text == "t" || text == "f" => Self::Letter(text == "t"),
            b"inf" | b"Inf" | b"Infinity" | b"NaN" => Self::Fraction,
            // A leading zero or plus makes it a code, such as a postal one or a telephone number.
            [b'0', b'0'..=b'9', ..] | [b'+', ..] | [] => Self::Text,
            _ if digits.iter().all(u8::is_ascii_digit) => match text.parse::<i64>() {
                Ok(number) if number.unsigned_abs() <= MAX_EXACT_WHOLE => Self::Integer,
                Ok(_) => Self::LargeInteger,
                Err(_) => Self::Text,
            },
            // Writers of numbers put a point or a sign in `12E3`, while codes often look like that.
            _ if digits.iter().all(|it| it.is_ascii_digit() || *it == b'E') => Self::Text,
            _ if convert::double(text).is_ok() => Self::Fraction,
            _ => Self::Text,
        }
    }
}

/// One field of the records, or the elements of a field's arrays.
#[derive(Clone, Default)]
pub struct Field {
    /// How many values of each shape it had. Nulls are not counted.
    pub scalars: u64,
    pub objects: u64,
    pub arrays: u64,
    pub kinds: BTreeSet<Scalar>,
    /// Some scalar was not a JSON string. If all were, the producer means them as text, even those of digits.
    pub is_unquoted: bool,
    /// Some scalar was a JSON string.
    pub is_quoted: bool,
    /// It has bytes that are not text.
    pub is_binary: bool,
    pub times: TimeFits,
    /// The types that Parquet files give it.
    pub declared: Vec<DataType>,
    /// Some of Parquet's integers is one that a double would round.
    has_large_integers: bool,
    /// Some of Parquet's numbers is not whole.
    has_fractions: bool,
    /// Some fraction has more digits than a double keeps.
    has_long_fractions: bool,
    pub members: IndexMap<String, Field>,
    /// The members' names, [`folded`].
    folded_names: BTreeSet<Vec<u8>>,
    /// Those that one object spelled in two ways, which are then two fields.
    distinct_spellings: BTreeSet<Vec<u8>>,
    /// It had members or elements that are not kept track of.
    pub is_open_ended: bool,
    pub elements: Option<Box<Field>>,
    /// Some of its arrays would lose an element as an object, since not each has a string of its own as its `key`.
    has_unfit_keys: bool,
    pair_values: BTreeSet<PairValue>,
    /// How many of its scalars are cells of CSV.
    pub cells: u64,
    pub spelling: Spelling,
    /// The type that a schema gives it where it is null.
    pub type_of_nulls: Option<TypeOfNull>,
    /// See [`NUMBER_MARK`].
    pub has_numbers_as_records: bool,
    /// How many of its scalars are Parquet's timestamps or dates.
    pub declared_times: u64,
}

/// How deep wrappers are followed. A list with deeper ones stays an array.
const MOST_WRAPPERS: usize = 16;

/// How the `value` beside a `key` is written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PairValue {
    Plain,
    /// `{}`, which is how OpenTelemetry writes no value.
    Empty,
    /// In one of OpenTelemetry's wrappers.
    Wrapped,
}

impl PairValue {
    /// `None` if it has a wrapper's name, but would lose something if it were read as one.
    fn of(json: &RawValue, depth: usize) -> Option<Self> {
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct List<'a> {
            #[serde(borrow, default)]
            values: Vec<&'a RawValue>,
        }
        #[derive(serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Pair<'a> {
            key: String,
            #[serde(borrow)]
            value: Option<&'a RawValue>,
        }
        let members = serde_json::from_str(json.get()).map(|Members(members)| members);
        let (wrapper, inner) = match members.as_deref() {
            Ok([]) => return Some(Self::Empty),
            Ok([(Text(name), inner)]) if let Some(wrapper) = Wrapper::named(name.as_bytes()) => (wrapper, inner.get()),
            _ => return Some(Self::Plain),
        };
        let values = || {
            let List { values } = object(inner)?;
            (depth < MOST_WRAPPERS).then_some(values)
        };
        let (is_whole, mut keys) = (|it| Self::of(it, depth + 1).is_some(), BTreeSet::new());
        let fits = match wrapper {
            Wrapper::Scalar => true,
            Wrapper::Array => values()?.into_iter().all(is_whole),
            Wrapper::Pairs => values()?.into_iter().all(|it| {
                object(it.get()).is_some_and(|Pair { key, value }| keys.insert(key) && value.is_none_or(is_whole))
            }),
        };
        fits.then_some(Self::Wrapped)
    }
}

/// Reads a struct from an object only. Serde would also fill it from an array, which the decoder does not.
fn object<'a, T: serde::Deserialize<'a>>(json: &'a str) -> Option<T> {
    serde_json::from_str(json).ok().filter(|_| json.starts_with('{'))
}

#[derive(Clone, Default)]
pub struct Profile {
    /// The field that stands for the whole record, so its `objects` counts the records.
    pub(super) root: Field,
    fields: usize,
    /// Semicolons separate the cells of some file of CSV.
    pub(super) has_semicolons: bool,
}

impl Profile {
    pub fn records(&self) -> u64 {
        self.root.objects
    }

    /// Notes what the one file of CSV that this is the profile of leaves open, since the next may be from another locale.
    pub(super) fn end_file(&mut self, delimiter: u8) {
        self.has_semicolons = delimiter == b';';
        let has_commas = self.root.members.values().any(|it| it.spelling.has_decimal_commas(it.cells, false));
        let has_decimal_points = delimiter == b',' && self.root.members.len() > 1 && !has_commas;
        self.root.members.values_mut().for_each(|it| it.spelling.end_file(has_decimal_points));
    }

    /// Fails, and adds nothing, unless the record is a JSON object.
    pub fn add_json(&mut self, record: &[u8]) -> Result<(), serde_json::Error> {
        let members = serde_json::from_slice(record)?;
        self.root.add_object(members, 0, &mut self.fields);
        Ok(())
    }

    /// A record of CSV, as each column's name and its text. Null cells have none.
    pub fn add_cells<'a>(&mut self, cells: impl Iterator<Item = (&'a str, Option<&'a str>)> + Clone) {
        self.root.objects += 1;
        for (position, (name, text)) in cells.clone().enumerate() {
            if let (Some(field), Some(text)) = (self.root.member(name, position, 0, &mut self.fields), text) {
                field.add_cell(text.trim());
            }
        }
        self.root.note_spellings(cells.map(|(name, _)| name));
    }

    /// Adds a field that has one value in the last so many `records`, as a folder's has. It is typed as a cell of CSV is.
    pub(super) fn add_repeated(&mut self, name: &str, text: Option<&str>, records: u64) {
        if let (Some(field), Some(text)) = (self.root.member(name, 0, 0, &mut self.fields), text) {
            (0..records).for_each(|_| field.add_scalar(text, true));
        }
    }

    pub fn add_batch(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        self.root.add_array(&(Arc::new(StructArray::from(batch.clone())) as ArrayRef), 0, &mut self.fields)
    }

    /// Adds a number that Parquet's statistics give as the least or the greatest of the column at `path`.
    pub(super) fn add_bound(&mut self, path: &[String], bound: i128) {
        self.root.add_bound(path, Scalar::of(&bound.to_string()));
    }

    /// Fields keep the order in which they were first seen, so `later` is to be of later records.
    pub fn merge(&mut self, later: &Self) {
        self.root.merge(&later.root, 0, &mut self.fields);
        self.has_semicolons |= later.has_semicolons;
    }
}

impl Field {
    /// How many of its scalars need a format to be read as times.
    pub fn written_scalars(&self) -> u64 {
        self.scalars - self.declared_times
    }

    /// Whether no Parquet file has given it another type than a time's.
    pub fn declares_only_times(&self) -> bool {
        self.declared.iter().all(|it| declared_type(it).stored() == ColumnType::Timestamp)
    }

    pub fn values(&self) -> u64 {
        self.scalars + self.objects + self.arrays
    }

    /// Returns the member `name`, which is added if it is new and there is room. Records mostly have their members in
    /// one order, so `position` is tried first.
    fn member(&mut self, name: &str, position: usize, depth: usize, fields: &mut usize) -> Option<&mut Self> {
        let is_in_place = self.members.get_index(position).is_some_and(|(known, _)| known == name);
        if let Some(index) = if is_in_place { Some(position) } else { self.members.get_index_of(name) } {
            return Some(&mut self.members[index]);
        }
        let most = if depth == 0 { TableSpec::MAX_COLUMNS } else { MAX_INNER_MEMBERS };
        if self.members.len() == most || depth == MAX_DEPTH || *fields >= MAX_FIELDS {
            self.is_open_ended = true;
            return None;
        }
        *fields += 1;
        self.folded_names.insert(folded(name));
        Some(self.members.entry(name.to_owned()).or_default())
    }

    /// Takes the names of one object, after its members were added.
    fn note_spellings<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        if self.folded_names.len() + self.distinct_spellings.len() < self.members.len() {
            let mut seen = BTreeSet::new();
            let known = BTreeSet::from_iter(names.filter(|name| self.members.contains_key(*name)));
            self.distinct_spellings.extend(known.into_iter().map(folded).filter(|name| !seen.insert(name.clone())));
        }
    }

    /// A table takes `Price` for `price`, so records that have one each must not give two columns, each half null.
    /// A name of one letter stands for no other.
    /// `joined` gets each name that stays, with one that it now stands for.
    pub fn join_spellings(&mut self, joined: &mut impl FnMut(&str, &str)) {
        let mut first_names = BTreeMap::<_, String>::new();
        for (name, member) in std::mem::take(&mut self.members) {
            let key = folded(&name);
            if let Some(first) =
                first_names.get(&key).filter(|_| name.len() > 1 && !self.distinct_spellings.contains(&key))
            {
                self.members[first].merge(&member, 0, &mut 0);
                joined(first, &name);
            } else {
                first_names.insert(key, name.clone());
                self.members.insert(name, member);
            }
        }
        self.members.values_mut().for_each(|member| member.join_spellings(joined));
        if let Some(elements) = &mut self.elements {
            // A list of keys and values is read by those very names.
            self.has_unfit_keys |= elements.folded_names.len() < elements.members.len();
            elements.join_spellings(joined);
        }
    }

    fn elements_mut(&mut self, depth: usize) -> Option<&mut Self> {
        self.is_open_ended |= depth == MAX_DEPTH;
        (depth < MAX_DEPTH).then(|| &mut **self.elements.get_or_insert_default())
    }

    fn add_scalar(&mut self, text: &str, is_unquoted: bool) {
        self.scalars += 1;
        self.is_unquoted |= is_unquoted;
        self.is_quoted |= !is_unquoted;
        // Once there is text, the field's type is settled.
        if self.kinds.last() != Some(&Scalar::Text) {
            let kind = Scalar::of(text);
            self.has_long_fractions |=
                kind == Scalar::Fraction && (loses_digits_as_double(text) || is_changed_amount(text));
            self.kinds.insert(kind);
        }
        self.times.add(text);
        self.spelling.add(text);
    }

    fn add_cell(&mut self, text: &str) {
        self.cells += 1;
        self.add_scalar(text, true);
    }

    /// An object or a scalar in the place of an array is exploded like an array of one.
    pub fn count_lone_values_as_elements(&mut self) {
        if self.objects + self.scalars > 0
            && let Some(mut elements) = self.elements.take()
        {
            elements.merge(&Self { arrays: 0, ..self.clone() }, 0, &mut 0);
            self.elements = Some(elements);
        }
    }

    fn add_object(&mut self, Members(members): Members, depth: usize, fields: &mut usize) {
        match &members[..] {
            [(Text(name), kind)] if name == NULL_MARK => {
                self.type_of_nulls = serde_json::from_str(kind.get()).ok();
                return;
            }
            [(Text(name), number)] if name == NUMBER_MARK => {
                self.has_numbers_as_records = true;
                return self.add_scalar(number.get(), true);
            }
            _ => {}
        }
        self.objects += 1;
        let marks = usize::from(members.first().is_some_and(|(Text(name), _)| name == MAP_MARK));
        // A record that is itself a map can only have columns for its keys.
        if marks > 0 && depth > 0 {
            self.is_open_ended = true;
            return;
        }
        let members = &members[marks..];
        for (position, (Text(name), value)) in members.iter().enumerate() {
            if let Some(member) = self.member(name, position, depth, fields) {
                member.add_json(value.get(), depth + 1, fields);
            }
        }
        self.note_spellings(members.iter().map(|(Text(name), _)| &**name));
    }

    /// `json` is well formed, but for its escapes. A value with a wrong one is left for the decoder to name.
    fn add_json(&mut self, json: &str, depth: usize, fields: &mut usize) {
        match json.as_bytes()[0] {
            b'n' => {}
            b'{' => self.add_object(serde_json::from_str(json).unwrap_or_default(), depth, fields),
            b'"' => self.add_scalar(&serde_json::from_str::<Text>(json).unwrap_or_default().0, false),
            b'[' => {
                self.arrays += 1;
                if let Some(elements) = self.elements_mut(depth) {
                    let values: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
                    values.iter().for_each(|value| elements.add_json(value.get(), depth + 1, fields));
                    self.has_unfit_keys = self.has_unfit_keys || !self.add_pairs(&values);
                }
            }
            _ => self.add_scalar(json, true),
        }
    }

    /// Returns whether each element has a key of its own, and a value that is read whole.
    fn add_pairs(&mut self, elements: &[&RawValue]) -> bool {
        #[derive(serde::Deserialize)]
        struct Pair<'a> {
            key: String,
            #[serde(borrow)]
            value: Option<&'a RawValue>,
        }
        let mut keys = BTreeSet::new();
        elements.iter().all(|it| {
            let Some(Pair { key, value }) = object(it.get()) else { return false };
            let written = value.map(|it| PairValue::of(it, 0));
            self.pair_values.extend(written.flatten());
            keys.insert(key) && written != Some(None)
        })
    }

    /// Whether its arrays lose nothing as objects. Reading them so takes off wrappers and makes null of `{}`, which is
    /// right only if they are OpenTelemetry's.
    pub fn pairs_fit_an_object(&self) -> bool {
        let has = |value| self.pair_values.contains(&value);
        !self.has_unfit_keys && !has(if has(PairValue::Wrapped) { PairValue::Plain } else { PairValue::Empty })
    }

    /// `path` is Parquet's, which also has names for the levels of a list.
    fn add_bound(&mut self, path: &[String], bound: Scalar) {
        if self.declared.iter().any(|it| declared_type(it) == ColumnType::Long) {
            self.add_declared_integer(bound);
        }
        if let Some(elements) = &mut self.elements {
            elements.add_bound(path, bound);
        } else if let Some(at) = path.iter().position(|name| self.members.contains_key(name)) {
            self.members[&path[at]].add_bound(&path[at + 1..], bound);
        }
    }

    /// Notes one of Parquet's integers. One that a long cannot hold makes the field a string.
    fn add_declared_integer(&mut self, integer: Scalar) {
        self.has_large_integers |= integer != Scalar::Integer;
        self.kinds.extend((integer == Scalar::Text).then_some(integer));
    }

    fn declare(&mut self, kind: &DataType) {
        if !self.declared.contains(kind) {
            self.declared.push(kind.clone());
        }
    }

    fn add_column(
        &mut self,
        declared: &arrow_schema::Field,
        array: &ArrayRef,
        depth: usize,
        fields: &mut usize,
    ) -> Result<(), ArrowError> {
        if Annotation::of(declared) != Some(Annotation::Uuid) {
            return self.add_array(array, depth, fields);
        }
        self.scalars += (array.len() - array.logical_null_count()) as u64;
        self.kinds.insert(Scalar::Text);
        self.declare(&DataType::Utf8);
        Ok(())
    }

    fn add_array(&mut self, array: &ArrayRef, depth: usize, fields: &mut usize) -> Result<(), ArrowError> {
        let values = (array.len() - array.logical_null_count()) as u64;
        match array.data_type() {
            DataType::Null => return Ok(()),
            DataType::Dictionary(_, kind) => return self.add_array(&cast(array, kind)?, depth, fields),
            DataType::Struct(members) => {
                self.objects += values;
                for (position, (declared, column)) in members.iter().zip(array.as_struct().columns()).enumerate() {
                    if let Some(member) = self.member(declared.name(), position, depth, fields) {
                        member.add_column(declared, column, depth + 1, fields)?;
                    }
                }
                self.note_spellings(members.iter().map(|it| it.name().as_str()));
            }
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                // The keys of the rows that are not looked at may be of any kind.
                (self.arrays, self.has_unfit_keys) = (self.arrays + values, true);
                let lists = cast(array, &DataType::List(item.clone()))?;
                if let Some(elements) = self.elements_mut(depth) {
                    elements.add_column(item, lists.as_list::<i32>().values(), depth + 1, fields)?;
                }
            }
            DataType::Map(..) => (self.objects, self.is_open_ended) = (self.objects + values, true),
            kind => {
                self.scalars += values;
                self.declared_times += if declared_type(kind).stored() == ColumnType::Timestamp { values } else { 0 };
                self.times.has_clock |= declared_type(kind) == ColumnType::Timestamp;
                let is_utf8 = || cast(array, &DataType::Utf8View).is_ok_and(|it| it.null_count() == array.null_count());
                self.is_binary |= matches!(kind, DataType::FixedSizeBinary(_)) || kind.is_binary() && !is_utf8();
                if kind.is_string() || kind.is_numeric() {
                    let texts = cast(array, &DataType::Utf8View)?;
                    for text in texts.as_string_view().iter().flatten() {
                        self.times.add(text);
                        match declared_type(kind) {
                            ColumnType::Long => self.add_declared_integer(Scalar::of(text)),
                            ColumnType::Double => {
                                self.has_long_fractions |= !kind.is_floating() && is_changed_as_double(text);
                                self.has_fractions |= !text.parse().is_ok_and(|it: f64| it.fract() == 0.0)
                            }
                            _ => {}
                        }
                    }
                }
            }
        }
        self.declare(array.data_type());
        Ok(())
    }

    fn merge(&mut self, later: &Self, depth: usize, fields: &mut usize) {
        self.scalars += later.scalars;
        self.objects += later.objects;
        self.arrays += later.arrays;
        self.cells += later.cells;
        self.spelling.merge(&later.spelling);
        self.kinds.extend(&later.kinds);
        self.has_numbers_as_records |= later.has_numbers_as_records;
        self.declared_times += later.declared_times;
        self.type_of_nulls = later.type_of_nulls.or(self.type_of_nulls);
        self.is_unquoted |= later.is_unquoted;
        self.is_quoted |= later.is_quoted;
        self.is_binary |= later.is_binary;
        self.has_large_integers |= later.has_large_integers;
        self.has_fractions |= later.has_fractions;
        self.has_long_fractions |= later.has_long_fractions;
        self.is_open_ended |= later.is_open_ended;
        self.has_unfit_keys |= later.has_unfit_keys;
        self.pair_values.extend(&later.pair_values);
        self.times.merge(&later.times);
        later.declared.iter().for_each(|kind| self.declare(kind));
        self.distinct_spellings.extend(later.distinct_spellings.iter().cloned());
        for (position, (name, other)) in later.members.iter().enumerate() {
            if let Some(member) = self.member(name, position, depth, fields) {
                member.merge(other, depth + 1, fields);
            }
        }
        if let Some(other) = &later.elements {
            self.elements.get_or_insert_default().merge(other, depth + 1, fields);
        }
    }

    /// The narrowest type that holds all its scalars without loss. Text that holds times is a string here.
    pub fn scalar_type(&self) -> ColumnType {
        if self.is_too_precise_for_a_double() { ColumnType::String } else { self.type_with_rounded_fractions() }
    }

    pub fn is_too_precise_for_a_double(&self) -> bool {
        self.has_long_fractions && self.type_with_rounded_fractions() == ColumnType::Double
    }

    fn type_with_rounded_fractions(&self) -> ColumnType {
        let seen = self.kinds.iter().map(|kind| match kind {
            _ if !self.is_unquoted => ColumnType::String,
            Scalar::Letter(it) if !self.kinds.contains(&Scalar::Letter(!it)) => ColumnType::String,
            Scalar::Boolean | Scalar::Letter(_) => ColumnType::Boolean,
            Scalar::Integer | Scalar::LargeInteger => ColumnType::Long,
            Scalar::Fraction => ColumnType::Double,
            Scalar::Text => ColumnType::String,
        });
        match seen.chain(self.declared.iter().map(declared_type)).reduce(wider).unwrap_or(ColumnType::String) {
            // Writers make doubles of a column of integers that has nulls. A fraction further down fails the load.
            ColumnType::Double if self.has_large_integers || self.kinds.contains(&Scalar::LargeInteger) => {
                let has_fractions = self.has_fractions || self.kinds.contains(&Scalar::Fraction);
                if has_fractions { ColumnType::String } else { ColumnType::Long }
            }
            kind => kind,
        }
    }
}

fn declared_type(kind: &DataType) -> ColumnType {
    match kind {
        DataType::Boolean => ColumnType::Boolean,
        DataType::Date32 | DataType::Date64 => ColumnType::Date,
        DataType::Timestamp(..) => ColumnType::Timestamp,
        DataType::Decimal32(_, 0) | DataType::Decimal64(_, 0) | DataType::Decimal128(_, 0) => ColumnType::Long,
        _ if kind.is_integer() => ColumnType::Long,
        _ if kind.is_numeric() => ColumnType::Double,
        _ => ColumnType::String,
    }
}

fn wider(a: ColumnType, b: ColumnType) -> ColumnType {
    match (a, b) {
        _ if a == b => a,
        _ if a.is_number() && b.is_number() => ColumnType::Double,
        _ if a.stored() == ColumnType::Timestamp && b.stored() == ColumnType::Timestamp => ColumnType::Timestamp,
        _ => ColumnType::String,
    }
}

/// A JSON string, which is copied only if it has escapes.
#[derive(Default, serde::Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// An object's members in their order. The values stay text, since parsing would round long numbers.
#[derive(Default)]
struct Members<'a>(Vec<(Text<'a>, &'a RawValue)>);

impl<'de> serde::Deserialize<'de> for Members<'de> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self::default())
    }
}

impl<'de> de::Visitor<'de> for Members<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON object")
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
