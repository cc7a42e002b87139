//! Validates and compiles a table file on the broker before it is committed, so that no other node has to.

use super::{
    guard::Known,
    restored::{self, StartOffsets},
    worker::{Done, Task, bad_input},
};
use crate::{ApiError, Code};
use baton_catalog::{Catalog, Op, Table, TableOp};
use baton_log::Stream;
use baton_types::{
    Credentials, Env, Offset, Source, Start, SystemEnv, TableSpec, format::memory_bytes, in_flight::Reservation,
};

/// Compiling a table file holds up to this many copies of it.
const COMPILING_COPIES: usize = 4;

/// Checks the file and its schema, compiles its SQL, and fills in the credentials that it leaves as they are in `current`.
pub async fn compile(by: &Known, mut spec: TableSpec, current: Option<&TableSpec>) -> Result<TableSpec, ApiError> {
    let (service, bytes) = (&by.service, memory_bytes(&spec));
    let _held = Reservation::new(COMPILING_COPIES * bytes + baton_sql::MAX_FORMULA_BYTES)?;
    spec.source.credentials.fill_from(current.map_or(&Credentials::default(), |it| &it.source.credentials))?;
    spec.validate()?;
    // Its SQL is compiled for the format that this stands for.
    spec.decoding = baton_types::shaping::Decoding::of(by.caller.catalog.format);
    let spec = spec.succeeding(current)?;
    if spec.source.schema.is_some() && current.is_none_or(|it| !has_same_schema(&it.source, &spec.source)) {
        Task::CheckSchema.run(service, &spec, bytes).await.map_err(bad_input)?;
    }
    let spec = service.engine.compile_formulas_after(spec, current).await?;
    let kept = current.map(|it| by.caller.kept_summaries(&it.name)).unwrap_or_default();
    Ok(service.engine.compile_summaries_beside(spec, kept).await?)
}

/// The update that makes the text of a table's summaries mean what is stored for them, unless that holds already.
async fn restatement(by: &Known, head: &Catalog, table: &Table) -> Result<Option<Op>, ApiError> {
    let next = head.with_one_text_for_each_number(table).map_err(baton_wire::CallError::from)?;
    let Some(spec) = by.service.engine.restate_summaries(&table.spec, &next, table.kept_summaries()).await? else {
        return Ok(None);
    };
    spec.validate()?;
    Ok(Some(Op::Table(table.id, TableOp::UpdateIfUnchanged { declared_at: table.declared_at, spec: spec.into() })))
}

/// Fails if [`restate_summaries`] would, while nodes can still go back to the earlier release.
pub async fn check_restatements(by: &Known) -> Result<(), ApiError> {
    let head = &by.caller.catalog;
    for table in Vec::from_iter(head.tables.values()) {
        restatement(by, head, table).await.map_err(|ApiError { code, message, .. }| {
            let name = &table.spec.name;
            code.because(format!(
                "table {name} cannot be restated in this release's SQL, so nothing was changed: {message}"
            ))
        })?;
    }
    Ok(())
}

/// Commits each table's [`restatement`], as the last step of an upgrade. It is safe to repeat.
pub async fn restate_summaries(by: &Known) -> Result<(), ApiError> {
    let (broker, mut outcome) = (&by.service.broker, Ok(()));
    let head = broker.head().await?;
    for table in Vec::from_iter(head.tables.values()) {
        let name = &table.spec.name;
        let restate = async {
            if let Some(update) = restatement(by, &head, table).await? {
                let version = broker.propose(update).await?;
                tracing::info!(%version, "the summaries of table {name} are restated in this release's SQL");
            }
            Ok(())
        };
        outcome = outcome.and(restate.await.map_err(|ApiError { message, .. }| {
            Code::OutcomeUnknown
                .because(format!("the upgrade is finished but for table {name}, so repeat it: {message}"))
        }));
    }
    outcome
}

fn has_same_schema(a: &Source, b: &Source) -> bool {
    (a.format, &a.schema, &a.imports, &a.message) == (b.format, &b.schema, &b.imports, &b.message)
}

