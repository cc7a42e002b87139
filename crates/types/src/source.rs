//! The `source` of a table file: where its records come from, and how they are encoded. See docs/guides/ingesting.md.

use crate::{
    KeyFormat, KeyFormats, Millis, SpecError, TableSpec, Tombstones, convert,
    format::{Since0_4, Since0_4_1},
    table::require,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

/// The limit on a schema and its imports together. The table file is sent to every node that reads the table.
pub const MAX_SCHEMA_BYTES: usize = 1 << 20;
/// The most topics that one table may read.
const MAX_TOPICS: usize = 64;
/// How many partitions a table has in the built-in log, unless its file says.
const DEFAULT_PARTITIONS: u32 = 4;

/// Where a table's records come from: one or more Kafka topics if `kafka` is set, and otherwise the built-in log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kafka: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub topic: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub topics: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partitions: Option<u32>,
    /// `earliest`, `latest` or a time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<String>,
    #[serde(default, skip_serializing_if = "Credentials::is_empty")]
    pub credentials: Credentials,
    /// What events and loaded files call `__time`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_field: Option<String>,
    #[serde(default, skip_serializing_if = "RecordFormat::is_json")]
    pub format: RecordFormat,
    /// The URL of a schema registry with Confluent's API. Each record then starts with the id of its schema.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registry: Option<String>,
    /// In place of a registry: the text of the one schema that all records have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema: Option<String>,
    /// The texts of the schemas that `schema` refers to, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub imports: BTreeMap<String, String>,
    /// Which of a Protobuf schema's messages a record is. It defaults to the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub explode: Option<String>,
    /// The paths of arrays of `{"key": ..., "value": ...}`, which are read as if they were objects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_value_lists: Vec<String>,
    #[serde(default, rename = "where", skip_serializing_if = "Option::is_none")]
    pub condition: Option<String>,
    /// The ids that stray records name by chance. Those records are rejected without asking the registry.
    #[serde(default, with = "Since0_4", skip_serializing_if = "Vec::is_empty")]
    pub stray_schemas: Vec<u32>,
    /// For a table with a key. Without it, the format is learned from the records that have values.
    #[serde(default, with = "Since0_4", skip_serializing_if = "Option::is_none")]
    pub key_format: Option<KeyFormat>,
    #[serde(default, with = "Since0_4_1", skip_serializing_if = "Tombstones::is_checked")]
    pub tombstones: Tombstones,
}

/// How the values of a topic's records are encoded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RecordFormat {
    #[default]
    Json,
    Avro,
    Protobuf,
}

impl RecordFormat {
    pub fn is_json(&self) -> bool {
        *self == Self::Json
    }
}

/// Where a new table starts to read its topics.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Earliest,
    Latest,
    /// At the first record whose Kafka timestamp is this or later.
    At(Millis),
}

impl Source {
    /// The number of partitions in the built-in log. `None` for Kafka, which says itself how many it has.
    pub fn builtin_partitions(&self) -> Option<u32> {
        self.kafka.is_none().then(|| self.partitions.unwrap_or(DEFAULT_PARTITIONS))
    }

    /// Takes the number of built-in partitions from `present`, if that has more.
    pub fn keep_partitions_of(&mut self, present: &Self) {
        if self.builtin_partitions().is_some() && self.builtin_partitions() < present.builtin_partitions() {
            self.partitions = present.partitions;
        }
    }

    pub fn start(&self) -> Result<Start, SpecError> {
        match self.start.as_deref() {
            None | Some("earliest") => Ok(Start::Earliest),
            Some("latest") => Ok(Start::Latest),
            Some(time) => convert::time_of_text(time).map(Start::At).map_err(|_| {
                SpecError("source.start: use earliest, latest or a time such as 2027-01-04T08:00:00Z".into())
            }),
        }
    }

    /// The formats that its records' Kafka keys can be read in.
    pub fn possible_key_formats(&self) -> KeyFormats {
        let is_possible = |format: &KeyFormat| match format {
            KeyFormat::Text | KeyFormat::Json | KeyFormat::Integer => true,
            KeyFormat::AvroFields => self.format == RecordFormat::Avro && self.schema.is_some(),
            KeyFormat::LikeValues => !self.format.is_json(),
        };
        KeyFormat::ALL.into_iter().filter(is_possible).collect()
    }

    /// Whether it explodes or filters records, or reads some of their arrays as objects.
    pub fn shapes_records(&self) -> bool {
        self.explode.is_some() || self.condition.is_some() || !self.key_value_lists.is_empty()
    }

    /// Whether both sources make the same rows of a record, whatever their addresses and credentials.
    pub(crate) fn decodes_like(&self, other: &Self) -> bool {
        let encoding =
            |it: &Self| (it.format, it.registry.is_some(), it.schema.clone(), it.imports.clone(), it.message.clone());
        encoding(self) == encoding(other)
            && (self.key_format, self.tombstones) == (other.key_format, other.tombstones)
            && self.shapes_like(other)
    }

    /// Whether both sources make the same rows of a record's values.
    pub(crate) fn shapes_like(&self, other: &Self) -> bool {
        (&self.explode, &self.key_value_lists, &self.condition)
            == (&other.explode, &other.key_value_lists, &other.condition)
    }

