//! Describes and runs a session's queries, either on the emulated `pg_catalog` or on the SQL engine.

use super::{
    arguments::{self, Argument, Expanded},
    commands::Sql,
    link::Link,
    settings::Settings,
};
use crate::{ApiError, Caller, Code, Credential, Query, Service, buffer::off_network_thread};
use baton_broker::{Answer, Stale};
use baton_pg_catalog::Type;
use baton_sql::{
    Description, Parameter, Rows,
    pg_catalog::{Findings, Question, parameter_type},
};
use baton_types::in_flight::Reservation;
use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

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
}

/// Rewrites a query and its arguments into the form that the engine takes, and reserves memory for that copy.
pub fn expand(sql: &Sql, arguments: &[Argument]) -> Result<(Expanded, Reservation), ApiError> {
    let bytes = sql.text.len() + arguments.iter().map(Argument::bytes).sum::<usize>();
    let mut held = Reservation::new(bytes)?;
    let expanded = off_network_thread(bytes, || arguments::expand(&sql.text, sql.may_have_arrays, arguments))?;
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
        query.estimate_rows = settings.estimate_rows;
        query.options.max_lag = settings.max_lag;
        query.options.allow_stale = settings.allow_stale;
        query.options.timeout = settings.timeout.unwrap_or(query.options.timeout);
        query
    }

    /// Describes a query, with a type for every parameter. The client has `declared` some of those types.
    pub async fn describe(&self, sql: &Sql, declared: &[Option<Type>]) -> Result<Description, ApiError> {
        let casts = off_network_thread(sql.text.len(), || arguments::casts(&sql.text));
        let mut known = declared.to_vec();
        known.resize(declared.len().max(casts.last_key_value().map_or(0, |(place, _)| place + 1)), None);
        for (place, cast) in casts.iter().filter(|(_, cast)| cast.is_final) {
            known[*place].get_or_insert(cast.kind);
        }
        let mut description = self.infer(sql, &known).await?;
        let left_open: Vec<_> =
            casts.into_iter().filter(|(place, _)| description.parameters[*place].is_none()).collect();
        if !left_open.is_empty() {
            left_open.into_iter().for_each(|(place, cast)| known[place] = Some(cast.kind));
            description = self.infer(sql, &known).await?;
        }
        description.parameters.iter_mut().for_each(|kind| _ = kind.get_or_insert(Type::TEXT));
        description.long_quantities.retain(|_| self.client.cuts_fractions);
        Ok(description)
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
            },
            None => {
                let kinds: Vec<_> = known.iter().map(|kind| kind.map(|it| parameter_type(it.element()))).collect();
                let describe = |snapshot| self.service.engine.describe(&text, &kinds, snapshot);
                self.service.run(&self.query(&text), describe).await?.value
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

    /// Returns a query's rows, and the rights that they were read with.
    pub async fn run(&mut self, sql: &Sql, arguments: &[Argument]) -> Result<(Rows, Rights), ApiError> {
        let (Expanded { sql: text, parameters, .. }, _held) = expand(sql, arguments)?;
        let (rows, as_of) = match self.ask_catalog(sql, &text, Some(&parameters)).await? {
            Some(Answer { value: (findings, rows), as_of, .. }) => {
                findings.changes.iter().try_for_each(|change| self.settings.change(change))?;
                (rows, as_of)
            }
            None => {
                let answer = self.service.sql(&self.query(&text), &parameters).await?;
                self.stale = answer.stale;
                (answer.value, answer.as_of)
            }
        };
        Ok((rows, Rights(self.service.authenticator.identify(&self.client.credential, as_of.catalog)?.rights_tag())))
    }

    /// Sends a notice for each stale table that the last query read, once.
    pub fn send_notices(&mut self, link: &mut Link) -> std::io::Result<()> {
        self.stale.drain(..).try_for_each(|stale| link.notice(&format!("stale: {stale}")))
    }

    /// Changes with the definition of any table, once this broker has heard of that.
    pub fn definitions_tag(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.service.broker.newest().tables.values().for_each(|table| (table.id, table.declared_at).hash(&mut hasher));
        hasher.finish()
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
        let pin = self.service.broker.pin(self.settings.current.allow_stale).await?;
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
        let session = baton_pg_catalog::Session { user, process_id, settings: self.settings.current.all() };
        let question = Question { sql: text.into(), parameters: parameters.map(Vec::from), session };
        let ask = |snapshot| self.service.engine.ask_catalog(&question, snapshot);
        // Boxed, so that the future of every other query stays small.
        let Answer { value, missing, stale, as_of, stats } = Box::pin(self.service.run(&self.query(text), ask)).await?;
        Ok(value.map(|value| Answer { value, missing, stale, as_of, stats }))
    }
}
