//! Describes and runs a session's queries, either on the emulated `pg_catalog` or on the SQL engine.

use super::{
    arguments::{self, Argument, Expanded},
    commands::Sql,
    settings::Settings,
};
use crate::{ApiError, Credential, Query, Service, buffer::off_network_thread};
use arrow_schema::SchemaRef;
use baton_pg_catalog::Type;
use baton_sql::{
    Parameter, Rows,
    pg_catalog::{Findings, Question, own_type, postgres_type},
};
use baton_types::in_flight::Reservation;
use std::sync::Arc;

/// The identity of a session's client.
pub struct Client {
    pub credential: Credential,
    pub user: String,
    pub process_id: i32,
    /// The label of the session's queries, by which they are cancelled.
    pub label: String,
}

pub struct Runner {
    pub service: Arc<Service>,
    pub client: Client,
    pub settings: Settings,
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
    pub fn query<'a>(&'a self, sql: &'a str) -> Query<'a> {
        let (Client { credential, label, .. }, settings) = (&self.client, &self.settings.current);
        let mut query = Query { label: Some(label), time_zone: settings.zone, ..Query::new(credential, sql) };
        query.estimate_rows = settings.estimate_rows;
        query.options.timeout = settings.timeout.unwrap_or(query.options.timeout);
        query
    }

    /// Returns the result's columns, and the types of all parameters. The client has `declared` some of those types.
    pub async fn describe(&self, sql: &Sql, declared: &[Option<Type>]) -> Result<(SchemaRef, Vec<Type>), ApiError> {
        let casts = off_network_thread(sql.text.len(), || arguments::cast_types(&sql.text));
        let known = |place| declared.get(place).copied().flatten().or(casts.get(&place).copied());
        let count = declared.len().max(casts.last_key_value().map_or(0, |(place, _)| place + 1));
        let examples: Vec<_> = (0..count).map(known).map(Argument::example).collect();
        let (Expanded { sql: text, arrays, .. }, _held) = expand(sql, &examples)?;
        let (schema, inferred) = match self.ask_catalog(sql, &text, None).await? {
            Some((findings, rows)) => (rows.schema, findings.parameters),
            None => {
                let kinds: Vec<_> = (0..count).map(|place| known(place).map(|it| own_type(it.element()))).collect();
                let describe = |snapshot| self.service.engine.describe(&text, &kinds, snapshot);
                let description = self.service.run(&self.query(&text), describe).await?.value;
                (description.schema, description.parameters.into_iter().map(|it| it.map(postgres_type)).collect())
            }
        };
        let kind = |place| {
            let inferred = inferred.get(place).copied().flatten().unwrap_or(Type::TEXT);
            known(place).unwrap_or(if arrays.contains(&place) { inferred.array() } else { inferred })
        };
        Ok((schema, (0..count.max(inferred.len())).map(kind).collect()))
    }

    pub async fn run(&mut self, sql: &Sql, arguments: &[Argument]) -> Result<Rows, ApiError> {
        let (Expanded { sql: text, parameters, .. }, _held) = expand(sql, arguments)?;
        let Some((findings, rows)) = self.ask_catalog(sql, &text, Some(&parameters)).await? else {
            return Ok(self.service.sql(&self.query(&text), &parameters).await?.value);
        };
        findings.changes.iter().try_for_each(|change| self.settings.change(change))?;
        Ok(rows)
    }

    /// Answers a query of `pg_catalog`, or returns `None` if the query is not one. `text` is `sql` after [`expand`].
    async fn ask_catalog(
        &self,
        sql: &Sql,
        text: &str,
        parameters: Option<&[Parameter]>,
    ) -> Result<Option<(Findings, Rows)>, ApiError> {
        if !sql.may_be_for_catalog {
            return Ok(None);
        }
        let (user, process_id) = (self.client.user.clone(), self.client.process_id);
        let session = baton_pg_catalog::Session { user, process_id, settings: self.settings.current.all() };
        let question = Question { sql: text.into(), parameters: parameters.map(Vec::from), session };
        let ask = |snapshot| self.service.engine.ask_catalog(&question, snapshot);
        // Boxed, so that the future of every other query stays small.
        Ok(Box::pin(self.service.run(&self.query(text), ask)).await?.value)
    }
}
