//! One client's session: the simple and the extended query protocols, prepared statements, portals and cursors.

mod perform;
mod transaction;

use super::{
    arguments::{self, Argument},
    commands::{Command, Sql},
    fractions::{self, LastFractions},
    idle::{IdleWatch, TokenWatch},
    link::{DATA_ROW, Failure, Link},
    portal::{Inference, Portal, Statement},
    runner::{Output, Runner},
    tokens,
    values::{self, Cells},
};
use crate::{ApiError, Code, buffer::off_network_thread};
use arrow_schema::SchemaRef;
use baton_pg_catalog::Type;
use baton_sql::{BesideJson, Description, Parameter, Rows};
use baton_types::time_text::without_offset;
use baton_types::{Value, in_flight};
use futures::future::OptionFuture;
use pgwire::messages::{
    PgWireFrontendMessage as Front,
    data::{NoData, ParameterDescription},
    extendedquery::{Bind, BindComplete, CloseComplete, Parse, ParseComplete, PortalSuspended},
    response::{CommandComplete, EmptyQueryResponse, ReadyForQuery},
    startup::ParameterStatus,
};
use std::{
    borrow::Cow,
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use transaction::{State, Transaction};

const MAX_STATEMENTS: usize = 1_000;
/// The limit on the total size of a session's prepared statements.
const MAX_STATEMENT_BYTES: usize = 16 << 20;
/// So much of them is outside the user's share, so that no other session can keep this one from preparing a few.
const OWN_STATEMENT_BYTES: usize = 16 << 10;
/// The users' shares are parts of the memory for requests divided by this.
const STATEMENTS_IN_MEMORY: usize = 3;
/// The limit on a session's open portals. It is low because each portal may hold a whole result.
const MAX_PORTALS: usize = 8;

/// How long a broker that is stopping waits for the next message of a request that has begun.
const REST_OF_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long a broker that is stopping begins further changes of a batch. It must answer within 10 s.
const LAST_CHANGE_AFTER: Duration = Duration::from_secs(5);

const CHANGES_STAY: &str = "The transaction's earlier changes stay, since each statement takes effect at once";

/// The name of a statement or a portal. `None` is the protocol's unnamed one.
type Name = Option<String>;

pub struct Session {
    runner: Runner,
    statements: BTreeMap<Name, Statement>,
    portals: BTreeMap<Name, Portal>,
    transaction: Transaction,
    /// When the session saw that its broker is stopping.
    stopping_since: Option<Instant>,
    last_fractions: LastFractions,
    /// The portal that has run for its description, with nothing flushed or executed since. To execute it is part of the
    /// same request, so its rights need no second look at the catalog's head.
    just_run: Option<Name>,
    /// The statement that has just been parsed, if its parameters have no types yet.
    just_parsed: Option<Name>,
    /// The time zone and the `default_transaction_read_only` that the client was last told of.
    reported: Option<(Option<baton_types::Zone>, bool)>,
}

fn unknown_statement(name: &Name) -> ApiError {
    Code::NotFound.because(format!("there is no prepared statement {:?}", name.as_deref().unwrap_or_default()))
}

impl Session {
    pub fn new(runner: Runner) -> Self {
        Self {
            runner,
            statements: BTreeMap::new(),
            portals: BTreeMap::new(),
            transaction: Transaction::default(),
            stopping_since: None,
            last_fractions: LastFractions::default(),
            just_run: None,
            just_parsed: None,
            reported: None,
        }
    }

    /// Sends `ReadyForQuery`, after reporting the settings if one has changed.
    pub fn ready(&mut self, link: &mut Link) -> io::Result<()> {
        if self.transaction.state == State::Implicit {
            self.end_transaction();
        }
        let settings = &self.runner.settings.current;
        let current = (settings.zone, settings.default_read_only);
        if self.reported.replace(current) != Some(current) {
            settings
                .reported()
                .try_for_each(|(name, value)| link.send(ParameterStatus::new(name.into(), value.into())))?;
        }
        link.send(ReadyForQuery::new(self.transaction.status()))
    }

    fn end_transaction(&mut self) {
        self.transaction = Transaction::default();
        self.portals.retain(|_, portal| portal.is_held_cursor() == Some(true));
        self.runner.settings.end_transaction();
    }

    /// When each prepared statement and portal was last used, and about its memory.
    fn held(&self) -> Vec<(Instant, usize)> {
        let statements = self.statements.values().map(|statement| (statement.used_at, statement.bytes));
        statements.chain(self.portals.values().map(|portal| (portal.used_at, portal.held_bytes()))).collect()
    }

    /// Waits for the next message, or ends the session if it has kept its memory from others for too long, or its token has ended.
    async fn receive(&mut self, link: &mut Link, watch: &mut IdleWatch, token: &mut TokenWatch) -> io::Result<Front> {
        let why =
            "this session's cursors or statements were idle for over a minute, and held memory that others needed";
        let refusal = {
            let mut message = std::pin::pin!(link.receive());
            loop {
                let expiry = self.portals.values().filter_map(Portal::expires_at).min();
                tokio::select! {
                    biased;
                    () = watch.until_in_the_way(|| self.held(), in_flight::refusals) => break Code::Overloaded.because(why),
                    refusal = token.until_ended(&self.runner.service, &self.runner.client.credential) => break refusal,
                    Some(()) = OptionFuture::from(expiry.map(sleep_until)) => {}
                    message = &mut message => return message,
                }
                self.portals.values_mut().for_each(Portal::expire_if_due);
            }
        };
        (self.statements, self.portals) = Default::default();
        link.hang_up(&refusal).await
    }

    pub async fn serve_messages(mut self, mut link: Link, stop: CancellationToken) -> io::Result<()> {
        // After an error, messages are skipped up to the next `Sync`.
        let mut skipping = false;
        let (mut watch, mut token) = (IdleWatch::new(), TokenWatch::new());
        let _cancellations = self.runner.service.registry.watch(&self.runner.query(""), &self.runner.cancellation);
        let mut is_within_turn = false;
        loop {
            let stopped = async {
                stop.cancelled().await;
                if is_within_turn {
                    sleep(REST_OF_REQUEST_TIMEOUT).await;
                }
            };
            let message = tokio::select! {
                biased;
                () = stopped => return link.flush().await,
                message = self.receive(&mut link, &mut watch, &mut token) => message?,
            };
            if stop.is_cancelled() {
                self.stopping_since.get_or_insert_with(Instant::now);
            }
            if !is_within_turn {
                self.runner.cancellation.reset();
            }
            let ends_turn = matches!(message, Front::Sync(_) | Front::Query(_));
            let flushes = ends_turn || matches!(message, Front::Flush(_));
            // The session ends, so that a pool connects again with a new token. A `Sync` only ends what ran before.
            if !matches!(message, Front::Sync(_) | Front::Terminate(_))
                && let Err(expired) = self.runner.client.credential.require_unexpired()
            {
                return link.hang_up(&expired).await;
            }
            let outcome = match message {
                Front::Terminate(_) => break,
                _ if skipping => Ok(()),
                message => self.handle(message, &mut link).await,
            };
            // Those of a statement that has failed must not be taken for the next one's.
            self.runner.stale.clear();
            self.runner.at_grain.clear();
            if let Err(failure) = &outcome {
                self.transaction.fail(&mut self.runner.settings);
                if self.transaction.state == State::Implicit {
                    self.undo_cursors(0);
                }
                self.report(failure, &mut link)?;
            }
            is_within_turn = !ends_turn;
            skipping = (skipping || outcome.is_err()) && !ends_turn;
            if ends_turn {
                self.ready(&mut link)?;
            }
            if flushes {
                self.just_run = None;
            }
            if flushes || outcome.is_err() { link.flush().await? } else { link.flush_if_full().await? }
        }
        Ok(())
    }

    fn report(&self, failure: &Failure, link: &mut Link) -> io::Result<()> {
        // Drivers take some errors to mean that the whole transaction was undone, and send it again without a word.
        let has_changes = self.transaction.changes > 0;
        match failure {
            Failure::Statement(error) if has_changes => {
                let code = if error.code == Code::NotFound { Code::Conflict } else { error.code };
                link.fail(&code.because(format!("{error}. {CHANGES_STAY}")), "ERROR")
            }
            Failure::ChangedColumns if has_changes => {
                let why = format!("the types of a prepared statement have changed; prepare it again. {CHANGES_STAY}");
                link.fail(&Code::Conflict.because(why), "ERROR")
            }
            Failure::ChangedColumns => {
                link.fail_for_changed_columns(self.runner.client.cuts_fractions.then_some(fractions::HINT))
            }
            Failure::Statement(error) => link.fail(error, "ERROR"),
            Failure::ReadOnly(tag) => link.fail_as_read_only(tag),
            Failure::NoPortal(name) => link.fail_for_lack_of_portal(name),
            Failure::InFailedTransaction => link.fail_in_failed_transaction(),
            Failure::Connection(error) => Err(error.kind().into()),
        }
    }

    /// Must pass before a command is prepared, described or run.
    fn admit(&self, command: &Command) -> Result<(), Failure> {
        match self.transaction.state {
            _ if command.ends_failure() => Ok(()),
            State::Failed => Err(Failure::InFailedTransaction),
            _ => Ok(self.runner.cancellation.check()?),
        }
    }

    async fn handle(&mut self, message: Front, link: &mut Link) -> Result<(), Failure> {
        link.require_utf8()?;
        self.runner.started = Instant::now();
        let just_parsed = self.just_parsed.take_if(|_| !matches!(message, Front::Flush(_)));
        match message {
            Front::Query(query) => self.simple(&query.query, link).await?,
            Front::Parse(parse) => self.parse(parse).map(|()| link.send(ParseComplete::new()))??,
            Front::Bind(bind) => {
                link.unless_disconnected(self.bind(bind)).await?.map(|()| link.send(BindComplete::new()))??
            }
            Front::Describe(it) if it.target_type == b'S' => {
                let statement = link.unless_disconnected(self.resolve(&it.name, true)).await??;
                let statement = statement.told();
                let told = fractions::with_numerics(&statement.types, &statement.quantities);
                link.send(ParameterDescription::new(told.iter().flatten().map(|it| it.id()).collect()))?;
                match &statement.promised {
                    Some(schema) => link.send(values::describe(schema, &[]))?,
                    None => link.send(NoData::new())?,
                }
                self.keep(it.name, statement)?;
            }
            Front::Describe(it) => {
                let mut portal = self.take_portal(&it.name)?;
                self.just_run = portal.schema().is_none().then(|| it.name.clone());
                if !self.describe(&mut portal, link).await? {
                    link.send(NoData::new())?;
                }
                self.portals.insert(it.name, portal);
            }
            Front::Execute(it) => {
                let mut portal = self.take_portal(&it.name)?;
                if self.just_run.take().as_ref() != Some(&it.name)
                    && let Some(rights) = portal.rights
                {
                    link.unless_disconnected(self.runner.require_current(rights)).await??;
                }
                let max_rows = usize::try_from(it.max_rows).ok().filter(|rows| *rows > 0).unwrap_or(usize::MAX);
                self.execute(&mut portal, max_rows, link).await?;
                self.portals.entry(it.name).or_insert(portal);
            }
            Front::Close(it) => {
                if it.target_type == b'S' {
                    drop(self.statements.remove(&it.name))
                } else {
                    drop(self.portals.remove(&it.name))
                }
                link.send(CloseComplete::new())?;
            }
            // A driver that waits for the reply to `Parse` expects a wrong statement to fail here, and not at its `Bind`.
            Front::Sync(_) if let Some(name) = just_parsed => {
                if let Err(failure) = link.unless_disconnected(self.resolve(&name, true)).await? {
                    self.statements.remove(&name);
                    return Err(failure);
                }
            }
            Front::Sync(_) | Front::Flush(_) => {}
            _ => return Err(io::Error::from(io::ErrorKind::InvalidData).into()),
        }
        Ok(())
    }

    async fn simple(&mut self, text: &str, link: &mut Link) -> Result<(), Failure> {
        let mut texts = tokens::statements(text);
        let mut next_text = || off_network_thread(text.len(), || texts.next());
        let mut next = Some(next_text().unwrap_or(""));
        while let Some(text) = next {
            if let Err(expired) = self.runner.client.credential.require_unexpired() {
                return Ok(link.hang_up(&expired).await?);
            }
            self.runner.started = Instant::now();
            let mut portal = Portal::new(Statement::new(text, Vec::new(), text.len())?, Vec::new(), Vec::new())?;
            if let Command::Fetch { cursor, .. } = &portal.statement.command {
                portal.formats = self.cursor(cursor)?.formats.clone();
            }
            self.describe(&mut portal, link).await?;
            self.execute(&mut portal, usize::MAX, link).await?;
            link.flush_if_full().await?;
            next = next_text();
        }
        Ok(())
    }

    fn parse(&mut self, Parse { name, query, type_oids, .. }: Parse) -> Result<(), Failure> {
        self.statements.remove(&name);
        let types = type_oids.into_iter().map(arguments::declared_type).collect::<Result<Vec<_>, _>>()?;
        let bytes = query.len() + name.as_ref().map_or(0, String::len) + size_of_val(&types[..]);
        let held: usize = self.statements.values().map(|statement| statement.bytes).sum();
        if self.statements.len() >= MAX_STATEMENTS || held + bytes > MAX_STATEMENT_BYTES {
            return Err(Code::TooLarge.because("this session has too many prepared statements; close some").into());
        }
        let lacks_types = types.contains(&None) || query.contains(&format!("${}", types.len() + 1));
        let statement = Statement::new(&query, types, bytes)?;
        self.admit(&statement.command)?;
        self.keep(name.clone(), statement)?;
        self.just_parsed = lacks_types.then_some(name);
        Ok(())
    }

    /// Small reservations may take the last of the memory for requests, so the statements of all a user's sessions have a share.
    fn keep(&mut self, name: Name, mut statement: Statement) -> Result<(), ApiError> {
        let bytes = statement.held_bytes();
        if let Some(limit) = in_flight::limit().filter(|_| bytes <= in_flight::SMALL_BYTES)
            && let others = self.statements.values().take_while(|_| name.is_some()).map(Statement::held_bytes)
            && bytes + others.sum::<usize>() > OWN_STATEMENT_BYTES
        {
            let Runner { service, client, .. } = &self.runner;
            let share = service.statement_shares.of(client.credential.name(), (limit / STATEMENTS_IN_MEMORY) as u64);
            let full = || Code::Overloaded.because("sessions hold too many prepared statements; close some of yours");
            statement.of_share = Some(share.try_reserve(bytes as u64).ok_or_else(full)?.into());
        }
        self.statements.insert(name, statement);
        Ok(())
    }

    fn take_portal(&mut self, name: &Name) -> Result<Portal, Failure> {
        self.portals.remove(name).ok_or_else(|| Failure::NoPortal(name.clone().unwrap_or_default()))
    }

    fn cursor(&self, name: &str) -> Result<&Portal, Failure> {
        self.portals.get(&Some(name.into())).ok_or_else(|| Failure::NoPortal(name.into()))
    }

    fn add_portal(&mut self, name: Name, portal: Portal) -> Result<(), ApiError> {
        self.portals.remove(&name);
        // Drivers are late in closing the portals that they have read to the end, so those are evicted to make room.
        if self.portals.len() >= MAX_PORTALS {
            self.portals.retain(|_, portal| !portal.has_sent_all() || portal.is_held_cursor().is_some());
        }
        if self.portals.len() >= MAX_PORTALS {
            return Err(Code::TooLarge.because("this session has too many open results; close some"));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// The query whose rows are the command's reply.
    fn query_of<'a>(&self, command: &'a Command) -> Result<Option<Cow<'a, Sql>>, ApiError> {
        Ok(match command {
            Command::Query(sql) => Some(Cow::Borrowed(sql)),
            Command::Show(name) => {
                let value = Value::String(self.runner.settings.current.get(name)?);
                Some(Cow::Owned(Sql::new(&format!("SELECT {value} AS {name}"))))
            }
            _ => None,
        })
    }

    /// Returns the named statement with its parameters' types and its result's columns filled in. Types that were
    /// inferred before are inferred again if they `may_change`.
    async fn resolve(&self, name: &Name, may_change: bool) -> Result<Statement, Failure> {
        let statement = self.statements.get(name).ok_or_else(|| unknown_statement(name))?;
        self.admit(&statement.command)?;
        let (mut statement, definitions) = (statement.clone(), self.runner.definitions_tag());
        if let Some(inference) = statement.inference.take_if(|_| may_change) {
            statement.types.clone_from(&inference.declared);
            statement.quantities.clear();
            statement.beside_json.clear();
            statement.clocks.clear();
            statement.words.clear();
        }
        let mut noted = (Default::default(), Default::default());
        let (types, promised) = match (&statement.command, self.query_of(&statement.command)?) {
            (_, Some(sql)) => {
                let Description { mut schema, parameters, long_quantities, places, .. } =
                    self.runner.describe(&sql, &statement.types).await?;
                if let Some(widened) = self.last_fractions.widen(&sql, &parameters)
                    && let Ok(description) = self.runner.describe(&sql, &widened).await
                {
                    schema = description.schema;
                }
                noted = (long_quantities, places);
                (parameters, Some(schema))
            }
            (Command::Declare { query, .. } | Command::Copy(query, _) | Command::Change(_, Some(query)), _) => {
                let description = self.runner.describe(query, &statement.types).await?;
                noted = (description.long_quantities, description.places);
                (description.parameters, None)
            }
            (Command::Fetch { cursor, .. }, _) => (Vec::new(), self.cursor(cursor)?.schema().cloned()),
            _ => (statement.types.iter().map(|it| it.or(Some(Type::TEXT))).collect(), None),
        };
        statement.note(noted.0, noted.1);
        if statement.inference.is_none() && statement.command.sql().is_some() && types != statement.types {
            let inference = Inference { declared: statement.types.clone(), definitions: definitions.into() };
            statement.inference = Some(Arc::new(inference));
        }
        Ok(statement.described(types, promised)?)
    }

    /// Fails if a table has changed so that the statement's parameters would now get other types. A time that was read
    /// as a date would silently select other rows. This must follow a read of the catalog's head, as a query makes.
    async fn require_same_types(&self, statement: &Statement) -> Result<(), Failure> {
        let (Some(inference), Some(sql)) = (&statement.inference, statement.command.sql()) else { return Ok(()) };
        let definitions = self.runner.definitions_tag();
        if inference.definitions.load(Relaxed) != definitions {
            if self.runner.describe(sql, &inference.declared).await?.parameters != statement.types {
                return Err(Failure::ChangedColumns);
            }
            inference.definitions.store(definitions, Relaxed);
        }
        Ok(())
    }

    async fn bind(&mut self, bind: Bind) -> Result<(), Failure> {
        let name = &bind.statement_name;
        let Statement { types, promised, quantities, used_at, inference, are_types_told, .. } =
            self.statements.get_mut(name).ok_or_else(|| unknown_statement(name))?;
        *used_at = Instant::now();
        let may_change = !*are_types_told;
        let is_outdated = |it: &Arc<Inference>| it.definitions.load(Relaxed) != self.runner.definitions_tag();
        let is_inferred_again = may_change && inference.as_ref().is_some_and(is_outdated);
        if types.len() < bind.parameters.len() || types.contains(&None) || is_inferred_again {
            // The client is not told what is found now, so what it was told before stays.
            let mut told = (promised.clone(), quantities.clone());
            let mut resolved = self.resolve(name, may_change).await?;
            // In text, a whole number is written alike for both types.
            let is_text = |place: &&usize| may_change && !values::is_binary(&bind.parameter_format_codes, **place);
            told.1.extend(resolved.quantities.iter().filter(is_text));
            (resolved.promised, resolved.quantities) = told;
            self.keep(name.clone(), resolved)?;
        }
        let (statement, zone) = (self.statements[name].clone(), self.runner.zone());
        // Drivers send a list of strings as text without a type, such as `{a,b}`. Functions of arrays also take a string,
        // so only the value can tell that a list is meant.
        let is_list = |bytes: &Option<bytes::Bytes>| bytes.as_ref().is_some_and(|it| it.starts_with(b"{"));
        let may_be_lists = match statement.command.sql().filter(|_| bind.parameters.iter().any(is_list)) {
            Some(sql) => off_network_thread(sql.text.len(), || arguments::arguments_of_array_functions(&sql.text)),
            None => Default::default(),
        };
        let argument = |(place, bytes): (usize, &Option<bytes::Bytes>)| {
            let is_binary = values::is_binary(&bind.parameter_format_codes, place);
            if let Some(uses) = statement.beside_json.get(&place)
                && let Some(digits) = bytes.as_deref().filter(|it| fractions::is_json_number(it))
            {
                return match uses {
                    BesideJson::Always => fractions::read_quantity(Some(digits), Some(Type::INT8), false),
                    BesideJson::Sometimes => {
                        Ok(Argument::One(Parameter::Untyped(String::from_utf8_lossy(digits).into())))
                    }
                };
            }
            if statement.clocks.contains(&place)
                && !is_binary
                && let Some(clock) = bytes.as_deref().and_then(|it| without_offset(str::from_utf8(it).ok()?))
            {
                return Argument::read(Some(clock.as_bytes()), Type::TIMESTAMP, false, zone);
            }
            if statement.quantities.contains(&place) {
                return fractions::read_quantity(bytes.as_deref(), statement.types[place], is_binary);
            }
            let kind = match statement.types.get(place).copied().flatten().unwrap_or(Type::TEXT) {
                Type::TEXT if !is_binary && is_list(bytes) && may_be_lists.contains(&place) => Type::TEXT.array(),
                kind => kind,
            };
            Argument::read(bytes.as_deref(), kind, is_binary, zone)
        };
        let converts_zones = statement.command.sql().is_some_and(|it| it.converts_zones);
        let argument = |(place, bytes): (usize, &Option<bytes::Bytes>)| match argument((place, bytes)) {
            Err(_) if statement.words.contains(&place) && !values::is_binary(&bind.parameter_format_codes, place) => {
                Argument::read(bytes.as_deref(), Type::TEXT, false, zone)
            }
            Ok(read) if converts_zones => Ok(match statement.types.get(place).copied().flatten() {
                Some(Type::TIMESTAMPTZ) => read.into_instant(),
                Some(Type::TIMESTAMP) => read.into_clock(),
                _ => read,
            }),
            read => read,
        };
        let bytes = bind.parameters.iter().flatten().map(|it| it.len()).sum();
        let arguments =
            off_network_thread(bytes, || arguments::within_limit(bind.parameters.iter().enumerate().map(argument)))?;
        if let Some(sql) = statement.command.sql().filter(|_| !statement.quantities.is_empty()) {
            self.last_fractions = LastFractions::among(sql, &statement.quantities, &arguments);
        }
        Ok(self.add_portal(bind.portal_name, Portal::new(statement, arguments, bind.result_column_format_codes)?)?)
    }

    /// Tells the client the portal's columns, and returns whether it has any. A `FETCH` takes no rows for that.
    async fn describe(&mut self, portal: &mut Portal, link: &mut Link) -> Result<bool, Failure> {
        self.admit(&portal.statement.command)?;
        let schema = match &portal.statement.command {
            Command::Fetch { cursor, .. } if portal.schema().is_none() => {
                link.unless_disconnected(self.run_cursor(cursor)).await??.schema().cloned()
            }
            _ => link.unless_disconnected(self.run_query(portal)).await?.map(|()| portal.schema().cloned())?,
        };
        let Some(schema) = schema else { return Ok(false) };
        portal.describe(&schema)?;
        link.send(values::describe(&schema, &portal.formats))?;
        self.runner.send_notices(link)?;
        Ok(true)
    }

    /// Computes the portal's rows, unless its statement gives none or it has already run, and checks their columns.
    async fn run(&mut self, portal: &mut Portal) -> Result<(), Failure> {
        let (cursor, max_rows) = match &portal.statement.command {
            Command::Fetch { cursor, rows } if portal.schema().is_none() => {
                // `FETCH ALL` holds no more rows than its cursor did, since it takes the stream over.
                (self.open_cursor(cursor, if *rows == usize::MAX { 1 } else { *rows }).await?, *rows)
            }
            _ => {
                self.run_query(portal).await?;
                return portal.require_described_columns();
            }
        };
        let schema = cursor.schema().expect("an open cursor has run").clone();
        portal.fill(Output { rows: Rows::exact(schema, cursor.peek(max_rows)), rest: None, rights: cursor.rights })?;
        portal.require_described_columns()?;
        // The cursor moves last, so that a fetch which is refused can be sent again.
        cursor.skip(max_rows);
        if max_rows == usize::MAX {
            portal.take_rest_of(cursor);
        }
        cursor.release_if_sent();
        Ok(())
    }

    async fn run_query(&mut self, portal: &mut Portal) -> Result<(), Failure> {
        let Some(sql) = self.query_of(&portal.statement.command)?.filter(|_| portal.schema().is_none()) else {
            return Ok(());
        };
        let output = self.runner.run(&sql, &portal.arguments).await?;
        self.require_same_types(&portal.statement).await?;
        Ok(portal.fill(Output { rows: portal.as_promised(output.rows), ..output })?)
    }

    /// Returns a cursor with its rows. It may also be a portal that was bound and has not run.
    async fn run_cursor(&mut self, name: &str) -> Result<&mut Portal, Failure> {
        let mut cursor = self.take_portal(&Some(name.into()))?;
        self.run_query(&mut cursor).await?;
        if cursor.schema().is_none() {
            return Err(Failure::NoPortal(name.into()));
        }
        Ok(self.portals.entry(Some(name.into())).or_insert(cursor))
    }

    /// Returns a cursor whose next rows the client may have. It holds as many as are `wanted`, or all that are left.
    async fn open_cursor(&mut self, name: &str, wanted: usize) -> Result<&mut Portal, Failure> {
        if let Some(rights) = self.cursor(name)?.rights {
            self.runner.require_current(rights).await?;
        }
        self.run_cursor(name).await?;
        let cursor = self.portals.get_mut(&Some(name.into())).expect("it has just run");
        cursor.read_ahead(wanted, &mut self.runner).await?;
        cursor.require_described_columns().map(|()| cursor)
    }

    async fn execute(&mut self, portal: &mut Portal, max_rows: usize, link: &mut Link) -> Result<(), Failure> {
        self.admit(&portal.statement.command)?;
        link.unless_disconnected(self.run(portal)).await??;
        self.runner.send_notices(link)?;
        let Some(schema) = portal.schema().cloned() else {
            let tag = self.perform(portal, link).await?;
            self.runner.send_notices(link)?;
            return match tag {
                Some(tag) => Ok(link.send(CommandComplete::new(tag))?),
                None => Ok(link.send(EmptyQueryResponse::new())?),
            };
        };
        let outcome = self.send_rows(portal, schema, max_rows, link).await;
        if let (Err(_), Command::Fetch { cursor, .. }) = (&outcome, &portal.statement.command) {
            // The cursor has moved past rows that its client has not got.
            self.portals.remove(&Some(cursor.clone()));
        }
        outcome
    }

    async fn send_rows(
        &mut self,
        portal: &mut Portal,
        schema: SchemaRef,
        max_rows: usize,
        link: &mut Link,
    ) -> Result<(), Failure> {
        let mut sent = 0;
        loop {
            for batch in &portal.peek(max_rows - sent) {
                portal.rights.into_iter().try_for_each(|rights| self.runner.require_unchanged(rights))?;
                let cells = Cells::new(&schema, batch, &portal.formats, self.runner.zone());
                link.send_rows(DATA_ROW, batch.num_rows(), |row, out| cells.write_row(row, out)).await?;
            }
            sent += portal.skip(max_rows - sent);
            if sent == max_rows || portal.has_sent_all() {
                break;
            }
            Box::pin(link.unless_disconnected(portal.read_ahead(1, &mut self.runner))).await??;
            portal.require_described_columns()?;
            self.runner.send_notices(link)?;
        }
        if !portal.has_sent_all() {
            return Ok(link.send(PortalSuspended::new())?);
        }
        portal.release_if_sent();
        if let Command::Fetch { cursor, rows: usize::MAX } = &portal.statement.command {
            self.portals.get_mut(&Some(cursor.clone())).into_iter().for_each(Portal::note_rest_sent);
        }
        let verb = if matches!(portal.statement.command, Command::Fetch { .. }) { "FETCH" } else { "SELECT" };
        Ok(link.send(CommandComplete::new(format!("{verb} {sent}")))?)
    }

    /// [`Self::require_same_types`], for a statement that must be checked before it runs.
    async fn require_current_types(&self, statement: &Statement, link: &mut Link) -> Result<(), Failure> {
        if statement.inference.is_some() {
            self.runner.identify().await?;
            link.unless_disconnected(self.require_same_types(statement)).await??;
        }
        Ok(())
    }
}
