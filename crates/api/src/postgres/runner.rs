//! Describes and runs a session's queries, either on the emulated `pg_catalog` or on the SQL engine.

use super::{
    arguments::{self, Argument, Expanded},
    commands::Sql,
    link::Link,
    settings::Settings,
    tokens::Tokens,
};
use crate::{
    ApiError, Caller, Code, Credential, LOOK_FIRST, MAY_YET_HAPPEN, Query, Service,
    buffer::off_network_thread,
    cancellation::Cancellation,
    statements::{Action, Change, Changed, Statement, destinations},
    stream::RowStream,
};
use arrow_array::RecordBatch;
use baton_broker::{Answer, AsOf, QueryOptions, Stale};
use baton_pg_catalog::Type;
use baton_sql::{
    Description, Dialect, Parameter, Rows,
    pg_catalog::{Findings, Question, parameter_type, type_of},
};
use baton_types::in_flight::Reservation;
use std::{borrow::Cow, collections::BTreeSet, sync::Arc};
use tokio::time::Instant;

/// The identity of a session's client.
pub struct Client {
    pub credential: Credential,
    pub user: String,
    pub process_id: i32,
    /// The label of the session's queries, by which they are cancelled.
    pub label: String,
    /// See [`super::fractions`].
    pub cuts_fractions: bool,
}

/// The [`Caller::rights_tag`] that a result was read with. Its rows are sent only while the client still has those rights.
#[derive(Clone, Copy)]
pub struct Rights(u64);

impl Rights {
    fn require_of(self, caller: &Caller) -> Result<(), ApiError> {
        let refusal = || Code::Forbidden.because("your rights have changed since the query ran; run it again");
        (caller.rights_tag() == self.0).then_some(()).ok_or_else(refusal)
    }
}

pub struct Runner {
    pub service: Arc<Service>,
    pub client: Client,
    pub settings: Settings,
    /// The stale tables that the last query read, until the client has been told.
    pub stale: Vec<Stale>,
    /// The same for the time that it read at a grain.
    pub at_grain: Vec<baton_broker::AtGrain>,
    /// When the message that is being handled began.
    pub started: Instant,
    /// Holds for all that the client has sent together.
    pub cancellation: Cancellation,
}

/// A query's result.
pub struct Output {
    pub rows: Rows,
    /// The further rows, if they were too many to hold.
    pub rest: Option<RowStream>,
    /// The rights that the rows are read with.
    pub rights: Option<Rights>,
}

/// Rewrites a query and its arguments into the form that the engine takes, and reserves memory for that copy.
pub fn expand(sql: &Sql, arguments: &[Argument]) -> Result<(Expanded, Reservation), ApiError> {
    let bytes = sql.text.len() + arguments.iter().map(Argument::bytes).sum::<usize>();
    let mut held = Reservation::new(bytes)?;
    let expanded = off_network_thread(bytes, || arguments::expand(&sql.text, sql.needs_expansion, arguments))?;
    held.grow(expanded.sql.len().saturating_sub(sql.text.len()))?;
    Ok((expanded, held))
}

impl Runner {
    /// The zone in which the session's parameters are read and its results are shown.
    pub fn zone(&self) -> Option<baton_types::Zone> {
        self.service.by_present_rules(self.settings.current.zone)
    }

    pub fn query<'a>(&'a self, sql: &'a str) -> Query<'a> {
        let (Client { credential, label, .. }, settings) = (&self.client, &self.settings.current);
        let mut query = Query { label: Some(label), time_zone: settings.zone, ..Query::new(credential, sql) };
        query.dialect = Dialect { counts_approximately: settings.approximate_count_distinct, ..Dialect::POSTGRES };
        query.estimate_rows = settings.estimate_rows;
        query.options.max_lag = settings.max_lag;
        query.options.allow_stale = settings.allow_stale;
        query.set_timeout(settings.timeout);
        query
    }

