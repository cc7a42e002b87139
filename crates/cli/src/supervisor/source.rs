//! A supervisor's `ioConfig`: its topic, its credentials, and the format of its records.

use super::{lost, part, take, take_list, take_text};
use anyhow::{Context, bail};
use baton_types::shaping::parse_path;
use serde_json::{Map, Value, json};
use std::collections::BTreeMap;

/// The properties of Java's client that librdkafka knows by the same name.
const SHARED_PROPERTIES: [&str; 3] = ["security.protocol", "sasl.mechanism", "sasl.oauthbearer.token.endpoint.url"];
/// The options of `sasl.jaas.config`, each with librdkafka's property.
const JAAS_OPTIONS: [(&str, &str); 5] = [
    ("username", "sasl.username"),
    ("password", "sasl.password"),
    ("clientId", "sasl.oauthbearer.client.id"),
    ("clientSecret", "sasl.oauthbearer.client.secret"),
    ("scope", "sasl.oauthbearer.scope"),
];

/// The fields that the input format adds to a record's own.
#[derive(Clone, Default)]
pub struct Fields {
    /// Each one's `from`, or `None` if it has no such path.
    paths: BTreeMap<String, Option<String>>,
    /// The same for what Kafka keeps beside a record.
    envelope: BTreeMap<String, &'static str>,
    header_prefix: Option<String>,
}

impl Fields {
    /// The `from` that reads a field, and the one that stands in where the record lacks it.
    pub fn paths_of(&self, field: &str) -> Result<(String, Option<String>), String> {
        let header = self.header_prefix.as_ref().and_then(|prefix| field.strip_prefix(prefix));
        let beside =
            self.envelope.get(field).map(|it| it.to_string()).or(header.map(|it| format!("$kafka.headers.{it}")));
        match beside {
            // Druid chose its default names so that no record has them.
            Some(path) if field.starts_with("kafka.") && !self.paths.contains_key(field) => Ok((path, None)),
            beside => Ok((self.path_of(field)?, beside)),
        }
    }

    /// The path of a field in the record itself.
    fn path_of(&self, field: &str) -> Result<String, String> {
        match self.paths.get(field) {
            Some(path) => path.clone().ok_or_else(|| format!("the flattenSpec of {field} is more than a plain path")),
            None if field.chars().all(|it| it.is_ascii_alphanumeric() || it == '_') => Ok(field.into()),
            None => Ok(format!("${}", member(field))),
        }
    }

    fn add_flattened(&mut self, mut flatten: Value) {
        for field in take_list(&mut flatten, "fields") {
            let Some(name) = field["name"].as_str() else { continue };
            let path = match (field["type"].as_str().unwrap_or("root"), field["expr"].as_str()) {
                ("root", own) => own
                    .filter(|own| *own != name)
                    .map_or_else(|| self.path_of(name).ok(), |own| Some(format!("${}", member(own)))),
                ("path", Some(path)) => Some(path.strip_prefix("$.").unwrap_or(path).into()),
                ("jq", Some(path)) => path.strip_prefix('.').map(String::from),
                ("tree", _) => field["nodes"].as_array().and_then(|nodes| {
                    nodes.iter().try_fold("$".to_owned(), |path, node| Some(path + &member(node.as_str()?)))
                }),
                _ => None,
            };
            self.paths.insert(name.into(), path.filter(|path| is_plain(path)));
        }
    }

    fn add_envelope(&mut self, format: &mut Value) {
        let mut name = |setting, default: &str| take_text(format, setting).unwrap_or(default.into());
        self.envelope.insert(name("timestampColumnName", "kafka.timestamp"), "$kafka.timestamp");
        self.envelope.insert(name("topicColumnName", "kafka.topic"), "$kafka.topic");
        self.envelope.insert(name("keyColumnName", "kafka.key"), "$kafka.key");
        self.header_prefix = Some(name("headerColumnPrefix", "kafka.header."));
        take(format, "headerFormat");
    }
}

fn member(name: &str) -> String {
    format!("[{}]", json!(name))
}

