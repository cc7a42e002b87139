//! A Protobuf schema, as `protox` has compiled it, in a form that is quick to walk.

use super::scalars::Scalar;
use crate::{SchemaText, schema::MAX_NAME_BYTES};
use prost_reflect::{
    DynamicMessage, EnumDescriptor, ExtensionDescriptor, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor,
    ReflectMessage, Value,
};
use protox::{
    Compiler,
    file::{ChainFileResolver, File, FileResolver, GoogleFileResolver},
};
use std::collections::HashMap;

/// The name under which the main file is compiled. No import is likely to have it.
const MAIN_FILE: &str = "(schema).proto";
/// Fields with numbers below this are found in a table, and others by a search.
const DENSE_NUMBERS: u32 = 256;
/// How many brackets an option's value may have. The compiler recurses into each.
const MAX_OPTION_BRACKETS: usize = 2_000;
/// The errors in a larger file are not given their lines. The compiler searches all of a file's positions for each error.
const MAX_BYTES_WITH_POSITIONS: usize = 32 << 10;

/// A position in [`ProtobufSchema::messages`].
pub type MessageId = usize;

#[derive(Clone)]
pub struct ProtobufSchema {
    pub messages: Vec<Message>,
    /// By an enum's id: its values' numbers and names, in the order of the numbers. A number has no name if the versions of
    /// its file disagree on it.
    pub enums: Vec<Vec<(i32, Option<String>)>>,
    /// Whether it imports a [`common_type`] that did not come with it.
    pub lacks_common_types: bool,
    /// Whether it compiles only without its custom options. Kafka Connect uses some without importing them.
    pub has_undeclared_options: bool,
    file: FileDescriptor,
    /// Whether the main file declares its maps' entries as messages. A registry writes a schema so if it was given a
    /// compiled descriptor, and the entries then count among the positions by which records name their message.
    declares_map_entries: bool,
    /// The messages' ids, by full name.
    pub(super) ids: Ids,
    pub(super) enum_ids: Ids,
}

#[derive(Clone)]
pub struct Message {
    /// The fields, in the order of their numbers.
    pub fields: Vec<Field>,
    /// The position in `fields` for each field number below [`DENSE_NUMBERS`].
    dense: Vec<Option<u16>>,
    pub meaning: Meaning,
    /// What a scalar column gets of it, although it is an object elsewhere.
    pub scalar: Option<Scalar>,
    /// How many of the fields are extensions, which releases before 0.3.1 skipped.
    pub extensions: usize,
    /// Where the versions of its file disagree.
    pub other_names: Vec<(String, OtherName)>,
}

/// What a name stands for, on which the versions of a file disagree.
#[derive(Clone, Copy, PartialEq)]
pub enum OtherName {
    /// The field with this number, which was renamed.
    Alias(u32),
    /// Fields that are read differently, so the name cannot be read at all.
    Disputed,
}

/// What a message stands for. Google's well-known types are read as their JSON would have them.
#[derive(Clone, Copy, PartialEq)]
pub enum Meaning {
    Object,
    Timestamp,
    /// The message stands for its one field that is set, as `Int64Value`, `Struct` and `Value` do.
    Wrapper,
}

#[derive(Clone)]
pub struct Field {
    pub name: String,
    pub number: u32,
    pub kind: Type,
    pub label: Label,
    /// The number of the first field of its `oneof`, if that has others.
    pub oneof: Option<u32>,
    pub is_extension: bool,
    /// Whether the schema itself names a version of its file that no longer has it. It has no default then.
    pub is_removed: bool,
    pub doubts: Doubts,
}

/// What the versions of a field's file disagree on, although its values can be read.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Doubts {
    /// What it stands for if it is absent.
    pub absence: bool,
    /// What its numbers stand for, such as `true` or an enum's names.
    pub names: bool,
    /// Whether it is a list or one value.
    pub repetition: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Label {
    /// An absent field is null.
    Optional,
    /// An absent field is zero or empty, as a plain field of proto3 is.
    Implicit,
    Repeated,
    Map,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Int32,
    Int64,
    Uint32,
    Uint64,
    Sint32,
    Sint64,
    Bool,
    Enum(usize),
    /// `google.protobuf.NullValue`.
    Null,
    Fixed32,
    Sfixed32,
    Float,
    Fixed64,
    Sfixed64,
    Double,
    String,
    Bytes,
    Message(MessageId),
    Group(MessageId),
}