    /// Describes a query, with a type for every parameter. The client has `declared` some of those types.
    pub async fn describe(&self, sql: &Sql, declared: &[Option<Type>]) -> Result<Description, ApiError> {
        let casts = off_network_thread(sql.text.len(), || arguments::casts(&sql.text));
        let mut known = declared.to_vec();
        let inserted = self.inserted_types(sql).await?;
        let places = casts.keys().chain(inserted.iter().map(|(place, ..)| place));
        known.resize(declared.len().max(places.max().map_or(0, |place| place + 1)), None);
        for (place, cast) in casts.iter().filter(|(_, cast)| cast.is_final) {
            known[*place].get_or_insert(cast.kind);
        }
        let (mut inserted_longs, mut json_as_text) = (Vec::new(), Vec::new());
        for (place, kind, is_beside_string) in inserted {
            if kind == Type::TEXT && matches!(known[place], Some(Type::JSON | Type::JSONB)) {
                json_as_text.push((place, known[place].replace(kind)));
            }
            // All rows must give a column one type, so a parameter beside a written string is one too.
            if !is_beside_string && known[place].is_none() && *known[place].insert(kind) == Type::INT8 {
                inserted_longs.push(place);
            }
        }
        let mut description = self.infer(sql, &known).await?;
        known.resize(description.parameters.len(), None);
        let settled = |(place, inferred): (usize, &Option<Type>)| match inferred {
            None => casts.get(&place).map(|cast| cast.kind),
            // These are written into the text, so the result's types go by that text.
            Some(kind) if *kind == Type::INTERVAL => Some(*kind),
            Some(_) => known[place],
        };
        let settled: Vec<_> = description.parameters.iter().enumerate().map(settled).collect();
        if settled != known {
            description = self.infer(sql, &settled).await?;
        }
        description.long_quantities.extend(inserted_longs);
        for (place, declared) in json_as_text {
            description.parameters[place] = declared;
        }
        for place in off_network_thread(sql.text.len(), || arguments::patterns(&sql.text)) {
            if description.long_quantities.remove(&place) {
                description.parameters[place] = Some(Type::TEXT);
            }
        }
        description.parameters.iter_mut().for_each(|kind| _ = kind.get_or_insert(Type::TEXT));
        if !self.client.cuts_fractions {
            description.long_quantities = std::mem::take(&mut description.places.beside_sums);
        }
        Ok(description)
    }

    /// The places of the parameters that an `INSERT` stores as they are, each with its column's type, and whether another
    /// row has a written string there.
    async fn inserted_types(&self, sql: &Sql) -> Result<Vec<(usize, Type, bool)>, ApiError> {
        let Some(Change { name, columns, .. }) = sql.fills.as_deref() else { return Ok(Vec::new()) };
        let caller = self.identify().await?;
        let Some(table) = caller.catalog.table(name).filter(|_| caller.knows(name)) else { return Ok(Vec::new()) };
        let values = off_network_thread(sql.text.len(), || destinations(&sql.text, columns, &table.spec));
        let written = values.iter().filter(|(value, _)| value.text.ends_with(['\'', '$']));
        let written: BTreeSet<_> = written.map(|&(_, to)| &to.name).collect();
        Ok(values
            .iter()
            .filter_map(|(value, to)| {
                Some((value.parameter()?, type_of(&to.kind.field("")), written.contains(&to.name)))
            })
            .collect())
    }

    /// Describes a query, with the parameters' types as far as they are `known` or can be inferred.
    async fn infer(&self, sql: &Sql, known: &[Option<Type>]) -> Result<Description, ApiError> {
        let examples: Vec<_> = known.iter().copied().map(Argument::example).collect();
        let (Expanded { sql: text, arrays, .. }, _held) = expand(sql, &examples)?;
        let mut description = match self.ask_catalog(sql, &text, None).await?.map(|answer| answer.value) {
            Some((findings, rows)) => Description {
                schema: rows.schema,
                parameters: findings.parameters,
                long_quantities: Default::default(),
                places: Default::default(),
                reads: Default::default(),
            },
            None => {
                let kinds: Vec<_> = known.iter().map(|kind| kind.map(|it| parameter_type(it.element()))).collect();
                let describe = |snapshot| self.service.engine.describe(&text, &kinds, Dialect::POSTGRES, snapshot);
                self.service.run_step(&self.query(&text), |_| true, describe).await?.value
            }
        };
        let inferred = description.parameters;
        let kind = |place| {
            let inferred = inferred.get(place).copied().flatten();
            let inferred =
                if arrays.contains(&place) { Some(inferred.unwrap_or(Type::TEXT).array()) } else { inferred };
            known.get(place).copied().flatten().or(inferred)
        };
        description.parameters = (0..known.len().max(inferred.len())).map(kind).collect();
        Ok(description)
    }