/// [`Task::CheckSchema`].
pub(super) fn check_schema(spec: &TableSpec) -> anyhow::Result<Done> {
    baton_decode::validate_schema(&spec.source)?;
    Ok(Done::default())
}

/// Whether nodes would connect to another address, with other credentials, or to a further topic. Only an admin may have
/// them do that: an address gets to see the credentials, and those may open topics that are not meant for the table's owner.
pub fn connects_differently(current: &TableSpec, next: &TableSpec) -> bool {
    let adds_topic = next.topics().iter().any(|topic| !current.topics().contains(topic));
    let (current, next) = (&current.source, &next.source);
    adds_topic
        || (&current.kafka, &current.registry) != (&next.kafka, &next.registry)
        || !next.credentials.leaves_unchanged(&current.credentials)
}

/// Turns `source.start` into offsets, for the topics that `table` has never read. This happens before the reply, so
/// that `latest` misses no event which is produced after it. A topic that comes back keeps the start that it had.
/// If the change `is_repeated` after a restore, any record that is gone may have been read, so `earliest` means offset 0.
pub async fn fix_start(
    by: &Known,
    spec: &mut TableSpec,
    table: Option<&Table>,
    StartOffsets(mut given): StartOffsets,
    is_repeated: bool,
) -> Result<(), ApiError> {
    let current = table.map(|it| &*it.spec);
    let has_partitions = |topic: &str| table.is_some_and(|it| it.partitions_of(topic) > 0);
    let read_already = current.filter(|it| it.source.kafka.is_some()).map_or(&[][..], TableSpec::topics);
    spec.start_offsets = current.map(|it| it.start_offsets.clone()).unwrap_or_default();
    spec.start_topics = current.map(|it| it.start_topics.clone()).unwrap_or_default();
    let topics = spec.topics().to_vec();
    spec.start_offsets.retain(|topic, _| topics.contains(topic) || has_partitions(topic));
    spec.start_topics.retain(|topic, _| topics.contains(topic) || has_partitions(topic));
    let start = spec.source.start()?;
    if let Some(topic) = given.keys().find(|topic| start == Start::Earliest || !topics.contains(topic)) {
        return Err(
            Code::BadRequest.because(format!("start_offsets: the file has no topic {topic} with a source.start"))
        );
    }
    let new_topics = topics.into_iter().filter(|topic| !read_already.contains(topic) && !has_partitions(topic));
    if start == Start::Earliest {
        if is_repeated && spec.source.kafka.is_some() {
            spec.start_offsets.extend(new_topics.map(|topic| (topic, vec![Offset(0)])));
        }
        return Ok(());
    }
    for topic in new_topics {
        if matches!(start, Start::At(time) if time > SystemEnv.now()) {
            return Err(Code::BadRequest.because("source.start: that time has not come yet; use latest"));
        }
        let (log, stream) = (&by.service.log, Stream::of_topic(spec, &topic));
        let unavailable = |error| Code::Unavailable.because(format!("source.start: {error}"));
        // The identity is asked for first, so that a topic which is recreated in between stops the table.
        let (identity, _) = log.describe(&stream).await.map_err(unavailable)?;
        let offsets = match given.remove(&topic) {
            Some(offsets) => {
                let ends = log.offsets_at(&stream, Start::Latest).await.map_err(unavailable)?;
                if offsets.len() > ends.len() || offsets.iter().zip(&ends).any(|(start, end)| start > end) {
                    return Err(Code::BadRequest.because(format!("start_offsets: they lie beyond the end of {topic}")));
                }
                offsets
            }
            None => {
                if start == Start::Latest {
                    restored::allow_latest(&by.service, &topic).await?;
                }
                log.offsets_at(&stream, start).await.map_err(unavailable)?
            }
        };
        spec.start_offsets.insert(topic.clone(), offsets);
        spec.start_topics.insert(topic, identity.0);
    }
    if let Some((topic, _)) = given.iter().find(|(topic, offsets)| spec.start_offsets.get(*topic) != Some(offsets)) {
        return Err(Code::Conflict.because(format!("start_offsets: the table has begun to read {topic} elsewhere")));
    }
    Ok(())
}