impl Message {
    /// Orders the fields, and makes the table in which they are found.
    pub(super) fn index(&mut self) {
        self.fields.sort_by_key(|field| field.number);
        let numbers = 0..self.fields.last().map_or(0, |last| last.number + 1).min(DENSE_NUMBERS);
        let position = |number| self.fields.binary_search_by_key(&number, |it| it.number).ok().map(|it| it as u16);
        self.dense = numbers.map(position).collect();
    }

    /// The position of the field with this number.
    #[inline(always)]
    pub fn position(&self, number: u32) -> Option<usize> {
        match self.dense.get(number as usize) {
            Some(position) => position.map(usize::from),
            None => self.fields.binary_search_by_key(&number, |field| field.number).ok(),
        }
    }
}

/// Declares the files that Kafka Connect's schemas import. A registry takes them as known, and gives no reference to them.
fn implied_import(name: &str) -> Option<&'static str> {
    Some(match name {
        "confluent/meta.proto" => {
            "syntax = 'proto3'; package confluent; import 'google/protobuf/descriptor.proto';
             message Meta { string doc = 1; map<string, string> params = 2; repeated string tags = 3; }
             extend google.protobuf.FileOptions { Meta file_meta = 1088; }
             extend google.protobuf.MessageOptions { Meta message_meta = 1088; }
             extend google.protobuf.FieldOptions { Meta field_meta = 1088; }
             extend google.protobuf.EnumOptions { Meta enum_meta = 1088; }
             extend google.protobuf.EnumValueOptions { Meta enum_value_meta = 1088; }"
        }
        "confluent/type/decimal.proto" => {
            "syntax = 'proto3'; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }"
        }
        "google/type/date.proto" => {
            "syntax = 'proto3'; package google.type; message Date { int32 year = 1; int32 month = 2; int32 day = 3; }"
        }
        "google/type/timeofday.proto" => {
            "syntax = 'proto3'; package google.type;
             message TimeOfDay { int32 hours = 1; int32 minutes = 2; int32 seconds = 3; int32 nanos = 4; }"
        }
        _ => return None,
    })
}

/// Declares the other files of `google/type`, which a registry also takes as known. The names and numbers of their
/// fields are all that reading a record needs.
fn common_type(name: &str) -> Option<String> {
    let symbols = |names: &str| names.split(' ').zip(0..).map(|(name, n)| format!("{name} = {n};")).collect::<String>();
    let declarations = match name.strip_prefix("google/type/")?.strip_suffix(".proto")? {
        "calendar_period" => format!(
            "enum CalendarPeriod {{ {} }}",
            symbols("CALENDAR_PERIOD_UNSPECIFIED DAY WEEK FORTNIGHT MONTH QUARTER HALF YEAR")
        ),
        "dayofweek" => format!(
            "enum DayOfWeek {{ {} }}",
            symbols("DAY_OF_WEEK_UNSPECIFIED MONDAY TUESDAY WEDNESDAY THURSDAY FRIDAY SATURDAY SUNDAY")
        ),
        "month" => format!(
            "enum Month {{ {} }}",
            symbols(
                "MONTH_UNSPECIFIED JANUARY FEBRUARY MARCH APRIL MAY JUNE JULY AUGUST SEPTEMBER OCTOBER NOVEMBER DECEMBER"
            )
        ),
        other => common_messages(other)?.into(),
    };
    Some(format!("syntax = 'proto3'; package google.type; {declarations}"))
}

