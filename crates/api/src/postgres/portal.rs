//! Prepared statements and portals. A portal is a statement with its arguments and, once it has run, its rows. A cursor
//! is a portal too.

use super::{arguments::Argument, commands::Command};
use crate::{ApiError, Code, buffer::off_network_thread};
use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use baton_pg_catalog::Type;
use baton_sql::{Rows, pg_catalog::type_of};
use baton_types::in_flight::Reservation;
use std::sync::Arc;

/// What a prepared statement, or a column of its result, takes beside its text.
const ENTRY_BYTES: usize = 256;
/// A row is copied into a message, and that into the output. Escapes can double it on the way.
pub const ROW_COPIES: usize = 4;

/// A prepared statement.
#[derive(Clone)]
pub struct Statement {
    pub command: Command,
    /// The parameters' types. Until the statement is described, some may be unknown and some missing.
    pub types: Vec<Option<Type>>,
    /// The result's columns as they were described to the client. A later result must match them.
    pub promised: Option<SchemaRef>,
    pub bytes: usize,
    _held: Arc<Reservation>,
}

impl Statement {
    /// Parses `text`. `bytes` is the size of the message that it came in, which is reserved while the statement lives.
    pub fn new(text: &str, types: Vec<Option<Type>>, bytes: usize) -> Result<Self, ApiError> {
        let held = Arc::new(Reservation::new(bytes + ENTRY_BYTES)?);
        let command = off_network_thread(text.len(), || Command::read(text))?;
        Ok(Self { command, types, promised: None, bytes, _held: held })
    }

    pub fn described(self, types: Vec<Option<Type>>, promised: Option<SchemaRef>) -> Result<Self, ApiError> {
        let fields = promised.iter().flat_map(|schema| schema.fields());
        let schema_bytes: usize = fields.map(|field| field.name().len() + ENTRY_BYTES).sum();
        let held = Arc::new(Reservation::new(self.bytes + ENTRY_BYTES + schema_bytes + size_of_val(&types[..]))?);
        Ok(Self { types, promised, _held: held, ..self })
    }
}

pub struct Portal {
    pub statement: Statement,
    pub arguments: Vec<Argument>,
    pub formats: Vec<i16>,
    /// Once it has run, the rows not yet sent, with the next batch last. The result is whole before its first row is sent.
    rows: Option<Rows>,
    /// The memory reserved for the portal's statement and arguments, and for its rows until all have been sent.
    held: Reservation,
}

impl Portal {
    pub fn new(statement: Statement, arguments: Vec<Argument>, formats: Vec<i16>) -> Result<Self, ApiError> {
        let mut portal = Self { statement, arguments, formats, rows: None, held: Reservation::default() };
        portal.held.grow(portal.bytes_without_rows())?;
        Ok(portal)
    }

    fn bytes_without_rows(&self) -> usize {
        self.statement.bytes + self.arguments.iter().map(Argument::bytes).sum::<usize>()
    }

    /// The schema of the portal's rows, or `None` if it has not run.
    pub fn schema(&self) -> Option<&SchemaRef> {
        self.rows.as_ref().map(|rows| &rows.schema)
    }

    pub fn has_sent_all(&self) -> bool {
        self.rows.as_ref().is_some_and(|rows| rows.batches.is_empty())
    }

    /// `None` unless the portal was made by `DECLARE`, and otherwise whether it was declared `WITH HOLD`.
    pub fn is_held_cursor(&self) -> Option<bool> {
        if let Command::Declare { is_held, .. } = self.statement.command { Some(is_held) } else { None }
    }

    pub fn fill(&mut self, mut rows: Rows) -> Result<(), ApiError> {
        // A null parameter has no type, so a column of only nulls may differ from the type that was described.
        let is_promised = |(place, field): (usize, &arrow_schema::FieldRef)| {
            let all_null = || rows.batches.iter().all(|batch| batch.column(place).null_count() == batch.num_rows());
            rows.schema.fields().get(place).is_some_and(|it| type_of(it) == type_of(field) || all_null())
        };
        if self.statement.promised.as_ref().is_some_and(|promised| {
            promised.fields().len() != rows.schema.fields().len()
                || !promised.fields().iter().enumerate().all(is_promised)
        }) {
            return Err(Code::Unsupported.because("the result's columns have changed; prepare the statement again"));
        }
        self.held.grow(rows.bytes())?;
        self.held.grow(rows.widest_row() * ROW_COPIES)?;
        rows.batches.reverse();
        self.rows = Some(rows);
        Ok(())
    }

    /// Takes at most `max_rows` of the next rows. They count against memory until [`Self::release_if_sent`].
    pub fn take(&mut self, mut max_rows: usize) -> Vec<RecordBatch> {
        let (Some(Rows { batches, .. }), mut taken) = (&mut self.rows, Vec::new()) else { return Vec::new() };
        while let Some(batch) = batches.pop() {
            if batch.num_rows() > max_rows {
                taken.push(batch.slice(0, max_rows));
                batches.push(batch.slice(max_rows, batch.num_rows() - max_rows));
                break;
            }
            max_rows -= batch.num_rows();
            taken.push(batch);
        }
        taken
    }

    pub fn release_if_sent(&mut self) {
        if self.has_sent_all() {
            self.held.shrink_to(self.bytes_without_rows());
        }
    }
}