    pub fn validate(&self) -> Result<(), SpecError> {
        require!(
            self.kafka.is_some() || (self.topic.is_none() && self.topics.is_empty()),
            r#"source: a topic needs "kafka": "HOST:PORT""#
        );
        require!(self.topic.is_none() || self.topics.is_empty(), "source: give either topic or topics");
        require!(self.topics.len() <= MAX_TOPICS, "source.topics: name at most {MAX_TOPICS}");
        for (i, topic) in self.topics.iter().enumerate() {
            require!(!self.topics[..i].contains(topic), "source.topics: {topic:?} is there twice; remove one");
        }
        require!(self.kafka.is_none() || self.partitions.is_none(), "source: leave out partitions; Kafka knows them");
        require!(
            self.partitions.is_none_or(|count| (1..=TableSpec::MAX_PARTITIONS).contains(&count)),
            "source.partitions: use 1 to {}",
            TableSpec::MAX_PARTITIONS
        );
        require!(self.start()? == Start::Earliest || self.kafka.is_some(), "source.start: only Kafka has older events");
        self.credentials.validate()?;
        self.validate_schema()
    }

    fn validate_schema(&self) -> Result<(), SpecError> {
        if self.format.is_json() {
            require!(
                self.registry.is_none() && self.schema.is_none(),
                r#"source: a registry or a schema needs "format": "avro" or "protobuf"; JSON is read without its schema"#
            );
        } else {
            require!(self.kafka.is_some(), "source.format: the built-in log takes only JSON; read from Kafka");
            require!(
                self.registry.is_some() != self.schema.is_some(),
                "source: give either the URL of a registry, or a schema_file"
            );
        }
        require!(
            self.registry.is_some() || self.stray_schemas.is_empty(),
            "source.stray_schemas: they need a registry"
        );
        require!(
            self.key_format.is_none_or(|format| self.possible_key_formats().contains(format)),
            "source.key_format: like_values needs Avro or Protobuf, and avro_fields an Avro schema in the table file"
        );
        require!(self.schema.is_some() || self.imports.is_empty(), "source.imports: they need a schema");
        require!(
            self.message.is_none() || (self.schema.is_some() && self.format == RecordFormat::Protobuf),
            "source.message: it needs a Protobuf schema; with a registry, each record names its own"
        );
        let bytes: usize = self.schema.iter().chain(self.imports.values()).map(String::len).sum();
        require!(bytes <= MAX_SCHEMA_BYTES, "source.schema: use at most {MAX_SCHEMA_BYTES} bytes, with its imports");
        if let Some(url) = &self.registry {
            require!(
                url.starts_with("http://") || url.starts_with("https://"),
                "source.registry: give a URL such as http://registry:8081"
            );
            require!(!url.contains('@'), "source.registry: replies show the URL, so put its user in credentials");
        }
        Ok(())
    }
}

/// A table's own settings for connecting to Kafka and to its registry. They are serialised and printed with their values
/// hidden, so that no reply or log can have them by accident. Only [`Self::reveal`] gives the values.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Credentials(BTreeMap<String, String>);

impl Credentials {
    /// What stands for a value in a reply. In an update it means that the value stays as it is.
    pub const HIDDEN: &str = "(hidden)";
    pub const REGISTRY_USERNAME: &str = "registry.username";
    pub const REGISTRY_PASSWORD: &str = "registry.password";
    pub const REGISTRY_TOKEN: &str = "registry.token";
    pub const REGISTRY_CA: &str = "registry.ca.pem";
    const FOR_REGISTRY: [&str; 4] =
        [Self::REGISTRY_USERNAME, Self::REGISTRY_PASSWORD, Self::REGISTRY_TOKEN, Self::REGISTRY_CA];
    /// The properties of librdkafka that may be set. It has others that read files, load libraries or run commands,
    /// which a table file must not reach.
    const FOR_KAFKA: [&str; 16] = [
        "security.protocol",
        "sasl.mechanism",
        "sasl.username",
        "sasl.password",
        "sasl.oauthbearer.method",
        "sasl.oauthbearer.token.endpoint.url",
        "sasl.oauthbearer.client.id",
        "sasl.oauthbearer.client.secret",
        "sasl.oauthbearer.scope",
        "sasl.oauthbearer.extensions",
        "https.ca.pem",
        "ssl.ca.pem",
        "ssl.certificate.pem",
        "ssl.key.pem",
        "ssl.key.password",
        "ssl.endpoint.identification.algorithm",
    ];

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn reveal(&self) -> &BTreeMap<String, String> {
        &self.0
    }

    /// The credentials that are librdkafka's properties.
    pub fn for_kafka(&self) -> Self {
        let mut all = self.0.clone();
        all.retain(|name, _| Self::FOR_KAFKA.contains(&name.as_str()));
        Self(all)
    }

    /// Whether these name the same settings as `earlier`, all as [`Self::HIDDEN`]. It compares no values, since the answer
    /// would confirm a guess at one.
    pub fn leaves_unchanged(&self, earlier: &Self) -> bool {
        self.0.keys().eq(earlier.0.keys()) && self.0.values().all(|value| value == Self::HIDDEN)
    }

    /// Puts the values of `earlier` in the place of those that are [`Self::HIDDEN`].
    pub fn fill_from(&mut self, earlier: &Self) -> Result<(), SpecError> {
        for (name, value) in self.0.iter_mut().filter(|(_, value)| *value == Self::HIDDEN) {
            let unknown = || SpecError(format!("source.credentials: give the value of {name}"));
            value.clone_from(earlier.0.get(name).ok_or_else(unknown)?);
        }
        Ok(())
    }

    fn validate(&self) -> Result<(), SpecError> {
        let known = [&Self::FOR_KAFKA[..], &Self::FOR_REGISTRY].concat();
        let are_known = self.0.keys().all(|name| known.contains(&name.as_str()));
        require!(are_known, "source.credentials: use only {}", known.join(", "));
        Ok(())
    }
}

impl From<BTreeMap<String, String>> for Credentials {
    fn from(values: BTreeMap<String, String>) -> Self {
        Self(values)
    }
}

impl Serialize for Credentials {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.0.keys().map(|name| (name, Self::HIDDEN)))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}