/// Whether a path has only names and indexes, and no wildcard, filter, function or operator outside its quotes.
fn is_plain(path: &str) -> bool {
    let mut unquoted = path.split(['"', '\'']).step_by(2).flat_map(str::chars);
    unquoted.all(|it| it.is_alphanumeric() || "$_-.[]".contains(it)) && parse_path(path).is_ok()
}

/// Returns the table's `source`, without its `where`.
pub fn convert(config: &mut Value, notes: &mut Vec<String>) -> anyhow::Result<(Value, Fields)> {
    let servers = take_text(part(config, "consumerProperties"), "bootstrap.servers");
    let mut source = json!({"kafka": servers.context("its consumerProperties have no bootstrap.servers")?});
    if let Some(topic) = take_text(config, "topic") {
        source["topic"] = topic.into();
    } else if let Some(pattern) = take_text(config, "topicPattern") {
        if pattern.chars().all(|it| it.is_ascii_alphanumeric() || "|_-".contains(it)) {
            source["topics"] = pattern.split('|').collect();
        } else {
            notes.push(lost("topicPattern", &format!("list the topics that match {pattern} in source.topics")));
        }
    }
    source["start"] = if take(config, "useEarliestOffset") == true { "earliest" } else { "latest" }.into();
    let credentials = credentials(part(config, "consumerProperties"), notes);
    if !credentials.is_empty() {
        source["credentials"] = credentials.into();
    }

    let (mut fields, mut format) = (Fields::default(), part(config, "inputFormat"));
    let mut kind = take_text(format, "type");
    if kind.as_deref() == Some("kafka") {
        fields.add_envelope(format);
        format = part(format, "valueFormat");
        kind = take_text(format, "type");
    }
    fields.add_flattened(take(format, "flattenSpec"));
    let (name, decoder) = match kind.as_deref() {
        None | Some("json") => return Ok((source, fields)),
        Some("avro_stream") => ("avro", part(format, "avroBytesDecoder")),
        Some("protobuf") => ("protobuf", part(format, "protoBytesDecoder")),
        Some(other) => bail!("its inputFormat is {other}, and Baton reads only JSON, Avro and Protobuf from Kafka"),
    };
    source["format"] = name.into();
    let url = take_text(decoder, "url").map(Value::from).or(take_list(decoder, "urls").into_iter().next());
    match (take_text(decoder, "type").as_deref(), url) {
        (Some("schema_registry"), Some(url)) => source["registry"] = url,
        (Some("schema_inline"), _) => source["schema"] = take(decoder, "schema").to_string().into(),
        _ => notes.push(lost("the decoder of the inputFormat", "give the source a registry or a schema_file")),
    }
    Ok((source, fields))
}

fn credentials(properties: &mut Value, notes: &mut Vec<String>) -> Map<String, Value> {
    let shared =
        SHARED_PROPERTIES.iter().filter_map(|name| Some((name.to_string(), take_text(properties, name)?.into())));
    let mut credentials: Map<_, _> = shared.collect();
    // It is written `MODULE required name="value" name='value';`.
    let jaas = take_text(properties, "sasl.jaas.config").unwrap_or_default();
    let mut rest = jaas.as_str();
    while let Some((before, after)) = rest.split_once('=') {
        let (option, after) = (before.split_whitespace().last().unwrap_or_default(), after.trim_start());
        let quoted = ['"', '\''].into_iter().find_map(|quote| after.strip_prefix(quote)?.split_once(quote));
        let Some((value, later)) = quoted.filter(|(value, _)| !value.contains('\\')) else {
            notes.push(lost("a part of sasl.jaas.config", "complete source.credentials"));
            break;
        };
        match JAAS_OPTIONS.iter().find(|(name, _)| *name == option) {
            Some((_, property)) => _ = credentials.insert(property.to_string(), value.into()),
            None => notes.push(lost(&format!("{option} of sasl.jaas.config"), "complete source.credentials")),
        }
        rest = later;
    }
    credentials
}