    pub async fn run(&mut self, sql: &Sql, arguments: &[Argument]) -> Result<Output, ApiError> {
        self.settings.fix_access_mode();
        let (Expanded { sql: text, parameters, .. }, _held) = expand(sql, arguments)?;
        if let Some(Answer { value: (findings, rows), as_of, stale, .. }) =
            self.ask_catalog(sql, &text, Some(&parameters)).await?
        {
            findings.changes.iter().try_for_each(|change| self.settings.change(change))?;
            return self.whole(rows, as_of, stale);
        }
        let (service, query) = (&self.service, self.query(&text));
        let run = |snapshot| service.engine.run_unless_large(&text, &parameters, query.sql_options(), snapshot);
        match service.run_step(&query, Option::is_none, run).await? {
            Answer { value: Some(rows), as_of, stale, .. } => self.whole(rows, as_of, stale),
            Answer { value: None, .. } => Box::pin(self.stream(&text, &parameters)).await,
        }
    }

    fn whole(&mut self, rows: Rows, as_of: AsOf, stale: Vec<Stale>) -> Result<Output, ApiError> {
        (self.stale, self.at_grain) = (stale, as_of.at_grain);
        let caller = self.service.authenticator.identify(&self.client.credential, as_of.catalog)?;
        Ok(Output { rows, rest: None, rights: Some(Rights(caller.rights_tag())) })
    }

    /// Starts a query whose result is large, and waits for its first rows.
    async fn stream(&mut self, text: &str, parameters: &[Parameter]) -> Result<Output, ApiError> {
        let query = self.query(text);
        let opening = RowStream::open(&self.service, &query, parameters, QueryOptions::LONGEST_LEASED);
        let refusal = match self.within_limits(opening).await? {
            Ok(mut rest) => {
                let first = self.within_limits(rest.first()).await??;
                self.stale = rest.take_stale();
                let (rows, rights) = (Rows::exact(first.schema(), vec![first]), Some(Rights(rest.rights)));
                return Ok(Output { rows, rest: Some(rest), rights });
            }
            Err(refusal) => refusal,
        };
        // No lease can be had now, but the result may still fit in memory.
        match self.within_limits(self.service.sql(&self.query(text), parameters)).await? {
            Err(error) if error.code == Code::TooLarge => Err(refusal),
            answer => answer.and_then(|it| self.whole(it.value, it.as_of, it.stale)),
        }
    }

    /// The next batch of `rest`, which is emptied at the end of a whole result.
    pub async fn next_batch(&mut self, rest: &mut Option<RowStream>) -> Result<Option<RecordBatch>, ApiError> {
        let Some(stream) = rest else { return Ok(None) };
        let batch = self.within_limits(stream.next()).await??;
        self.stale.extend(stream.take_stale());
        self.at_grain.extend(rest.take_if(|_| batch.is_none()).iter().flat_map(RowStream::read_at_grain));
        Ok(batch)
    }

    /// Ends a wait at a cancellation or at the `statement_timeout`. A stream can outlast many statements, so that goes by the
    /// one that waits for it.
    async fn within_limits<T>(&self, wait: impl Future<Output = T>) -> Result<T, ApiError> {
        let deadline = self.settings.current.timeout.and_then(|limit| self.started.checked_add(limit));
        self.cancellation.limit(deadline, wait).await
    }

