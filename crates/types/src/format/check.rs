//! Finds out whether a value uses anything that a cluster's format lacks, by comparing it with that format's schema.
//!
//! So nobody has to remember to hold back a new variant, option or function during an upgrade. The schema is the text file
//! beside this one, which `crates/cli/tests/formats` keeps true.

use super::{Format, within};
use serde::{Serialize, Serializer, ser};
use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::LazyLock,
};

/// The schema of each format that a running cluster can have, from [`Format::PREVIOUS`] on, but for the newest.
const SCHEMAS: [&str; (Format::NEWEST.0 - Format::PREVIOUS.0) as usize] =
    [include_str!("schema-0.3.1.txt"), include_str!("schema-0.4.txt"), include_str!("schema-0.4.1.txt")];

/// The error for a value that uses a field, variant or function which some nodes may not know yet.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "{0} is new in this release, and cannot be used until `baton upgrade finish` has been run (docs/guides/upgrading.md)"
)]
pub struct NeedsUpgrade(String);

impl std::error::Error for Unknown {}

/// The field, variant or function that a schema lacks.
#[derive(Debug)]
struct Unknown(String);

impl Display for Unknown {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl ser::Error for Unknown {
    fn custom<T: Display>(what: T) -> Self {
        Self(what.to_string())
    }
}

/// The names that one released format knows.
#[derive(Default)]
struct Schema {
    /// By type: its fields and variants, and the fields of its variants, as serde names them.
    members: BTreeMap<&'static str, BTreeSet<&'static str>>,
    functions: BTreeSet<&'static str>,
}

impl Schema {
    /// Parses a schema file. A type's line ends with its name, and each indented line below starts with a member's.
    fn parse(text: &'static str) -> Self {
        let mut schema = Self::default();
        let mut owner = "";
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match line.strip_prefix("function ") {
                Some(name) => {
                    schema.functions.insert(name);
                }
                None if line.starts_with(' ') => {
                    let member = line.trim_start().split([':', '(', ' ']).next().unwrap_or_default();
                    schema.members.entry(owner).or_default().insert(member);
                }
                None => owner = line.rsplit(':').next().unwrap_or_default(),
            }
        }
        schema
    }

    /// Fails if the schema lists `owner` without this member. A type that is not listed is a library's, or is reached
    /// only through a member that is not listed either.
    fn require(&self, owner: &str, member: &str) -> Result<(), Unknown> {
        match self.members.get(owner) {
            Some(members) if !members.contains(member) => Err(Unknown(format!("`{member}` of {owner}"))),
            _ => Ok(()),
        }
    }

    fn check(&'static self, value: &impl Serialize) -> Result<(), NeedsUpgrade> {
        let outer = CHECKING.replace(Some(self));
        let outcome = value.serialize(Checker { schema: self, owner: "" });
        CHECKING.set(outer);
        outcome.map(drop).map_err(|Unknown(what)| NeedsUpgrade(what))
    }
}