fn common_messages(file: &str) -> Option<&'static str> {
    Some(match file {
        "color" => {
            "import 'google/protobuf/wrappers.proto';
             message Color { float red = 1; float green = 2; float blue = 3; google.protobuf.FloatValue alpha = 4; }"
        }
        "datetime" => {
            "import 'google/protobuf/duration.proto';
             message DateTime { int32 year = 1; int32 month = 2; int32 day = 3; int32 hours = 4; int32 minutes = 5;
               int32 seconds = 6; int32 nanos = 7;
               oneof time_offset { google.protobuf.Duration utc_offset = 8; TimeZone time_zone = 9; } }
             message TimeZone { string id = 1; string version = 2; }"
        }
        "decimal" => "message Decimal { string value = 1; }",
        "expr" => {
            "message Expr { string expression = 1; string title = 2; string description = 3; string location = 4; }"
        }
        "fraction" => "message Fraction { int64 numerator = 1; int64 denominator = 2; }",
        "interval" => {
            "import 'google/protobuf/timestamp.proto';
             message Interval { google.protobuf.Timestamp start_time = 1; google.protobuf.Timestamp end_time = 2; }"
        }
        "latlng" => "message LatLng { double latitude = 1; double longitude = 2; }",
        "localized_text" => "message LocalizedText { string text = 1; string language_code = 2; }",
        "money" => "message Money { string currency_code = 1; int64 units = 2; int32 nanos = 3; }",
        "phone_number" => {
            "message PhoneNumber { message ShortCode { string region_code = 1; string number = 2; }
               oneof kind { string e164_number = 1; ShortCode short_code = 2; } string extension = 3; }"
        }
        "postal_address" => {
            "message PostalAddress { int32 revision = 1; string region_code = 2; string language_code = 3;
               string postal_code = 4; string sorting_code = 5; string administrative_area = 6; string locality = 7;
               string sublocality = 8; repeated string address_lines = 9; repeated string recipients = 10;
               string organization = 11; }"
        }
        "quaternion" => "message Quaternion { double x = 1; double y = 2; double z = 3; double w = 4; }",
        _ => return None,
    })
}

struct Texts {
    text: SchemaText,
    drops_custom_options: bool,
}

impl FileResolver for Texts {
    fn open_file(&self, name: &str) -> Result<File, protox::Error> {
        let text = if name == MAIN_FILE { Some(&self.text.main) } else { self.text.imports.get(name) };
        let common = common_type(name);
        let text = text.map(String::as_str).or_else(|| implied_import(name)).or(common.as_deref());
        let text = text.ok_or_else(|| protox::Error::file_not_found(name))?;
        let mut file = File::from_source(name, text)?;
        if text.len() > MAX_BYTES_WITH_POSITIONS {
            let mut descriptor = file.file_descriptor_proto().clone();
            descriptor.source_code_info = None;
            file = File::from_file_descriptor_proto(descriptor);
        }
        check_bounds(&file.file_descriptor_proto().transcode_to_dynamic(), 0).map_err(protox::Error::new)?;
        if self.drops_custom_options {
            let mut descriptor = file.file_descriptor_proto().transcode_to_dynamic();
            drop_custom_options(&mut descriptor);
            file = File::from_file_descriptor_proto(descriptor.transcode_to().map_err(protox::Error::new)?);
        }
        Ok(file)
    }
}

/// Removes the options whose names are in brackets. None of them matters to reading.
fn drop_custom_options(declaration: &mut DynamicMessage) {
    let is_custom = |option: &Value| {
        let name = option.as_message()?.get_field_by_name("name")?;
        name.as_list()?.first()?.as_message()?.get_field_by_name("is_extension")?.as_bool()
    };
    for (field, value) in declaration.fields_mut() {
        match value {
            Value::List(options) if field.name() == "uninterpreted_option" => {
                options.retain(|it| is_custom(it) != Some(true))
            }
            Value::List(parts) => parts.iter_mut().filter_map(Value::as_message_mut).for_each(drop_custom_options),
            Value::Message(part) => drop_custom_options(part),
            _ => {}
        }
    }
}

