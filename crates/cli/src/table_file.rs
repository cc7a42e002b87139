//! Reads a table file from disk.

use anyhow::{Context, anyhow};
use baton_types::TableSpec;
use serde_json::{Value, json};
use std::path::Path;

pub struct TableFile {
    pub spec: TableSpec,
    /// The JSON to send to a broker. Serializing `spec` instead would hide the credentials.
    pub body: Value,
}

impl TableFile {
    /// Reads and validates a table file. The name `-` means standard input.
    pub fn read(file: &Path) -> anyhow::Result<Self> {
        let is_stdin = file == Path::new("-");
        let text = if is_stdin { std::io::read_to_string(std::io::stdin()) } else { std::fs::read_to_string(file) };
        let unreadable =
            || format!("cannot read {}; give a table file, as in docs/reference/table-file.md", file.display());
        let directory = file.parent().unwrap_or(Path::new("."));
        Self::parse(&text.with_context(unreadable)?, directory).with_context(|| file.display().to_string())
    }

    /// Puts the text of `source.schema_file` in the place of its name, since the nodes cannot read this machine's files.
    fn parse(text: &str, directory: &Path) -> anyhow::Result<Self> {
        let mut body: Value = serde_json::from_str(text)?;
        anyhow::ensure!(
            !crate::supervisor::is_spec(&body),
            "this is a spec of Druid's; `baton infer FILE` turns it into a table file (docs/guides/from-druid.md)"
        );
        let source = body.get_mut("source").and_then(Value::as_object_mut);
        let Some((name, source)) = source.and_then(|source| Some((source.remove("schema_file")?, source))) else {
            return Ok(Self { spec: TableSpec::from_json(text)?, body });
        };
        let path = std::path::absolute(directory.join(name.as_str().context("source.schema_file: give a path")?))?;
        let format = source.get("format").map(serde::Deserialize::deserialize).transpose()?.unwrap_or_default();
        let schema =
            baton_decode::read_schema_file(&path, format).map_err(|why| anyhow!("source.schema_file: {why}"))?;
        source.extend([("schema".into(), json!(schema.main)), ("imports".into(), json!(schema.imports))]);
        let spec: TableSpec = serde_json::from_value(body.clone())?;
        spec.validate()?;
        Ok(Self { spec, body })
    }
}
