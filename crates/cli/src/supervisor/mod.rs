//! Turns the spec of Druid's Kafka supervisor into a table file (docs/guides/from-druid.md).
//!
//! Each setting is taken out of the spec as it is carried over, and whatever is left at the end is named in a note. So a
//! setting that this has never heard of is not passed over in silence.

mod columns;
mod expression;
mod source;

use crate::load::with_formulas;
use anyhow::{Context, ensure};
use baton_import::infer::table_name;
use baton_types::TableSpec;
use serde_json::{Value, json};
use std::{fs, path::Path};

/// A larger file is not read to see whether it is a spec.
const MAX_SPEC_BYTES: u64 = 4 << 20;
/// The settings of `ioConfig` that only say how Druid runs its tasks.
const TASK_SETTINGS: &str = "taskCount replicas taskDuration pollTimeout startDelay period completionTimeout \
    autoScalerConfig idleConfig stopTaskCount lagAggregator useEarliestSequenceNumber stream";

pub fn is_spec(json: &Value) -> bool {
    json["dataSchema"].is_object() || json["spec"]["dataSchema"].is_object()
}

/// The spec in a file, if that has one.
pub fn read(file: &Path) -> Option<Value> {
    fs::metadata(file).ok().filter(|about| about.is_file() && about.len() <= MAX_SPEC_BYTES)?;
    serde_json::from_slice(&fs::read(file).ok()?).ok().filter(is_spec)
}

/// Returns the table file, and notes on what it lacks.
pub async fn convert(mut whole: Value) -> anyhow::Result<(Value, Vec<String>)> {
    drop_nulls(&mut whole);
    let kind = take(&mut whole, "type");
    // Druid's API gives each part twice, both within `spec` and beside it.
    let mut spec = if whole["spec"].is_object() { take(&mut whole, "spec") } else { whole };
    ensure!(spec["ioConfig"].is_object() && spec["dataSchema"].is_object(), "it lacks its ioConfig or its dataSchema");
    let kinds = [kind, take(part(&mut spec, "ioConfig"), "type")];
    ensure!(kinds.contains(&"kafka".into()), "only the spec of a Kafka supervisor can be converted");

    let mut notes = Vec::new();
    let datasource = take_text(part(&mut spec, "dataSchema"), "dataSource").context("it has no dataSource")?;
    let name = Vec::from_iter(datasource.split('-').map(|part| table_name(part, false))).join("-");
    if name != datasource {
        notes.push(format!("{datasource:?} cannot be a table's name, so the table is called {name}"));
    }
    move_legacy_parser(&mut spec);
    let (mut source, fields) = source::convert(part(&mut spec, "ioConfig"), &mut notes)?;
    let (columns, condition) = columns::convert(part(&mut spec, "dataSchema"), fields, &mut notes);
    if let Some(condition) = condition {
        source["where"] = condition.into();
    }
    note_granularity(take(part(&mut spec, "dataSchema"), "granularitySpec"), &mut notes);
    note_the_rest(spec, &mut notes);

    let table = json!({"name": name, "columns": columns, "source": source});
    if let Err(error) = async { with_formulas(TableSpec::from_json(&table.to_string())?).await }.await {
        notes.push(format!("correct the table file before you create it: {error:#}"));
    }
    Ok((table, notes))
}

/// Old specs have the format, the time and the dimensions in a `parser`.
fn move_legacy_parser(spec: &mut Value) {
    let Some(parser) = spec["dataSchema"].get_mut("parser").filter(|it| it["parseSpec"].is_object()) else { return };
    let (mut format, kind) = (take(parser, "parseSpec"), take(parser, "type"));
    format["type"] = take(&mut format, "format");
    if let Some(decoder) = ["avroBytesDecoder", "protoBytesDecoder"].into_iter().find(|it| parser.get(it).is_some()) {
        (format["type"], format[decoder]) = (kind, take(parser, decoder));
    } else if kind == "protobuf" {
        format["type"] = kind;
    }
    for name in ["timestampSpec", "dimensionsSpec"] {
        spec["dataSchema"][name] = take(&mut format, name);
    }
    spec["ioConfig"]["inputFormat"] = format;
}

fn note_granularity(granularity: Value, notes: &mut Vec<String>) {
    if granularity["rollup"] != false {
        notes.push(lost(
            "rollup",
            "every event stays a row, which COUNT(*) counts, and the table chooses its own summaries",
        ));
    }
    let query = &granularity["queryGranularity"];
    if !query.as_str().or(query["type"].as_str()).is_none_or(|it| it.eq_ignore_ascii_case("none")) {
        notes
            .push(lost("queryGranularity", "times keep their milliseconds until keep.raw rolls them up to keep.grain"));
    }
    if !granularity["segmentGranularity"].is_null() {
        notes.push(lost("segmentGranularity", "Baton sizes its segments itself"));
    }
}

fn note_the_rest(mut spec: Value, notes: &mut Vec<String>) {
    let mut of_tasks =
        Vec::from_iter(TASK_SETTINGS.split(' ').filter(|it| is_set(&take(part(&mut spec, "ioConfig"), it))));
    of_tasks.extend(["tuningConfig", "context", "id"].into_iter().filter(|it| is_set(&take(&mut spec, it))));
    if !of_tasks.is_empty() {
        notes.push(lost(&of_tasks.join(", "), "Baton has no tasks to set up"));
    }
    notes.extend(settings_in(&spec, "").iter().map(|path| format!("not carried over: {path}")));
}

/// The paths of all that is set. Values are never quoted, since they may be secret.
fn settings_in(value: &Value, path: &str) -> Vec<String> {
    match value {
        Value::Object(members) => {
            members.iter().flat_map(|(name, it)| settings_in(it, &format!("{path}.{name}"))).collect()
        }
        _ => Vec::from_iter(is_set(value).then(|| path[1..].to_owned())),
    }
}

fn is_set(value: &Value) -> bool {
    ![json!(null), json!(false), json!([]), json!({})].contains(value)
}

fn drop_nulls(value: &mut Value) {
    match value {
        Value::Object(members) => {
            members.retain(|_, member| !member.is_null());
            members.values_mut().for_each(drop_nulls);
        }
        Value::Array(items) => items.iter_mut().for_each(drop_nulls),
        _ => {}
    }
}

fn lost(what: &str, consequence: &str) -> String {
    format!("not carried over: {what}; {consequence}")
}

/// A member of an object, which is null if it is absent. Anything but an object stands for itself, and so stays to be named.
fn part<'a>(object: &'a mut Value, name: &str) -> &'a mut Value {
    if object.is_object() { &mut object[name] } else { object }
}

/// Removes a member of an object, and returns it or null.
fn take(object: &mut Value, name: &str) -> Value {
    object.as_object_mut().and_then(|it| it.shift_remove(name)).unwrap_or_default()
}

/// As [`take`], but a member that is no string stays.
fn take_text(object: &mut Value, name: &str) -> Option<String> {
    let text = object.get(name)?.as_str()?.to_owned();
    take(object, name);
    Some(text)
}

fn take_list(object: &mut Value, name: &str) -> Vec<Value> {
    object.get_mut(name).and_then(Value::as_array_mut).map(std::mem::take).unwrap_or_default()
}