    /// Makes a change. Returns its tag for `CommandComplete`, and what it has done.
    pub async fn change(
        &self,
        change: &Change,
        sql: &Sql,
        arguments: &[Argument],
    ) -> Result<(String, Changed), ApiError> {
        let mut arguments = Cow::from(arguments);
        if arguments.iter().any(|it| matches!(it, Argument::Json(_))) {
            // A string column gets the text of JSON as it was sent.
            for (place, kind, _) in self.inserted_types(sql).await? {
                if let (Type::TEXT, Some(Argument::Json(text))) = (kind, arguments.get(place).cloned()) {
                    arguments.to_mut()[place] = Argument::One(text);
                }
            }
        }
        let (Expanded { sql: text, parameters, .. }, _held) = expand(sql, &arguments)?;
        let (service, query) = (&self.service, self.query(&text));
        // Elsewhere, the same names stand for Druid's tables, which have other rows.
        let names_schema = || Tokens::new(&text).any(|token| token.name().eq_ignore_ascii_case("information_schema"));
        if sql.may_be_for_catalog
            && off_network_thread(text.len(), names_schema)
            && self.ask_catalog(sql, &text, None).await?.is_some()
        {
            return Err(
                Code::Unsupported.because("a query of PostgreSQL's catalog cannot be part of a view, or fill a table")
            );
        }
        let caller = self.within_limits(service.identify(query.by)).await??;
        let (cancellation, started) = (&self.cancellation, self.started);
        let statement =
            Statement { service, change, query, parameters: &parameters, receipt: &|_| None, cancellation, started };
        let changed = statement
            .run(&caller)
            .await
            .map_err(|error| ApiError { message: error.message.replace(MAY_YET_HAPPEN, LOOK_FIRST), ..error })?;
        let tag = match change.action {
            Action::Insert => format!("INSERT 0 {}", changed.rows),
            Action::CreateTable { .. } | Action::CreateMaterializedView { .. } => format!("SELECT {}", changed.rows),
            Action::Delete | Action::Replace { .. } => format!("{} {}", change.action.tag(), changed.rows),
            _ => change.action.tag().into(),
        };
        Ok((tag, changed))
    }

    /// Sends a notice for each stale table that the last query read, once.
    pub fn send_notices(&mut self, link: &mut Link) -> std::io::Result<()> {
        self.at_grain.drain(..).try_for_each(|read| link.notice(&format!("rolled up: {read}")))?;
        self.stale.drain(..).try_for_each(|stale| link.notice(&format!("stale: {stale}")))
    }

    /// Changes with the definition of any table or view, once this broker has heard of that.
    pub fn definitions_tag(&self) -> u64 {
        self.service.broker.newest().definitions_mark()
    }

    /// Fails if the client's rights have changed, as far as this broker has heard. That costs no read of the catalog.
    pub fn require_unchanged(&self, rights: Rights) -> Result<(), ApiError> {
        let Service { authenticator, broker, .. } = &*self.service;
        rights.require_of(&authenticator.identify(&self.client.credential, broker.newest())?)
    }

    /// Fails if the client's rights have changed by the version that a new query would read.
    pub async fn require_current(&self, rights: Rights) -> Result<(), ApiError> {
        rights.require_of(&self.identify().await?)
    }

    /// Authenticates the client as a new query of this session would.
    pub async fn identify(&self) -> Result<Caller, ApiError> {
        let pin = self.within_limits(self.service.broker.pin(self.settings.current.allow_stale)).await??;
        self.service.authenticator.identify(&self.client.credential, pin.catalog)
    }

    /// Answers a query of `pg_catalog`, or returns `None` if the query is not one. `text` is `sql` after [`expand`].
    async fn ask_catalog(
        &self,
        sql: &Sql,
        text: &str,
        parameters: Option<&[Parameter]>,
    ) -> Result<Option<Answer<(Findings, Rows)>>, ApiError> {
        if !sql.may_be_for_catalog {
            return Ok(None);
        }
        let (user, process_id) = (self.client.user.clone(), self.client.process_id);
        let caller = self.identify().await?;
        let tables = caller.catalog.tables.values().map(|table| &table.spec.name);
        let writable = tables.filter(|name| caller.rows(name, baton_catalog::Right::Write).is_ok()).cloned().collect();
        let session = baton_pg_catalog::Session { user, process_id, settings: self.settings.current.all(), writable };
        let question = Question { sql: text.into(), parameters: parameters.map(Vec::from), session };
        let ask = |snapshot| self.service.engine.ask_catalog(&question, snapshot);
        // Boxed, so that the future of every other query stays small.
        let is_preparation = if parameters.is_some() { Option::is_none } else { |_: &_| true };
        let Answer { value, missing, stale, as_of, stats } =
            Box::pin(self.service.run_step(&self.query(text), is_preparation, ask)).await?;
        Ok(value.map(|value| Answer { value, missing, stale, as_of, stats }))
    }
}
