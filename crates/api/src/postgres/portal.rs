//! Prepared statements and portals. A portal is a statement with its arguments and, once it has run, its rows. A cursor
//! is a portal too.

use super::{
    arguments::Argument,
    commands::Command,
    link::{Failure, STALL_TIMEOUT},
    runner::{Output, Rights, Runner},
};
use crate::{ApiError, Code, buffer::off_network_thread, stream::RowStream};
use arrow_array::RecordBatch;
use arrow_schema::{FieldRef, SchemaRef};
use baton_pg_catalog::Type;
use baton_sql::{BesideJson, Parameter, Rows, pg_catalog::type_of};
use baton_types::{
    ColumnType, Value,
    in_flight::{Reservation, SMALL_BYTES},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicU64},
};
use tokio::time::Instant;

/// What a prepared statement, or a column of its result, takes beside its text.
const ENTRY_BYTES: usize = 256;
/// A row is copied into a message, and that into the output. Escapes can double it on the way.
const ROW_COPIES: usize = 4;

/// What the inferred types of a statement's parameters go by. A change of a table can make them wrong.
pub struct Inference {
    /// The types that the client gave.
    pub declared: Vec<Option<Type>>,
    /// The [`super::runner::Runner::definitions_tag`] at which the inferred ones were last found right.
    pub definitions: AtomicU64,
}

/// A prepared statement.
#[derive(Clone)]
pub struct Statement {
    pub command: Command,
    /// The parameters' types. Until the statement is described, some may be unknown and some missing.
    pub types: Vec<Option<Type>>,
    /// `None` unless some of those types were inferred. The statement shares this with its portals.
    pub inference: Option<Arc<Inference>>,
    /// Whether the client was told those types. It then writes its values by them, so they cannot change unasked.
    pub are_types_told: bool,
    /// The places of the longs that the client was told to send as `numeric`. See [`super::fractions`].
    pub quantities: BTreeSet<usize>,
    /// See [`baton_sql::Places::beside_json`].
    pub beside_json: BTreeMap<usize, BesideJson>,
    /// See [`baton_sql::Places::clocks`].
    pub clocks: BTreeSet<usize>,
    /// See [`baton_sql::Places::words`].
    pub words: BTreeSet<usize>,
    /// The result's columns as the statement was described to the client. Every later result must match them.
    pub promised: Option<SchemaRef>,
    /// The columns as one of its portals was last described. Drivers read the later portals by those too, so a result
    /// that is not described itself must match them. The statement shares this with its portals.
    last_described: Arc<Mutex<Option<(SchemaRef, Reservation)>>>,
    pub bytes: usize,
    /// When it was last parsed or bound.
    pub used_at: Instant,
    _held: Arc<Reservation>,
    /// What it takes of its user's share for prepared statements.
    pub of_share: Option<Arc<[baton_types::Reservation; 2]>>,
}

impl Statement {
    /// Parses `text`. `bytes` is the size of the message that it came in, which is reserved while the statement lives.
    pub fn new(text: &str, types: Vec<Option<Type>>, bytes: usize) -> Result<Self, ApiError> {
        let held = Arc::new(Reservation::new(bytes + ENTRY_BYTES)?);
        let command = off_network_thread(text.len(), || Command::read(text))?;
        Ok(Self {
            command,
            types,
            inference: None,
            are_types_told: false,
            quantities: BTreeSet::new(),
            beside_json: BTreeMap::new(),
            clocks: BTreeSet::new(),
            words: BTreeSet::new(),
            promised: None,
            last_described: Arc::default(),
            bytes,
            used_at: Instant::now(),
            _held: held,
            of_share: None,
        })
    }

    /// A copy of a `DECLARE` for its cursor, which is not bound by what was said of an earlier cursor.
    pub fn for_new_cursor(&self) -> Self {
        Self { last_described: Arc::default(), ..self.clone() }
    }

    pub fn held_bytes(&self) -> usize {
        self._held.bytes()
    }