/// Refuses what has been parsed but would take all the stack or memory to compile. `declaration` is a file or any part of
/// one, and the names of those around it have `outer_bytes`.
fn check_bounds(declaration: &DynamicMessage, outer_bytes: usize) -> Result<(), String> {
    let field = |name| declaration.get_field_by_name(name);
    let bytes = |name| match field(name).as_deref() {
        Some(Value::String(text)) => text.len(),
        // An option's name is a list of parts.
        Some(Value::List(parts)) => parts.len(),
        _ => 0,
    };
    let name_bytes = outer_bytes + bytes("package") + bytes("name");
    if name_bytes > MAX_NAME_BYTES {
        return Err(format!("a name in it has over {MAX_NAME_BYTES} bytes"));
    }
    let brackets = field("aggregate_value").and_then(|it| Some(it.as_str()?.matches(['{', '<', '[']).count()));
    if brackets.is_some_and(|count| count > MAX_OPTION_BRACKETS) {
        return Err(format!("an option in it has over {MAX_OPTION_BRACKETS} brackets"));
    }
    let values = declaration.fields().flat_map(|(_, value)| value.as_list().unwrap_or(std::slice::from_ref(value)));
    values.filter_map(Value::as_message).try_for_each(|part| check_bounds(part, name_bytes))
}

/// The files that a `.proto` file imports, but for Google's well-known ones, which are built in.
pub fn imports_of(text: &str) -> Result<Vec<String>, String> {
    let file = File::from_source(MAIN_FILE, text).map_err(|error| format!("{error:?}"))?;
    let names = file.file_descriptor_proto().dependency.iter();
    Ok(names.filter(|name| GoogleFileResolver::new().open_file(name).is_err()).cloned().collect())
}

impl ProtobufSchema {
    pub fn parse(text: &SchemaText) -> Result<Self, String> {
        Self::compile(text, false).or_else(|why| Self::compile(text, true).map_err(|_| why))
    }

    fn compile(text: &SchemaText, drops_custom_options: bool) -> Result<Self, String> {
        let mut files = ChainFileResolver::new();
        files.add(GoogleFileResolver::new());
        files.add(Texts { text: text.clone(), drops_custom_options });
        let mut compiler = Compiler::with_file_resolver(files);
        // Only the debug form says in which line the error is.
        let pool = compiler.open_file(MAIN_FILE).map_err(|error| format!("{error:?}"))?.descriptor_pool();
        let file = pool.get_file_by_name(MAIN_FILE).ok_or("it is empty")?;
        let ids: HashMap<_, _> = pool.all_messages().map(|it| it.full_name().to_owned()).zip(0..).collect();
        let enum_ids: HashMap<_, _> = pool.all_enums().map(|it| it.full_name().to_owned()).zip(0..).collect();
        let messages = pool.all_messages().map(|it| message(&it, &ids, &enum_ids)).collect();
        let declares_map_entries = text.main.contains("option map_entry");
        let lacks_common_types =
            pool.files().any(|it| common_type(it.name()).is_some() && !text.imports.contains_key(it.name()));
        Ok(Self {
            messages,
            enums: pool.all_enums().map(|it| symbols(&it)).collect(),
            lacks_common_types,
            has_undeclared_options: drops_custom_options,
            file,
            declares_map_entries,
            ids,
            enum_ids,
        })
    }

    /// Finds a message by its full name, or by its name within the main file's package.
    pub fn named(&self, name: &str) -> Option<MessageId> {
        self.ids.get(name).or_else(|| self.ids.get(&format!("{}.{name}", self.file.package_name()))).copied()
    }

    /// Finds a message by its position in the main file and then within each enclosing message, which is how
    /// Confluent's serialisers name it.
    pub fn at(&self, positions: &[usize]) -> Option<MessageId> {
        let outermost = self.file.messages().nth(*positions.first()?)?;
        let message = positions[1..].iter().try_fold(outermost, |outer, position| {
            outer.child_messages().filter(|it| self.declares_map_entries || !it.is_map_entry()).nth(*position)
        })?;
        self.ids.get(message.full_name()).copied()
    }
}

fn symbols(descriptor: &EnumDescriptor) -> Vec<(i32, Option<String>)> {
    // Of several names for one number, the first that is declared counts.
    let declared = descriptor.enum_descriptor_proto().value.iter();
    let mut symbols: Vec<_> = declared.map(|value| (value.number(), Some(value.name().to_owned()))).collect();
    symbols.sort_by_key(|(number, _)| *number);
    symbols.dedup_by_key(|(number, _)| *number);
    symbols
}

