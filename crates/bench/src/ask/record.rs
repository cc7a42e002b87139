//! A line for every query, to look at a fault's seconds or one kind of query afterwards.

use super::question::{Occasion, Question};
use crate::{
    client::{self, Failure, Reply},
    now,
};
use anyhow::Context;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    time::Duration,
};

pub struct Record(Mutex<BufWriter<File>>);

#[derive(Deserialize)]
struct Outline {
    stats: Value,
    exact: Option<bool>,
}

impl Record {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(BufWriter::new(file).into()))
    }

    pub fn add(&self, question: &Question, wait: Duration, answer: &Result<Reply, Failure>) {
        let outline = answer.as_ref().ok().and_then(|reply| client::parse::<Outline>(&reply.body).ok());
        let (stats, exact) = outline.map(|it| (it.stats, it.exact)).unzip();
        let line = json!({
            "due": now() - wait.as_millis() as i64, "ms": wait.as_micros() as f64 / 1e3,
            "class": format!("{:?}", question.class), "panel": question.query.panel.name,
            "window_ms": question.query.window.length(), "first_opening": question.occasion == Occasion::FirstOpening, "stats": stats, "exact": exact,
            "floods": question.occasion == Occasion::Flood, "failure": answer.as_ref().err().map(Failure::to_string),
            "ad_hoc": question.occasion == Occasion::AdHoc, "tenant": question.tenant(),
            "empty": answer.as_ref().ok().map(|reply| reply.is_empty),
        });
        if let Err(error) = writeln!(self.0.lock(), "{line}") {
            eprintln!("cannot write the record: {error}");
        }
    }
}