thread_local!(static CHECKING: Cell<Option<&'static Schema>> = const { Cell::new(None) });

impl Format {
    /// Whether every node that reads this format understands all of `value`. It costs nothing unless an upgrade is under way.
    pub fn check(self, value: &impl Serialize) -> Result<(), NeedsUpgrade> {
        static PARSED: LazyLock<[Schema; SCHEMAS.len()]> = LazyLock::new(|| {
            let mut parsed = SCHEMAS.map(Schema::parse);
            for schema in &mut parsed[usize::from(Format::V0_4.0 - Format::PREVIOUS.0)..] {
                schema.functions.extend(crate::scan::Claim::CALLS);
            }
            parsed
        });
        if self >= Self::NEWEST {
            return Ok(());
        }
        let format = self.max(Self::PREVIOUS);
        within(format, || PARSED[usize::from(format.0 - Self::PREVIOUS.0)].check(value))
    }

    /// Whether this thread's serialiser is that of [`Self::check`]. It must see the fields of a value that is otherwise text.
    pub(crate) fn is_being_checked() -> bool {
        CHECKING.get().is_some()
    }
}

/// Serialises the name of a scalar function, which is part of a format as a variant's is.
pub(crate) fn call_name<S: Serializer>(name: &str, to: S) -> Result<S::Ok, S::Error> {
    if CHECKING.get().is_some_and(|schema| !schema.functions.contains(name)) {
        return Err(ser::Error::custom(format!("the function {name}")));
    }
    to.serialize_str(name)
}

/// A serialiser that writes nothing, and fails at the first name that its schema lacks.
#[derive(Clone, Copy)]
struct Checker {
    schema: &'static Schema,
    /// The struct or enum whose fields come next.
    owner: &'static str,
}

/// Whether a value takes any bytes. An added field that has its default takes none.
#[derive(PartialEq)]
enum Written {
    Nothing,
    Something,
}

impl Checker {
    fn variant(self, owner: &'static str, variant: &str) -> Result<Self, Unknown> {
        self.schema.require(owner, variant).map(|()| Self { owner, ..self })
    }
}

macro_rules! scalars {
    ($($method:ident($kind:ty))*) => {$(
        fn $method(self, _: $kind) -> Result<Written, Unknown> {
            Ok(Written::Something)
        }
    )*};
}

type Name = &'static str;

impl Serializer for Checker {
    type Ok = Written;
    type Error = Unknown;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    scalars! {
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8]) serialize_unit_struct(Name)
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_f32(f32) serialize_f64(f64)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_unit(self) -> Result<Written, Unknown> {
        Ok(Written::Nothing)
    }

    fn serialize_none(self) -> Result<Written, Unknown> {
        Ok(Written::Something)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Written, Unknown> {
        value.serialize(self).map(|_| Written::Something)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<Written, Unknown> {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, owner: Name, _: u32, variant: Name) -> Result<Written, Unknown> {
        self.variant(owner, variant).map(|_| Written::Something)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        owner: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result<Written, Unknown> {
        self.variant(owner, variant)?.serialize_some(value)
    }

    fn serialize_tuple_variant(self, owner: Name, _: u32, variant: Name, _: usize) -> Result<Self, Unknown> {
        self.variant(owner, variant)
    }

    fn serialize_struct_variant(self, owner: Name, _: u32, variant: Name, _: usize) -> Result<Self, Unknown> {
        self.variant(owner, variant)
    }

    fn serialize_struct(self, owner: Name, _: usize) -> Result<Self, Unknown> {
        Ok(Self { owner, ..self })
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self, Unknown> {
        Ok(self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Unknown> {
        Ok(self)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self, Unknown> {
        Ok(self)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self, Unknown> {
        Ok(self)
    }
}

macro_rules! unnamed_parts {
    ($($compound:ident: $($method:ident)*;)*) => {$(
        impl ser::$compound for Checker {
            type Ok = Written;
            type Error = Unknown;

            $(fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Unknown> {
                value.serialize(*self).map(drop)
            })*

            fn end(self) -> Result<Written, Unknown> {
                Ok(Written::Something)
            }
        }
    )*};
}

unnamed_parts! {
    SerializeSeq: serialize_element;
    SerializeTuple: serialize_element;
    SerializeTupleStruct: serialize_field;
    SerializeTupleVariant: serialize_field;
    SerializeMap: serialize_key serialize_value;
}

macro_rules! named_parts {
    ($($compound:ident)*) => {$(
        impl ser::$compound for Checker {
            type Ok = Written;
            type Error = Unknown;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, field: Name, value: &T) -> Result<(), Unknown> {
                match value.serialize(*self) {
                    Ok(Written::Nothing) => Ok(()),
                    written => self.schema.require(self.owner, field).and(written.map(drop)),
                }
            }

            fn end(self) -> Result<Written, Unknown> {
                Ok(Written::Something)
            }
        }
    )*};
}

named_parts!(SerializeStruct SerializeStructVariant);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ColumnType, TableSpec,
        format::Since,
        scan::{Call, Expr},
    };

    /// Checks against the previous release's schema, less some of its lines.
    fn check_without(lines: &[&str], value: &impl Serialize) -> Result<(), String> {
        let kept: Vec<_> = SCHEMAS[0].lines().filter(|line| !lines.contains(&line.trim())).collect();
        let schema = Box::leak(Box::new(Schema::parse(kept.join("\n").leak())));
        within(Format::PREVIOUS, || schema.check(value)).map_err(|NeedsUpgrade(what)| what)
    }

    #[test]
    fn a_table_file_needs_only_the_options_and_types_that_it_uses() {
        let columns = r#"[{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"}]"#;
        let spec =
            TableSpec::from_json(&format!(r#"{{"name": "t", "columns": {columns}, "indexes": ["n"]}}"#)).unwrap();
        assert_eq!(check_without(&["double", "keep: Keep"], &spec), Ok(()));
        assert_eq!(check_without(&["long"], &spec), Err("`long` of ColumnType".into()));
        assert_eq!(check_without(&["indexes: Vec<String>"], &spec), Err("`indexes` of TableSpec".into()));
    }

    #[test]
    fn a_summary_is_checked_by_what_its_text_means() {
        let columns = r#"[{"name": "__time", "type": "timestamp"}, {"name": "n", "type": "long"}]"#;
        let with = |aggregate: &str| {
            let summaries = format!(r#"[{{"aggregates": ["{aggregate}"]}}]"#);
            TableSpec::from_json(&format!(r#"{{"name": "t", "columns": {columns}, "summaries": {summaries}}}"#))
                .unwrap()
        };
        assert_eq!(Format::V0_3_1.check(&with("SUM(n)")), Ok(()));
        assert_eq!(Format::V0_3_1.check(&with("STDDEV(n)")), Err(NeedsUpgrade("`Moments` of Function".into())));
        assert_eq!(Format::V0_4.check(&with("STDDEV(n)")), Ok(()));
    }

    #[test]
    fn a_function_is_known_by_name() {
        let call = Call::new("lower", vec![], ColumnType::String, false);
        let nested = Expr::ToDouble(Box::new(Expr::Call(Box::new(call))));
        assert_eq!(check_without(&[], &nested), Ok(()));
        assert_eq!(check_without(&["function lower"], &nested), Err("the function lower".into()));
    }

    #[test]
    fn an_added_field_counts_only_if_it_is_used() {
        #[derive(Serialize)]
        struct Interval {
            #[serde(with = "Since::<{ u8::MAX }>")]
            added: u8,
        }
        assert_eq!(check_without(&[], &Interval { added: 0 }), Ok(()));
        assert_eq!(check_without(&[], &Interval { added: 1 }), Err("`added` of Interval".into()));
    }
}