pub(super) type Ids = HashMap<String, usize>;

fn message(descriptor: &MessageDescriptor, ids: &Ids, enum_ids: &Ids) -> Message {
    let mut fields: Vec<_> = descriptor.fields().map(|it| field(&it, ids, enum_ids)).collect();
    let mut uses = HashMap::<String, usize>::new();
    let extended: Vec<_> = descriptor.extensions().collect();
    let names = fields.iter().map(|it| it.name.as_str()).chain(extended.iter().map(ExtensionDescriptor::name));
    names.for_each(|name| *uses.entry(name.into()).or_default() += 1);
    fields.extend(extended.iter().map(|it| extension(it, uses[it.name()] > 1, ids, enum_ids)));
    let meaning = match descriptor.parent_file().name() {
        "google/protobuf/timestamp.proto" => Meaning::Timestamp,
        "google/protobuf/wrappers.proto" | "google/protobuf/struct.proto" => Meaning::Wrapper,
        _ => Meaning::Object,
    };
    let mut message = Message {
        dense: Vec::new(),
        fields,
        meaning,
        scalar: Scalar::named(descriptor.full_name()),
        extensions: extended.len(),
        other_names: Vec::new(),
    };
    message.index();
    message
}

/// An extension is a field like any other. If its name is taken, it has the one that Protobuf's JSON gives it.
fn extension(descriptor: &ExtensionDescriptor, is_name_taken: bool, ids: &Ids, enum_ids: &Ids) -> Field {
    Field {
        name: if is_name_taken { descriptor.json_name() } else { descriptor.name() }.into(),
        number: descriptor.number(),
        kind: type_of(descriptor.kind(), descriptor.is_group(), ids, enum_ids),
        label: if descriptor.is_list() { Label::Repeated } else { Label::Optional },
        oneof: None,
        is_extension: true,
        is_removed: false,
        doubts: Doubts::default(),
    }
}

fn type_of(kind: Kind, is_group: bool, ids: &Ids, enum_ids: &Ids) -> Type {
    match kind {
        Kind::Int32 => Type::Int32,
        Kind::Int64 => Type::Int64,
        Kind::Uint32 => Type::Uint32,
        Kind::Uint64 => Type::Uint64,
        Kind::Sint32 => Type::Sint32,
        Kind::Sint64 => Type::Sint64,
        Kind::Bool => Type::Bool,
        Kind::Enum(it) if it.full_name() == "google.protobuf.NullValue" => Type::Null,
        Kind::Enum(it) => Type::Enum(enum_ids[it.full_name()]),
        Kind::Fixed32 => Type::Fixed32,
        Kind::Sfixed32 => Type::Sfixed32,
        Kind::Float => Type::Float,
        Kind::Fixed64 => Type::Fixed64,
        Kind::Sfixed64 => Type::Sfixed64,
        Kind::Double => Type::Double,
        Kind::String => Type::String,
        Kind::Bytes => Type::Bytes,
        Kind::Message(it) if is_group => Type::Group(ids[it.full_name()]),
        Kind::Message(it) => Type::Message(ids[it.full_name()]),
    }
}

fn field(descriptor: &FieldDescriptor, ids: &Ids, enum_ids: &Ids) -> Field {
    let kind = type_of(descriptor.kind(), descriptor.is_group(), ids, enum_ids);
    // A map's entry that lacks its key or its value has the default, in proto2 as well.
    let is_of_entry = descriptor.parent_message().is_map_entry() && !matches!(kind, Type::Message(_));
    let label = if descriptor.is_map() {
        Label::Map
    } else if descriptor.is_list() {
        Label::Repeated
    } else if descriptor.supports_presence() && !is_of_entry {
        Label::Optional
    } else {
        Label::Implicit
    };
    let oneof = descriptor.containing_oneof().filter(|oneof| oneof.fields().len() > 1);
    let oneof = oneof.and_then(|oneof| oneof.fields().map(|it| it.number()).min());
    Field {
        name: descriptor.name().into(),
        number: descriptor.number(),
        kind,
        label,
        oneof,
        is_extension: false,
        is_removed: false,
        doubts: Doubts::default(),
    }
}