    /// Notes the parameters that are not read by their types alone.
    pub fn note(&mut self, quantities: BTreeSet<usize>, places: baton_sql::Places) {
        self.quantities.extend(quantities);
        self.beside_json.extend(places.beside_json);
        self.clocks.extend(places.clocks);
        self.words.extend(places.words);
    }

    pub fn told(self) -> Self {
        Self { are_types_told: true, ..self }
    }

    pub fn described(self, types: Vec<Option<Type>>, promised: Option<SchemaRef>) -> Result<Self, ApiError> {
        let schema_bytes = promised.as_ref().map_or(0, schema_bytes);
        let held = Arc::new(Reservation::new(self.bytes + ENTRY_BYTES + schema_bytes + 2 * size_of_val(&types[..]))?);
        Ok(Self { types, promised, _held: held, ..self })
    }
}

fn schema_bytes(schema: &SchemaRef) -> usize {
    schema.fields().iter().map(|field| field.name().len() + ENTRY_BYTES).sum()
}

pub fn bytes_to_send(rows: &Rows) -> usize {
    rows.bytes() + rows.widest_row() * ROW_COPIES
}

/// Whether a client that was told of the columns `told` reads `rows` rightly.
fn has_columns(rows: &Rows, told: &SchemaRef) -> bool {
    let fits = |(place, (field, told)): (usize, (&FieldRef, &FieldRef))| {
        // A null is the same in every type, and some null parameters have none.
        let all_null = || rows.batches.iter().all(|batch| batch.column(place).null_count() == batch.num_rows());
        field.name() == told.name() && (type_of(field) == type_of(told) || all_null())
    };
    rows.schema.fields().len() == told.fields().len()
        && rows.schema.fields().iter().zip(told.fields()).enumerate().all(fits)
}

pub struct Portal {
    pub statement: Statement,
    pub arguments: Vec<Argument>,
    pub formats: Vec<i16>,
    /// Once it has run, the rows not yet sent, with the next batch last.
    rows: Option<Rows>,
    /// The rows after those, until the last has been read.
    rest: Option<RowStream>,
    /// See [`Self::take_rest_of`].
    has_lent_rest: bool,
    /// When it last gave a row.
    read_at: Instant,
    /// Whether its statement is a change that has been started. It is never run again.
    pub has_changed: bool,
    /// The rights that the rows were read with.
    pub rights: Option<Rights>,
    /// The columns as this portal was described to the client.
    described: Option<SchemaRef>,
    /// The memory reserved for the portal's statement and arguments, and for its rows until all have been sent.
    held: Reservation,
    /// When it got its rows, or last had given another [`SMALL_BYTES`] of them. A row now and then is no use.
    pub used_at: Instant,
    /// The average size of its rows, and about the bytes of those that it has given since `used_at`.
    row_bytes: usize,
    given_bytes: usize,
}

impl Portal {
    pub fn new(statement: Statement, arguments: Vec<Argument>, formats: Vec<i16>) -> Result<Self, ApiError> {
        let mut portal = Self {
            statement,
            arguments,
            formats,
            rows: None,
            rest: None,
            has_lent_rest: false,
            read_at: Instant::now(),
            has_changed: false,
            rights: None,
            described: None,
            held: Reservation::default(),
            used_at: Instant::now(),
            row_bytes: 0,
            given_bytes: 0,
        };
        portal.held.grow(portal.bytes_without_rows())?;
        Ok(portal)
    }

    pub fn held_bytes(&self) -> usize {
        self.held.bytes()
    }

    fn bytes_without_rows(&self) -> usize {
        self.statement.bytes + self.arguments.iter().map(Argument::bytes).sum::<usize>()
    }

    /// The schema of the portal's rows, or `None` if it has not run.
    pub fn schema(&self) -> Option<&SchemaRef> {
        self.rows.as_ref().map(|rows| &rows.schema)
    }

    pub fn has_sent_all(&self) -> bool {
        self.rest.is_none() && self.rows.as_ref().is_some_and(|rows| rows.batches.is_empty())
    }

