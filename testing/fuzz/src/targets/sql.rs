//! The SQL crate's cases, mutated, and run over a real segment.

use super::Target;
use crate::{mutate, sample};
use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use baton_scan::Input;
use baton_segment::Segment;
use baton_sql::{Engine, Limits, Options};
use baton_types::{
    EstimateBasis, FileId, Millis, QueryError, Snapshot, TableScan, TableSpec,
    sample::{DrawGenerator, FIRST_LEVEL, Method, Need, Sampling},
};
use rand::rngs::SmallRng;
use std::{sync::Arc, time::Duration};
use tokio::{runtime::Runtime, time::timeout};

const CASES: [&str; 6] = [
    include_str!("../../../../crates/sql/tests/sql/cases/estimates.txt"),
    include_str!("../../../../crates/sql/tests/sql/cases/errors.txt"),
    include_str!("../../../../crates/sql/tests/sql/cases/functions.txt"),
    include_str!("../../../../crates/sql/tests/sql/cases/pushdown.txt"),
    include_str!("../../../../crates/sql/tests/sql/cases/queries.txt"),
    include_str!("../../../../crates/sql/tests/sql/cases/time.txt"),
];
const DEADLINE: Duration = Duration::from_secs(3);

struct OneFile(Arc<TableSpec>, Segment);

#[async_trait::async_trait]
impl Snapshot for OneFile {
    fn now(&self) -> Millis {
        1_793_516_400_000
    }

    fn tables(&self) -> Vec<Arc<TableSpec>> {
        vec![self.0.clone()]
    }

    fn table(&self, name: &str) -> Option<Arc<TableSpec>> {
        (self.0.name == name).then(|| self.0.clone())
    }

    async fn scan(&self, scan: &TableScan) -> Result<RecordBatch, QueryError> {
        postcard::from_bytes::<baton_types::scan::Scan>(&postcard::to_stdvec(&scan.scan).expect("plain data"))
            .expect("a scan can be sent");
        let input = Input { intervals: scan.intervals.clone(), ..Input::whole(self.1.clone(), 0) };
        sample::fold(&scan.scan, input)?.finish(&scan.scan)
    }

    async fn sampling(&self, _: &TableScan, need: &Need, _: u64) -> Result<Option<Sampling>, QueryError> {
        let method = match need {
            Need::Rows => Method::UNWEIGHTED,
            Need::Values(column) => Method::Values { column: column.clone() },
        };
        Ok(Some(Sampling { method, level: FIRST_LEVEL }))
    }

    fn estimate_basis(&self, _: &str) -> Option<EstimateBasis> {
        Some(EstimateBasis { default_rows: 1, ranges: self.1.describe_new(FileId::default()).ok()?.ranges? })
    }

    fn explain(&self, _: &TableScan) -> Vec<String> {
        Vec::new()
    }

    fn system_tables(&self) -> Vec<(&'static str, SchemaRef)> {
        Vec::new()
    }

    async fn system_table(&self, name: &str) -> Result<RecordBatch, QueryError> {
        Err(QueryError::Invalid(format!("there is no table {name}")))
    }
}

pub struct Queries {
    runtime: Runtime,
    engine: Engine,
    snapshot: Arc<OneFile>,
}

impl Queries {
    pub fn new() -> Result<Self> {
        Ok(Self {
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
            engine: Engine::new(Limits { query_memory: 64 << 20, threads: 1 }),
            snapshot: Arc::new(OneFile(
                Arc::new(sample::TABLE.clone()),
                sample::write(sample::AWKWARD_EVENTS.lines())?.with_draws(DrawGenerator::of_seed(1))?,
            )),
        })
    }
}

impl Target for Queries {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let questions = CASES.iter().flat_map(|file| file.split("\n\n")).filter_map(|case| case.split_once("\n----"));
        let sql = |question: &str| question.lines().filter(|it| !it.starts_with('#')).collect::<Vec<_>>().join("\n");
        questions.map(|(question, _)| sql(question).into()).collect()
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        mutate::text(input, other, "'", random)
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        let sql = str::from_utf8(input)?;
        let time_zone = baton_sql::parse_zone(if input.len().is_multiple_of(4) { "America/New_York" } else { "UTC" });
        let options = Options {
            may_stream: false,
            starts_guarded: false,
            narrows_joined_times: true,
            time_zone: time_zone.expect("it exists"),
            plan_cache: input.len().is_multiple_of(3),
            estimate: input.len().is_multiple_of(5),
            estimate_rows: None,
            row_limit: None,
            dialect: baton_sql::Dialect::BATON,
            join_rewrites: true,
            partitioned: None,
        };
        let run = |sql| self.engine.run(sql, &[], options, self.snapshot.clone());
        self.runtime.block_on(async {
            match timeout(DEADLINE, run(sql)).await {
                Ok(Err(QueryError::Internal(message))) => panic!("{message}"),
                Ok(result) => Ok(result.map(drop)?),
                // A query may take long, but must give the engine's one thread back.
                Err(late) => {
                    run("SELECT 1 UNION ALL SELECT 1").await.expect("the engine still works");
                    Err(late.into())
                }
            }
        })
    }
}
