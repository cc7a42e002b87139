//! Builds a load's segments on this machine, in parallel, and uploads them through a broker.

use super::{
    input::Surveyed,
    open::{FinishedLoad, OpenLoad},
};
use crate::{
    client::Failure,
    machine::{self, Size},
    terminal,
};
use anyhow::{Context, anyhow};
use baton_import::{
    input::{Input, NullMarkers},
    load::{
        self,
        gather::{self, Gatherer, LoadContext},
        plan,
    },
};
use baton_segment::Segment;
use baton_types::Format;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use reqwest::Method;
use serde_json::json;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{runtime::Handle, task::JoinSet};
use tokio_util::sync::CancellationToken;

/// How many small files one worker uploads at a time.
const CONCURRENT_UPLOADS: usize = 16;

pub struct Limits {
    pub cluster_format: Format,
    pub file_bytes: u64,
    pub division: Option<baton_types::Division>,
    pub memory: Option<Size>,
}

struct Uploader {
    load: OpenLoad,
    shard_bits: Option<u8>,
    bar: ProgressBar,
    files: AtomicU64,
    rows: AtomicU64,
}

impl Uploader {
    async fn upload(&self, file: Segment) -> anyhow::Result<()> {
        let request = self.load.request(Method::POST, &["files"]).body(file.bytes().clone());
        let request =
            self.shard_bits.iter().fold(request, |it, bits| it.header(baton_api::http::SHARD_BITS, u16::from(*bits)));
        let rows = self.load.client.change(request).await?["rows"].as_u64().unwrap_or(0);
        self.files.fetch_add(1, Relaxed);
        self.bar.set_message(terminal::count(self.rows.fetch_add(rows, Relaxed) + rows, "row"));
        Ok(())
    }
}

pub async fn run(
    load: &OpenLoad,
    Surveyed { declared, spec, inputs, slices, nulls }: Surveyed,
    Limits { cluster_format, file_bytes, division, memory }: Limits,
    interrupt: &CancellationToken,
) -> anyhow::Result<FinishedLoad> {
    let memory = memory.unwrap_or(Size((machine::memory().0 / 4).min(6 << 30)));
    let bar = terminal::progress_bar();
    bar.set_length(slices.iter().map(|slice| slice.bytes).sum());
    bar.enable_steady_tick(Duration::from_millis(200));
    let shard_bits = division.as_ref().map(|it| it.bits);
    let uploader =
        Arc::new(Uploader { load: load.clone(), shard_bits, bar: bar.clone(), files: 0.into(), rows: 0.into() });
    let upload = {
        let (uploader, runtime) = (uploader.clone(), Handle::current());
        Box::new(move |files: Vec<Segment>| {
            let uploads = stream::iter(files).map(Ok);
            runtime.block_on(uploads.try_for_each_concurrent(CONCURRENT_UPLOADS, |file| uploader.upload(file)))
        })
    };
    let context = Arc::new(LoadContext {
        plan: plan::plan(&slices, &spec, machine::cores(), memory.0),
        spec,
        cluster_format,
        split: baton_segment::Split { division, ..gather::by_month() },
        file_bytes,
        upload,
        abandoned: false.into(),
        filtered: 0.into(),
    });
    let checked = async {
        build(&context, inputs, nulls, &bar).await?;
        load.check_definition(&declared).await
    };
    if let Err(error) = interrupt.run_until_cancelled(checked).await.unwrap_or_else(|| Err(anyhow!("interrupted"))) {
        context.abandoned.store(true, Relaxed);
        bar.finish_and_clear();
        return Err(load.give_up(error).await);
    }
    bar.set_message("copying to servers");
    let (files, rows) = (uploader.files.load(Relaxed), Some(uploader.rows.load(Relaxed)));
    let finish = load.client.change(load.request(Method::POST, &["finish"]).json(&json!({"files": files})));
    let finished = interrupt.run_until_cancelled(finish).await;
    bar.finish_and_clear();
    match finished.unwrap_or_else(|| Err(Failure::Unknown("interrupted".into()))) {
        Ok(reply) => {
            let (version, filtered) = (reply["version"].as_u64().unwrap_or(0), Some(context.filtered.load(Relaxed)));
            Ok(FinishedLoad { version, files, rows, filtered })
        }
        Err(failure) => Err(load.settle(failure).await),
    }
}

/// Runs the workers that read the inputs and upload segments. Returns at the first error.
async fn build(
    context: &Arc<LoadContext>,
    inputs: Vec<Input>,
    nulls: NullMarkers,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let (shared, mut workers) = (Arc::new((inputs, nulls, AtomicUsize::new(0))), JoinSet::new());
    for _ in 0..context.plan.workers {
        let (context, shared, bar) = (context.clone(), shared.clone(), bar.clone());
        workers.spawn_blocking(move || {
            let ((inputs, nulls, next), mut gatherer) = (&*shared, Gatherer::new(&context)?);
            while let number = next.fetch_add(1, Relaxed)
                && let Some(run) = context.plan.runs.get(number)
            {
                gatherer.begin_run(number);
                for slice in run {
                    let input = &inputs[slice.input];
                    load::read(input, slice, nulls, &mut gatherer).with_context(|| input.name.clone())?;
                    bar.inc(slice.bytes);
                }
                gatherer.write()?;
            }
            anyhow::Ok(())
        });
    }
    while let Some(ended) = workers.join_next().await {
        ended.context("a file could not be read; it may be damaged")??;
    }
    Ok(())
}