    /// `None` unless the portal was made by `DECLARE`, and otherwise whether it was declared `WITH HOLD`.
    pub fn is_held_cursor(&self) -> Option<bool> {
        if let Command::Declare { is_held, .. } = self.statement.command { Some(is_held) } else { None }
    }

    /// Records that the client is told of these columns.
    pub fn describe(&mut self, schema: &SchemaRef) -> Result<(), ApiError> {
        let held = Reservation::new(schema_bytes(schema))?;
        *self.statement.last_described.lock() = Some((schema.clone(), held));
        self.described = Some(schema.clone());
        Ok(())
    }

    /// Fails unless the rows have the columns that the client has been told, in whichever way.
    pub fn require_described_columns(&self) -> Result<(), Failure> {
        let Statement { promised, last_described, .. } = &self.statement;
        let latest = self.described.clone().or_else(|| Some(last_described.lock().as_ref()?.0.clone()));
        let fits = self.rows.iter().all(|rows| promised.iter().chain(&latest).all(|told| has_columns(rows, told)));
        fits.then_some(()).ok_or(Failure::ChangedColumns)
    }

    /// A string parameter makes text of the numbers beside it in a `CASE` or its like, unless its value spells a number.
    /// A client that asked before it gave the value has been promised text, so it gets those numbers as text.
    /// Likewise it has been promised a double for `DATE_PART($1, t)`, though most fields are longs.
    pub fn as_promised(&self, rows: Rows) -> Rows {
        let Some(told) = self.statement.promised.as_ref().filter(|told| !has_columns(&rows, told)) else { return rows };
        let has_string = |test: fn(&str) -> bool| {
            self.arguments.iter().any(|it| matches!(it, Argument::One(Parameter::Value(Value::String(it))) if test(it)))
        };
        let kind = |place| match told.fields().get(place).map(|it: &FieldRef| type_of(it))? {
            Type::TEXT => has_string(|it| it.trim().parse::<f64>().is_ok()).then_some(ColumnType::String),
            Type::FLOAT8 => has_string(baton_sql::is_time_field).then_some(ColumnType::Double),
            _ => None,
        };
        rows.clone().with_numbers_as(kind).unwrap_or(rows)
    }

    pub fn fill(&mut self, Output { mut rows, rest, rights }: Output) -> Result<(), ApiError> {
        self.held.grow(bytes_to_send(&rows))?;
        self.row_bytes = rows.bytes().div_ceil(rows.count().max(1));
        (self.used_at, self.read_at) = (Instant::now(), Instant::now());
        rows.batches.reverse();
        (self.rows, self.rest, self.rights) = (Some(rows), rest, rights);
        Ok(())
    }

    /// Reads on in a streamed result, until it holds `wanted` rows or all. An error loses none of them.
    pub async fn read_ahead(&mut self, wanted: usize, runner: &mut Runner) -> Result<(), ApiError> {
        let Some(rows) = self.rows.as_ref().filter(|_| self.rest.is_some()) else { return Ok(()) };
        let mut count = rows.count();
        if count >= wanted {
            return Ok(());
        }
        let mut bytes = self.bytes_without_rows() + bytes_to_send(rows);
        loop {
            // If this is refused, the last batch stays uncounted, and no further one is read until it has been counted.
            self.held.grow(bytes.saturating_sub(self.held.bytes()))?;
            if count >= wanted {
                break;
            }
            let Some(batch) = runner.next_batch(&mut self.rest).await? else { break };
            let more = self.as_promised(Rows::exact(batch.schema(), vec![batch]));
            (count, bytes) = (count + more.count(), bytes + bytes_to_send(&more));
            self.rows.as_mut().expect("it has run").batches.splice(..0, more.batches);
        }
        self.held.shrink_to(bytes);
        Ok(())
    }

