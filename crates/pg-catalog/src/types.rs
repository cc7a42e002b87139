//! PostgreSQL's built-in types, under the ids that its clients have compiled in.

use serde::{Deserialize, Serialize};

/// A type's id, which PostgreSQL calls its oid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Type(u32);

/// How the values of a type are held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    Boolean,
    Integer,
    Float,
    Text,
    Time,
    /// The id of an object in the catalog, which is read and written as that object's name.
    Reference,
    Array,
    /// No column of ours has such a type, but clients expect to find it in the catalog.
    Other,
}

pub(crate) struct Definition {
    pub id: u32,
    /// The id of the type's array type, or zero if it has none.
    pub array_id: u32,
    pub name: &'static str,
    pub sql_name: &'static str,
    /// The names of its input and output functions start with this. Some drivers know a type by those.
    pub function_prefix: &'static str,
    /// The size of a value, or -1 if the size varies.
    pub bytes: i16,
    pub category: Category,
}

macro_rules! types {
    ($($constant:ident $id:literal $array_id:literal $name:literal $sql_name:literal $prefix:literal $bytes:literal, $category:ident;)*) => {
        impl Type {
            $(pub const $constant: Self = Self($id);)*
        }

        pub(crate) const DEFINITIONS: &[Definition] = &[$(Definition {
            id: $id,
            array_id: $array_id,
            name: $name,
            sql_name: $sql_name,
            function_prefix: $prefix,
            bytes: $bytes,
            category: Category::$category,
        },)*];
    };
}

types! {
    BOOL 16 1000 "bool" "boolean" "bool" 1, Boolean;
    BYTEA 17 1001 "bytea" "bytea" "bytea" -1, Other;
    CHAR 18 1002 "char" "\"char\"" "char" 1, Text;
    NAME 19 1003 "name" "name" "name" 64, Text;
    INT8 20 1016 "int8" "bigint" "int8" 8, Integer;
    INT2 21 1005 "int2" "smallint" "int2" 2, Integer;
    INT4 23 1007 "int4" "integer" "int4" 4, Integer;
    REGPROC 24 1008 "regproc" "regproc" "regproc" 4, Reference;
    TEXT 25 1009 "text" "text" "text" -1, Text;
    OID 26 1028 "oid" "oid" "oid" 4, Integer;
    JSON 114 199 "json" "json" "json_" -1, Text;
    FLOAT4 700 1021 "float4" "real" "float4" 4, Float;
    FLOAT8 701 1022 "float8" "double precision" "float8" 8, Float;
    UNKNOWN 705 0 "unknown" "unknown" "unknown" -2, Text;
    BPCHAR 1042 1014 "bpchar" "character" "bpchar" -1, Text;
    VARCHAR 1043 1015 "varchar" "character varying" "varchar" -1, Text;
    DATE 1082 1182 "date" "date" "date_" 4, Time;
    TIME 1083 1183 "time" "time without time zone" "time_" 8, Other;
    TIMESTAMP 1114 1115 "timestamp" "timestamp without time zone" "timestamp_" 8, Time;
    TIMESTAMPTZ 1184 1185 "timestamptz" "timestamp with time zone" "timestamptz_" 8, Time;
    INTERVAL 1186 1187 "interval" "interval" "interval_" 16, Other;
    NUMERIC 1700 1231 "numeric" "numeric" "numeric_" -1, Float;
    REGCLASS 2205 2210 "regclass" "regclass" "regclass" 4, Reference;
    REGTYPE 2206 2211 "regtype" "regtype" "regtype" 4, Reference;
    RECORD 2249 2287 "record" "record" "record_" -1, Other;
    UUID 2950 2951 "uuid" "uuid" "uuid_" 16, Other;
    JSONB 3802 3807 "jsonb" "jsonb" "jsonb_" -1, Text;
    REGNAMESPACE 4089 4090 "regnamespace" "regnamespace" "regnamespace" 4, Reference;
    REGROLE 4096 4097 "regrole" "regrole" "regrole" 4, Reference;
}

impl Type {
    pub(crate) const TEXT_ARRAY: Self = Self(1009);

    pub fn with_id(id: u32) -> Option<Self> {
        DEFINITIONS.iter().any(|it| id != 0 && (it.id == id || it.array_id == id)).then_some(Self(id))
    }

    /// Reads a name as it is written in a cast, such as `pg_catalog.int2[]` or `VARCHAR(10)`.
    pub fn named(written: &str) -> Option<Self> {
        if let Some(element) = written.strip_suffix("[]") {
            return Self::named(element).map(Self::array);
        }
        let lower_case = written.to_ascii_lowercase();
        let name = lower_case.split('(').next()?.trim().trim_start_matches("pg_catalog.");
        let name = match name {
            "int" => "int4",
            "float" => "float8",
            "decimal" => "numeric",
            "char" => "bpchar",
            other => other.trim_matches('"'),
        };
        DEFINITIONS.iter().find(|it| it.name == name || it.sql_name == name).map(|it| Self(it.id))
    }

    pub fn id(self) -> u32 {
        self.0
    }

    /// The type's definition. For an array type, this is the definition of its element type.
    pub(crate) fn definition(self) -> &'static Definition {
        DEFINITIONS.iter().find(|it| it.id == self.0 || it.array_id == self.0).expect("only listed types are made")
    }

    pub fn is_array(self) -> bool {
        self != self.element()
    }

    /// The type of an array's elements. Any other type is returned unchanged.
    pub fn element(self) -> Self {
        Self(self.definition().id)
    }

    pub fn array(self) -> Self {
        if self == Self::UNKNOWN { Self::TEXT_ARRAY } else { Self(self.definition().array_id) }
    }

    pub fn category(self) -> Category {
        if self.is_array() { Category::Array } else { self.definition().category }
    }

    /// The size of a value, or a negative number if that varies.
    pub fn bytes(self) -> i16 {
        if self.is_array() { -1 } else { self.definition().bytes }
    }
}

impl std::fmt::Display for Type {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(to, "{}{}", self.definition().sql_name, if self.is_array() { "[]" } else { "" })
    }
}
