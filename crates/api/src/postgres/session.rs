//! One client's statements, simple and prepared.

use super::{
    commands::{self, Command, Settings},
    link::Link,
    values,
};
use crate::{ApiError, Code, Credential, Query, Service, buffer::off_network_thread};
use baton_sql::{Description, Parameter, Rows};
use baton_types::{ColumnType, Value, in_flight::Reservation};
use pgwire::messages::{
    PgWireFrontendMessage as Front,
    data::{NoData, ParameterDescription},
    extendedquery::{Bind, BindComplete, CloseComplete, Parse, ParseComplete, PortalSuspended},
    response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus},
    startup::ParameterStatus,
};
use std::{collections::BTreeMap, io, sync::Arc};
use tokio_util::sync::CancellationToken;

const MAX_STATEMENTS: usize = 1_000;
/// Of the texts of a session's prepared statements.
const MAX_STATEMENT_BYTES: usize = 16 << 20;
/// Each may hold a whole result.
const MAX_PORTALS: usize = 8;
/// What a prepared statement, or a column of its result, takes beside its text.
const ENTRY_BYTES: usize = 256;
/// A row is copied into a message, and that into the output.
const ROW_COPIES: usize = 2;

/// The unnamed one is `None`.
type Name = Option<String>;

enum Failure {
    /// The client is told, and the session goes on.
    Statement(ApiError),
    Connection(io::Error),
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self::Statement(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

#[derive(Clone)]
struct Statement {
    command: Command,
    /// The parameters' types. Until it is described, some may be unknown and some missing.
    ids: Vec<u32>,
    /// What the client was told that its rows are like.
    promised: Option<arrow_schema::SchemaRef>,
    bytes: usize,
    held: Arc<Reservation>,
}

impl Statement {
    /// `bytes` are those of its message.
    fn new(text: &str, ids: Vec<u32>, bytes: usize) -> Result<Self, ApiError> {
        let held = Arc::new(Reservation::new(bytes + ENTRY_BYTES)?);
        let command = off_network_thread(text.len(), || Command::read(text))?;
        Ok(Self { command, ids, promised: None, bytes, held })
    }
}

struct Portal {
    statement: Statement,
    parameters: Vec<Parameter>,
    formats: Vec<i16>,
    /// Once it has run, the rows not yet sent. The result is whole before its first row is.
    rows: Option<Rows>,
    /// For its copy of the statement and its parameters, and for its rows until all have been sent.
    held: Reservation,
}

impl Portal {
    fn new(statement: Statement, parameters: Vec<Parameter>, formats: Vec<i16>) -> Result<Self, ApiError> {
        let mut portal = Self { statement, parameters, formats, rows: None, held: Reservation::default() };
        portal.held.grow(portal.bytes_without_rows())?;
        Ok(portal)
    }

    fn bytes_without_rows(&self) -> usize {
        let parameter_bytes = |parameter: &Parameter| size_of::<Parameter>() + parameter.text_bytes();
        self.statement.bytes + self.parameters.iter().map(parameter_bytes).sum::<usize>()
    }
}

pub struct Session {
    pub settings: Settings,
    service: Arc<Service>,
    credential: Credential,
    label: String,
    statements: BTreeMap<Name, Statement>,
    portals: BTreeMap<Name, Portal>,
    in_transaction: bool,
    /// The zone that the client has been told of, once it has.
    reported: Option<Option<chrono_tz::Tz>>,
}

fn unknown(what: &str, name: &Name) -> ApiError {
    Code::NotFound.because(format!("there is no {what} {:?}", name.as_deref().unwrap_or_default()))
}

impl Session {
    pub fn new(service: Arc<Service>, credential: Credential, label: String) -> Self {
        let (settings, statements, portals) = Default::default();
        Self { settings, service, credential, label, statements, portals, in_transaction: false, reported: None }
    }

    pub fn ready(&mut self, link: &mut Link) -> io::Result<()> {
        if self.reported.replace(self.settings.zone) != Some(self.settings.zone) {
            self.settings
                .reported()
                .try_for_each(|(name, value)| link.send(ParameterStatus::new(name.into(), value.into())))?;
        }
        if !self.in_transaction {
            self.portals.clear();
        }
        link.send(ReadyForQuery::new(if self.in_transaction {
            TransactionStatus::Transaction
        } else {
            TransactionStatus::Idle
        }))
    }

    pub async fn converse(mut self, mut link: Link, stop: CancellationToken) -> io::Result<()> {
        // After an error, messages are skipped up to the next `Sync`.
        let mut skipping = false;
        while let Some(message) = stop.run_until_cancelled(link.receive()).await.transpose()? {
            let ends_turn = matches!(message, Front::Sync(_) | Front::Query(_));
            let flushes = ends_turn || matches!(message, Front::Flush(_));
            let outcome = match message {
                Front::Terminate(_) => break,
                _ if skipping => Ok(()),
                message => self.handle(message, &mut link).await,
            };
            match &outcome {
                Err(Failure::Statement(error)) => link.fail(error, "ERROR")?,
                Err(Failure::Connection(error)) => return Err(error.kind().into()),
                Ok(()) => {}
            }
            skipping = (skipping || outcome.is_err()) && !ends_turn;
            if ends_turn {
                self.ready(&mut link)?;
            }
            if flushes || outcome.is_err() { link.flush().await? } else { link.flush_if_full().await? }
        }
        Ok(())
    }

    async fn handle(&mut self, message: Front, link: &mut Link) -> Result<(), Failure> {
        match message {
            Front::Query(query) => self.simple(&query.query, link).await?,
            Front::Parse(parse) => self.parse(parse).map(|()| link.send(ParseComplete::new()))??,
            Front::Bind(bind) => {
                link.while_there(self.bind(bind)).await?.map(|()| link.send(BindComplete::new()))??
            }
            Front::Describe(it) if it.target_type == b'S' => {
                let statement = link.while_there(self.describe(&it.name)).await??;
                link.send(ParameterDescription::new(statement.ids))?;
                match statement.promised {
                    Some(schema) => link.send(values::describe(&schema, &[]))?,
                    None => link.send(NoData::new())?,
                }
            }
            Front::Describe(it) => {
                let mut portal = self.portals.remove(&it.name).ok_or_else(|| unknown("portal", &it.name))?;
                link.while_there(self.run(&mut portal)).await??;
                match &portal.rows {
                    Some(rows) => link.send(values::describe(&rows.schema, &portal.formats))?,
                    None => link.send(NoData::new())?,
                }
                self.portals.insert(it.name, portal);
            }
            Front::Execute(it) => {
                let mut portal = self.portals.remove(&it.name).ok_or_else(|| unknown("portal", &it.name))?;
                link.while_there(self.run(&mut portal)).await??;
                let most = usize::try_from(it.max_rows).ok().filter(|rows| *rows > 0).unwrap_or(usize::MAX);
                self.execute(&mut portal, most, link).await?;
                self.portals.insert(it.name, portal);
            }
            Front::Close(it) => {
                if it.target_type == b'S' {
                    drop(self.statements.remove(&it.name))
                } else {
                    drop(self.portals.remove(&it.name))
                }
                link.send(CloseComplete::new())?;
            }
            Front::Sync(_) | Front::Flush(_) => {}
            _ => return Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
        Ok(())
    }

    async fn simple(&mut self, text: &str, link: &mut Link) -> Result<(), Failure> {
        let mut texts = commands::split(text);
        let mut next_text = || off_network_thread(text.len(), || texts.next());
        let mut next = Some(next_text().unwrap_or(""));
        while let Some(text) = next {
            let mut portal = Portal::new(Statement::new(text, Vec::new(), text.len())?, Vec::new(), Vec::new())?;
            link.while_there(self.run(&mut portal)).await??;
            portal.rows.iter().try_for_each(|rows| link.send(values::describe(&rows.schema, &[])))?;
            self.execute(&mut portal, usize::MAX, link).await?;
            link.flush_if_full().await?;
            next = next_text();
        }
        Ok(())
    }

    fn parse(&mut self, Parse { name, query, type_oids, .. }: Parse) -> Result<(), ApiError> {
        self.statements.remove(&name);
        let bytes = query.len() + name.as_ref().map_or(0, String::len) + 4 * type_oids.len();
        let held: usize = self.statements.values().map(|statement| statement.bytes).sum();
        if self.statements.len() >= MAX_STATEMENTS || held + bytes > MAX_STATEMENT_BYTES {
            return Err(Code::TooLarge.because("this session has too many prepared statements; close some"));
        }
        self.statements.insert(name, Statement::new(&query, type_oids, bytes)?);
        Ok(())
    }

    /// The SQL of a command that gives rows.
    fn sql(&self, command: &Command) -> Result<Option<String>, ApiError> {
        Ok(match command {
            Command::Query(sql) => Some(sql.clone()),
            Command::Show(name) => Some(format!("SELECT {} AS {name}", Value::String(self.settings.get(name)?))),
            _ => None,
        })
    }

    fn query<'a>(&'a self, sql: &'a str) -> Query<'a> {
        let mut query =
            Query { label: Some(&self.label), time_zone: self.settings.zone, ..Query::new(&self.credential, sql) };
        query.estimate_rows = self.settings.estimate_rows;
        query.options.timeout = self.settings.timeout.unwrap_or(query.options.timeout);
        query
    }

    /// The statement with all its types known.
    async fn resolve(&self, name: &Name) -> Result<Statement, ApiError> {
        let mut statement = self.statements.get(name).ok_or_else(|| unknown("prepared statement", name))?.clone();
        let Some(sql) = self.sql(&statement.command)? else { return Ok(statement) };
        let known = statement.ids.iter().map(|id| values::kind(*id)).collect::<Result<Vec<_>, _>>()?;
        let describe = |snapshot| self.service.engine.describe(&sql, &known, snapshot);
        let Description { schema, parameters } = self.service.run(&self.query(&sql), describe).await?.value;
        let id = |(place, kind): (usize, Option<ColumnType>)| match known.get(place) {
            Some(Some(_)) => statement.ids[place],
            _ => values::id(kind.unwrap_or(ColumnType::String)).0,
        };
        let schema_bytes: usize = schema.fields().iter().map(|field| field.name().len() + ENTRY_BYTES).sum();
        let id_bytes = parameters.len() * size_of::<u32>();
        statement.held = Arc::new(Reservation::new(statement.bytes + ENTRY_BYTES + schema_bytes + id_bytes)?);
        (statement.ids, statement.promised) = (parameters.into_iter().enumerate().map(id).collect(), Some(schema));
        Ok(statement)
    }

    async fn describe(&mut self, name: &Name) -> Result<Statement, ApiError> {
        let statement = self.resolve(name).await?;
        self.statements.insert(name.clone(), statement.clone());
        Ok(statement)
    }

    async fn bind(&mut self, bind: Bind) -> Result<(), ApiError> {
        let name = &bind.statement_name;
        let statement = self.statements.get_mut(name).ok_or_else(|| unknown("prepared statement", name))?;
        if statement.ids.len() < bind.parameters.len()
            || statement.ids.iter().any(|id| matches!(values::kind(*id), Ok(None)))
        {
            let Statement { ids, held, .. } = self.resolve(name).await?;
            self.statements.entry(name.clone()).and_modify(|statement| (statement.ids, statement.held) = (ids, held));
        }
        let statement = self.statements[name].clone();
        let parameter = |(place, bytes): (usize, &Option<bytes::Bytes>)| {
            let (id, binary) = (
                statement.ids.get(place).copied().unwrap_or(0),
                values::is_binary(&bind.parameter_format_codes, place),
            );
            bytes
                .as_ref()
                .map_or(Ok(Parameter::Value(Value::Null)), |it| values::parameter(it, id, binary, self.settings.zone))
        };
        let parameters = bind.parameters.iter().enumerate().map(parameter).collect::<Result<_, _>>()?;
        self.portals.remove(&bind.portal_name);
        // Drivers close the portals that they have read to the end only later.
        if self.portals.len() >= MAX_PORTALS {
            self.portals.retain(|_, portal| portal.rows.as_ref().is_none_or(|rows| !rows.batches.is_empty()));
        }
        if self.portals.len() >= MAX_PORTALS {
            return Err(Code::TooLarge.because("this session has too many open results; close some"));
        }
        self.portals.insert(bind.portal_name, Portal::new(statement, parameters, bind.result_column_format_codes)?);
        Ok(())
    }

    /// Gets the portal's rows, if it gives any and has not run.
    async fn run(&self, portal: &mut Portal) -> Result<(), ApiError> {
        let Some(sql) = self.sql(&portal.statement.command)?.filter(|_| portal.rows.is_none()) else { return Ok(()) };
        let mut rows = self.service.sql(&self.query(&sql), &portal.parameters).await?.value;
        // A null parameter has no type, so a column that is nothing else may differ.
        let is_promised = |(place, field): (usize, &arrow_schema::FieldRef)| {
            let all_null = || rows.batches.iter().all(|batch| batch.column(place).null_count() == batch.num_rows());
            rows.schema.fields().get(place).is_some_and(|it| it.data_type() == field.data_type() || all_null())
        };
        if portal.statement.promised.as_ref().is_some_and(|promised| {
            promised.fields().len() != rows.schema.fields().len()
                || !promised.fields().iter().enumerate().all(is_promised)
        }) {
            return Err(Code::Unsupported.because("the result's columns have changed; prepare the statement again"));
        }
        portal.held.grow(rows.bytes())?;
        portal.held.grow(rows.widest_row() * ROW_COPIES)?;
        rows.batches.reverse();
        portal.rows = Some(rows);
        Ok(())
    }

    async fn execute(&mut self, portal: &mut Portal, most: usize, link: &mut Link) -> Result<(), Failure> {
        let tag = match &portal.statement.command {
            Command::Empty => return Ok(link.send(EmptyQueryResponse::new())?),
            Command::Query(_) | Command::Show(_) => {
                let mut sent = 0;
                while let Some(batches) = portal.rows.as_mut().map(|rows| &mut rows.batches)
                    && let Some(batch) = batches.pop()
                {
                    let count = batch.num_rows().min(most - sent);
                    for row in 0..count {
                        link.send(values::row(&batch, row, &portal.formats, self.settings.zone))?;
                        link.flush_if_full().await?;
                    }
                    sent += count;
                    if count < batch.num_rows() {
                        batches.push(batch.slice(count, batch.num_rows() - count));
                        return Ok(link.send(PortalSuspended::new())?);
                    }
                }
                portal.held.shrink_to(portal.bytes_without_rows());
                format!("SELECT {sent}")
            }
            Command::Set(name, value) => self.settings.set(name, value).map(|()| "SET".into())?,
            Command::Begin => {
                self.in_transaction = true;
                "BEGIN".into()
            }
            Command::End(tag) => {
                self.in_transaction = false;
                (*tag).into()
            }
            Command::Deallocate(name) => {
                self.statements.retain(|it, _| name.is_some() && it != name);
                "DEALLOCATE".into()
            }
            Command::Discard => {
                (self.statements, self.settings) = Default::default();
                "DISCARD ALL".into()
            }
        };
        Ok(link.send(CommandComplete::new(tag))?)
    }
}
