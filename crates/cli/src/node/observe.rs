//! Sets up a node's logging, metrics and tracing.

use crate::settings::{LogFormat, Settings};
use anyhow::Context;
use baton_catalog::{Node, Role};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder};
use opentelemetry::KeyValue;
use opentelemetry_otlp::{SpanExporter, WithExportConfig};
use opentelemetry_sdk::{Resource, trace::SdkTracerProvider};
use std::{io::IsTerminal, time::Duration};
use tracing_subscriber::EnvFilter;

/// The upper bounds of most histograms' buckets, in seconds.
const BUCKET_SECONDS: [f64; 14] = [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 15.0, 60.0];
/// Those of phases are finer: these for each power of ten, from 10 µs up to 70 s.
const PHASE_BUCKETS: [f64; 6] = [10.0, 15.0, 20.0, 30.0, 50.0, 70.0];

pub fn start_logging(settings: &Settings) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(&settings.log_level).context("--log-level: write it like info or debug")?;
    // A line that cannot be written is dropped. Reporting that would go to the same stream, and panic.
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    match settings.log_format {
        LogFormat::Text => log.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => log.json().flatten_event(true).with_span_list(false).init(),
    }
    std::panic::set_hook(Box::new(|panic| {
        if baton_types::panics::hold(panic) {
            // The panic is logged here because its query may have ended already, and then nothing else would report it.
            metrics::counter!("baton_failed_checks_total").increment(1);
            let (at, what) = (panic.location().map(ToString::to_string), panic.payload_as_str());
            tracing::warn!(at, what, "reading a file failed a check: the file has changed, or else this is a bug");
            return;
        }
        metrics::counter!("baton_panics_total").increment(1);
        tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
    }));
    Ok(())
}

/// Spans are sent in batches by a thread of their own, and dropped if the collector falls behind: no query waits for it.
pub fn start_tracing(settings: &Settings, node: &Node) -> anyhow::Result<()> {
    let Some(collector) = &settings.otlp_endpoint else { return Ok(()) };
    anyhow::ensure!((0.0..=1.0).contains(&settings.traced_share), "--traced-share: give a number from 0 to 1");
    let endpoint = format!("{}/v1/traces", collector.as_str().trim_end_matches('/'));
    let exporter = SpanExporter::builder().with_http().with_endpoint(endpoint).build().context("--otlp-endpoint")?;
    let resource = Resource::builder()
        .with_service_name(format!("baton-{}", node.role))
        .with_attribute(KeyValue::new("service.instance.id", node.name.clone()))
        .with_attribute(KeyValue::new("service.version", env!("CARGO_PKG_VERSION")));
    let provider = SdkTracerProvider::builder().with_resource(resource.build()).with_batch_exporter(exporter);
    opentelemetry::global::set_tracer_provider(provider.build());
    baton_wire::set_traced_share(settings.traced_share);
    Ok(())
}

/// Installs the metrics recorder, and returns a function that renders the metrics for Prometheus.
pub fn start_metrics(node: &Node) -> anyhow::Result<impl Fn() -> String + Clone + Send + Sync + use<>> {
    let fine = Vec::from_iter((0..=6).rev().flat_map(|power| PHASE_BUCKETS.map(|bound| bound / 10f64.powi(power))));
    let builder = PrometheusBuilder::new().set_buckets_for_metric(Matcher::Suffix("_phase_seconds".into()), &fine)?;
    let recorder = builder.set_buckets(&BUCKET_SECONDS)?.install_recorder()?;
    let (name, role) = (node.name.clone(), node.role.to_string());
    metrics::gauge!("baton_node_info", "node" => name, "role" => role, "version" => env!("CARGO_PKG_VERSION")).set(1);
    metrics::counter!("baton_panics_total").increment(0);
    // These counters start at zero, because Prometheus computes no rate for the step in which a counter first appears.
    if node.role == Role::Broker {
        metrics::counter!("baton_broker_second_tries_total").increment(0);
        for limit in ["cpu", "queries"] {
            metrics::counter!("baton_user_limit_refusals_total", "limit" => limit).increment(0);
        }
    }
    let keeper = recorder.clone();
    // The recorder buffers samples until its upkeep puts them in buckets. Without this task, the buffer would grow for
    // as long as nobody scrapes the metrics.
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(Duration::from_secs(2)).await;
            keeper.run_upkeep();
        }
    });
    Ok(move || recorder.render())
}