    /// Takes over the rows that `cursor` has not read yet, for a `FETCH ALL`. The cursor gives an error from now on, unless
    /// it is told that they [have all been sent](Self::note_rest_sent).
    pub fn take_rest_of(&mut self, cursor: &mut Self) {
        let taken = || {
            RowStream::failed(
                Code::Cancelled.because("a FETCH ALL has taken this cursor's rows, and has not ended well"),
            )
        };
        self.rest = cursor.rest.as_mut().map(|rest| std::mem::replace(rest, taken()));
        cursor.has_lent_rest = true;
    }

    pub fn note_rest_sent(&mut self) {
        self.rest.take_if(|_| self.has_lent_rest);
    }

    /// When a streamed result is given up unless more of it is read.
    pub fn expires_at(&self) -> Option<Instant> {
        self.rest.as_ref().filter(|rest| rest.is_open()).map(|_| self.read_at + STALL_TIMEOUT)
    }

    /// Frees the lease and the rows of such a result. To read on is then an error.
    pub fn expire_if_due(&mut self) {
        if self.expires_at().is_some_and(|due| due <= Instant::now())
            && let (Some(rest), Some(rows)) = (&mut self.rest, &mut self.rows)
        {
            let minutes = STALL_TIMEOUT.as_secs() / 60;
            let why = format!("no row of this large result was fetched for {minutes} minutes");
            *rest = RowStream::failed(Code::Cancelled.because(why));
            rows.batches.clear();
            self.held.shrink_to(self.bytes_without_rows());
        }
    }

    /// At most `max_rows` of the next rows, which stay in the portal until they are [skipped](Self::skip).
    pub fn peek(&self, mut max_rows: usize) -> Vec<RecordBatch> {
        let next = |batch: &RecordBatch| {
            let rows = batch.num_rows().min(max_rows);
            let part = (max_rows > 0).then(|| batch.slice(0, rows));
            max_rows -= rows;
            part
        };
        self.rows.iter().flat_map(|rows| rows.batches.iter().rev()).map_while(next).collect()
    }

    /// Moves past at most `max_rows`, and returns how many those were. They count against memory until
    /// [`Self::release_if_sent`].
    pub fn skip(&mut self, max_rows: usize) -> usize {
        let (Some(Rows { batches, .. }), mut skipped) = (&mut self.rows, 0) else { return 0 };
        while let Some(batch) = batches.pop() {
            let rows = batch.num_rows().min(max_rows - skipped);
            skipped += rows;
            if rows < batch.num_rows() {
                batches.push(batch.slice(rows, batch.num_rows() - rows));
                break;
            }
        }
        self.read_at = Instant::now();
        self.given_bytes += skipped * self.row_bytes;
        if self.given_bytes >= SMALL_BYTES {
            (self.used_at, self.given_bytes) = (Instant::now(), 0);
        }
        skipped
    }

    pub fn release_if_sent(&mut self) {
        if self.has_sent_all() {
            self.held.shrink_to(self.bytes_without_rows());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use arrow_array::Int64Array;

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_is_given_up_and_never_looks_whole() {
        let batch = RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from(vec![0; 1_000])) as _)]).unwrap();
        let ((rest, query), rows) = (RowStream::endless(), Rows::exact(batch.schema(), vec![batch]));
        let mut portal =
            Portal::new(Statement::new("SELECT n", Vec::new(), 0).unwrap(), Vec::new(), Vec::new()).unwrap();
        portal.fill(Output { rows, rest: Some(rest), rights: None }).unwrap();
        for (pause, rows) in [(STALL_TIMEOUT * 2 / 3, 1), (STALL_TIMEOUT * 2 / 3, 1), (STALL_TIMEOUT, 0)] {
            tokio::time::sleep(pause).await;
            portal.expire_if_due();
            assert_eq!((portal.skip(1), query.is_closed()), (rows, rows == 0));
        }
        assert_eq!((portal.held_bytes(), portal.has_sent_all(), portal.expires_at()), (0, false, None));
        assert_eq!(portal.rest.unwrap().next().await.unwrap_err().code, Code::Cancelled);
    }
}
