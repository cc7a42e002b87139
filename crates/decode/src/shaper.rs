//! Runs the steps that turn a table's records into rows: decoding, exploding, computing columns and filtering.

use crate::{
    Decoder, MAX_RECORD_BYTES, Schemas,
    arrow::{self, BatchReader},
    cell::{Cell, Input, Provenance},
    formulas::{Formulas, Located},
    ids::{EachId, RowGate, id_of},
    json::JsonDecoder,
    kafka_key::{self, Deletions, KeyEvidence, Run, Values},
    nanos::WithTwins,
    rejection::{Rejection, Result},
    schema,
    selection::Selection,
    stage::Stage,
    value::{Allowance, Text, Value},
    writer::Writer,
};
use arrow_array::RecordBatch;
use baton_segment::{Head, RowBuffer, RowValue, Rows};
use baton_types::{
    Format, KeysShown, Millis, Offset, Partition, SpecError, TIME, TableSpec,
    convert::TimeUnit,
    dedupe::{EventId, IdKey},
    keyed::{RANK_COLUMNS, WITHOUT_VALUE},
    shaping::{Conventions, DeclaredColumn, Decoding, Envelope, EnvelopeField, Origin, PathStep, parse_path},
};

/// Records are staged until they have this many rows, or bytes, and are then evaluated and stored together. More would not
/// stay in the processor's cache.
const BATCH_ROWS: usize = RowBuffer::ROWS;
const BATCH_BYTES: usize = 1 << 20;
/// Further into a record, the processor fetches ahead by itself.
const PREFETCHED_BYTES: usize = 1 << 10;

const FINER_KEY: &str = "a key keeps only milliseconds, and this time is finer; make the key of a string or a long that reads it, \
    or drop the digits with \"as\": \"MILLIS_TO_TIMESTAMP(TIMESTAMP_TO_MILLIS(...))\"";

/// One record to decode, with what is known of it besides its payload.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    /// The record's offset, which is stored if the rows have `__offset`, and from which their draws are derived.
    pub offset: Offset,
    pub payload: &'a [u8],
    /// Kafka's tombstones have none. In Protobuf an empty value is a message, so the payload does not tell.
    pub has_value: bool,
    pub envelope: Option<&'a Envelope>,
    /// The record's rows with a time before this are too old to be stored.
    pub accepted_from: Millis,
}

impl<'a> Record<'a> {
    pub fn of(payload: &'a [u8]) -> Self {
        Self { offset: Offset::default(), payload, has_value: true, envelope: None, accepted_from: Millis::MIN }
    }
}

/// What became of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// `rows` of the record's rows were stored or put to the gate, and `too_old` were too old. The sum is at least one.
    /// Only a table with a key stores rows that are too old, and so counts them in both.
    Kept { rows: u32, too_old: u32 },
    /// The record had no value or nothing to explode, or none of its rows met the `where`.
    Filtered,
    /// None of its rows were stored.
    Rejected(Rejection),
}

impl Outcome {
    pub fn into_result(self) -> Result<()> {
        if let Self::Rejected(rejection) = self { Err(rejection) } else { Ok(()) }
    }
}

/// How a [`Shaper`] tells a record's rows apart, for those who compare what two definitions make of each element.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Numbering {
    /// A row's offset is its record's plus the position of its element.
    Elements,
    /// So it is, and the rows that can be read are added even if another has their record rejected.
    /// An `as` also has a value in spite of an operand that cannot be read, if that is sure to make no difference.
    ReadableElements,
}

/// Turns one table's records into rows. Building one resolves paths and formulas, so reuse it for many records.
pub struct Shaper {
    decoder: Box<dyn Decoder>,
    table: Table,
    /// For a table with a key: what makes a row of a Kafka record without a value.
    deletions: Option<Box<dyn Deletions>>,
}

/// All of a [`Shaper`] that does not depend on the records' format.
pub(crate) struct Table {
    /// One for each declared column, and then one for each twin.
    inputs: Vec<Input>,
    decoding: Decoding,
    /// By input: its position in `Rows`, unless it is not stored as it was read.
    fields: Vec<Option<u32>>,
    selection: Selection,
    from_envelope: Vec<(usize, EnvelopeField)>,
    formulas: Formulas,
    /// `None` if the table has no `__time`.
    time: Option<(Located, String)>,
    /// The columns of the table's key and its version, with their labels. None may be null.
    ranking: Vec<(Located, String)>,
    /// The columns of the key alone.
    key: Vec<Located>,
    /// The twins of [`Conventions::exact_times`], with their columns' names.
    exact_times: Vec<(Located, String)>,
    /// The twin of the version.
    version_nanos: Option<Located>,
    /// The positions of [`RANK_COLUMNS`] in `Rows`, if they are to be filled.
    rank_fields: Option<[usize; 3]>,
    partition: Partition,
    /// While this is set, it gets a hash of each row's key, with the position of the row's record.
    pub noted_keys: Option<Vec<(usize, EventId)>>,
    /// The position of a record's first row.
    first_position: u64,
    stage: Stage,
    accepted: RowBuffer,
    /// If not, all rows of a record have its offset.
    is_numbered: bool,
    /// The key and the columns of the rows' ids, if those are wanted.
    identity: Option<(IdKey, Vec<Located>)>,
    /// By staged row. It is empty without an `identity`.
    ids: Vec<Option<EventId>>,
}

impl Shaper {
    /// Creates a shaper for the records of the table's source. It must be used only with `rows`, or with other `Rows`
    /// that have the same columns. Those columns may be a later definition's. If the source has a registry, `schemas`
    /// must have those that the records name: see [`crate::Registry`].
    pub fn new(spec: &TableSpec, rows: &Rows, schemas: &Schemas) -> std::result::Result<Self, SpecError> {
        let decoder = schema::decoder(&spec.source, schemas, spec.decoding)?;
        let deletions = kafka_key::deletions(spec, rows, schemas)?;
        Ok(Self { decoder, table: Table::new(spec, rows, Provenance::Kafka, spec.decoding)?, deletions })
    }

    /// Creates a shaper for JSON or Arrow batches, whatever the format of the table's source. A column that would come
    /// from Kafka's envelope is read from the field with the column's name.
    pub fn for_files(spec: &TableSpec, rows: &Rows) -> std::result::Result<Self, SpecError> {
        Ok(Self {
            decoder: Box::<JsonDecoder>::default(),
            table: Table::new(spec, rows, Provenance::BuiltinLog, spec.decoding)?,
            deletions: None,
        })
    }

    /// As [`Self::for_files`], for rows that are never rebuilt from a log, and so get the newest decoding. Only the rules
    /// of time zones go by the format of the `cluster`, since its streams and queries do.
    pub fn for_loads(spec: &TableSpec, rows: &Rows, cluster: Format) -> std::result::Result<Self, SpecError> {
        Ok(Self {
            decoder: Box::<JsonDecoder>::default(),
            table: Table::new(spec, rows, Provenance::Load, Decoding::of(cluster))?,
            deletions: None,
        })
    }

    /// Gives each row of a record an offset of its own.
    pub fn numbered(mut self, numbering: Numbering) -> Self {
        self.table.is_numbered = true;
        self.table.stage.spares_other_rows = numbering == Numbering::ReadableElements;
        self.table.stage.is_lazy = numbering == Numbering::ReadableElements;
        self
    }

    /// Tells the gate each row's id, which is a hash of these `columns`. `spec` is the one that the shaper was made for.
    pub fn identifying(mut self, spec: &TableSpec, columns: &[&DeclaredColumn], key: IdKey) -> Self {
        let locate = |column: &&DeclaredColumn| {
            let input = spec.columns.declared().iter().position(|it| it.name == column.name);
            self.table.formulas.locate(input.expect("the definition has the columns of its ids"))
        };
        self.table.identity = Some((key, columns.iter().map(locate).collect()));
        self
    }

    /// Says which of the table's partitions the records are from.
    pub fn in_partition(mut self, partition: Partition) -> Self {
        self.table.set_partition(partition);
        self.deletions.iter_mut().for_each(|it| it.set_partition(partition));
        self
    }

    /// What the records so far have shown, and `spec` has not settled. Their rows may be others once it has.
    pub fn new_conventions(&self, spec: &TableSpec) -> Conventions {
        let Table { inputs, selection, .. } = &self.table;
        if selection.cluster_decoding < Decoding::V0_4_1 {
            return Conventions::default();
        }
        let unit = |(column, input): (&DeclaredColumn, &Input)| Some((column.name.clone(), *input.first_unit.get()?));
        let units = spec.columns.declared().iter().zip(inputs).filter_map(unit).collect();
        Conventions {
            units,
            exact_names: &selection.letters_in_both_cases() - &spec.conventions.exact_names,
            ..Conventions::default()
        }
    }

    /// The paths of the fields that the records so far have had and no column takes, each with how often it came.
    pub fn unread_fields(&self) -> Vec<(String, u64)> {
        self.table.selection.unread.counted()
    }

    /// Goes on after records whose [`KeyEvidence::last`] was this.
    pub fn go_on_from(&mut self, shown: KeysShown) {
        if let Some(deletions) = &mut self.deletions {
            deletions.go_on_from(shown);
        }
    }

    pub fn key_evidence(&self) -> KeyEvidence {
        self.deletions.as_ref().map(|it| it.evidence()).unwrap_or_default()
    }

    /// Adds one record's rows. For many records, [`Self::push_all`] is faster.
    pub fn push(&mut self, rows: &mut Rows, record: Record) -> Outcome {
        let mut only = Outcome::Filtered;
        self.push_all(rows, &[record], |_, outcome| only = outcome);
        only
    }

    /// Adds the records' rows, in order. `report` gets each record's position and outcome.
    pub fn push_all(&mut self, rows: &mut Rows, records: &[Record], report: impl FnMut(usize, Outcome)) {
        self.push_buffered(rows, records, report);
        self.flush(rows);
    }

    /// As [`Self::push_all`], but the last rows reach `rows` only with [`Self::flush`]. It suits records that come singly.
    pub fn push_buffered(&mut self, rows: &mut Rows, records: &[Record], report: impl FnMut(usize, Outcome)) {
        self.push_buffered_until(rows, records, &|| false, None, report);
    }

    /// As [`Self::push_buffered`], but it gives up once `is_late`, which must then stay true. Returns how many of the
    /// records it has taken. The others have left no trace.
    pub fn push_buffered_until(
        &mut self,
        rows: &mut Rows,
        records: &[Record],
        is_late: &dyn Fn() -> bool,
        mut gate: Option<&mut (dyn RowGate + '_)>,
        mut report: impl FnMut(usize, Outcome),
    ) -> usize {
        let Self { decoder, table, deletions } = self;
        let Some(deletions) = deletions else {
            let mut decode = |_, to: &mut Writer| decode_value(decoder.as_mut(), to);
            return table.push_all(rows, records, None, is_late, gate, &mut decode, &mut report);
        };
        let mut taken = 0;
        for run in records.chunk_by(|a, b| a.has_value == b.has_value) {
            let next =
                Run { records: run, is_late, report: &mut |position, outcome| report(taken + position, outcome) };
            let more = if run[0].has_value {
                deletions.push_values(
                    rows,
                    next,
                    Values { table, decoder: decoder.as_mut(), gate: gate.as_deref_mut() },
                )
            } else {
                table.flush(rows);
                deletions.push_deletions(rows, next)
            };
            taken += more;
            if more < run.len() {
                break;
            }
        }
        taken
    }

    /// Appends to `rows` the rows that [`Self::push_buffered`] has held back.
    pub fn flush(&mut self, rows: &mut Rows) {
        self.table.flush(rows);
    }

    /// As [`Self::push_all`], with each of the batch's rows as a record. Structs and maps are objects, and lists arrays.
    pub fn push_batch(
        &mut self,
        rows: &mut Rows,
        batch: &RecordBatch,
        mut report: impl FnMut(usize, Outcome),
    ) -> std::result::Result<(), arrow_schema::ArrowError> {
        let mut reader = BatchReader::new(batch)?;
        let (records, mut decode) =
            (vec![Record::of(&[]); batch.num_rows()], |row, to: &mut Writer| reader.row(row, to));
        self.table.push_all(rows, &records, Some(arrow::ROW_BYTES), &|| false, None, &mut decode, &mut report);
        self.flush(rows);
        Ok(())
    }
}

#[inline]
pub(crate) fn decode_value(decoder: &mut dyn Decoder, to: &mut Writer) -> Result<()> {
    match to.record.len() {
        0..=MAX_RECORD_BYTES => decoder.decode(0, to),
        bytes => Err(Rejection::new(format_args!("the record has {bytes} bytes; the limit is {MAX_RECORD_BYTES}"))),
    }
}

/// Adds one JSON event. It prepares a [`Shaper`] each time, which suits only tests and small tools.
pub fn push_json(rows: &mut Rows, spec: &TableSpec, event: impl AsRef<[u8]>, offset: Offset) -> Result<()> {
    let mut shaper = Shaper::for_files(spec, rows).map_err(Rejection::new)?;
    shaper.push(rows, Record { offset, ..Record::of(event.as_ref()) }).into_result()
}

impl Table {
    /// Patterns of times get the rules of time zones that belong to `zones`.
    fn new(
        spec: &TableSpec,
        rows: &Rows,
        provenance: Provenance,
        zones: Decoding,
    ) -> std::result::Result<Self, SpecError> {
        if spec.has_sql() && spec.formulas.is_empty() {
            return Err(SpecError("the table's as and where have not been compiled".into()));
        }
        let decoding = if provenance == Provenance::Load { Decoding::NEWEST } else { spec.decoding };
        let positions: hashbrown::HashMap<_, _> = rows.fields().iter().map(|it| it.name.as_str()).zip(0..).collect();
        let field_of = |column: &DeclaredColumn| positions.get(column.stored_name()).copied().filter(|_| column.stored);
        let version = spec.rounded_version().filter(|_| zones >= Decoding::V0_4_1).map(|it| &it.name);
        let all = WithTwins::new(spec, spec.conventions.exact_times.iter().chain(version).cloned().collect());
        let (columns, declared) = (&all.columns, spec.columns.declared());
        let formulas = Formulas::bind(&all.formulas, columns, field_of)?;
        let locate_twin = |name: &String| Some(formulas.locate(all.twin_of(name)?));
        let exact_times = spec.conventions.exact_times.iter().filter_map(|it| Some((locate_twin(it)?, it.clone())));
        let (exact_times, version_nanos) = (exact_times.collect(), version.and_then(locate_twin));
        let rank_fields = Vec::from_iter(RANK_COLUMNS.iter().filter_map(|it| positions.get(it).copied()));
        let mut identifying = spec.needed_for(&spec.key.iter().cloned().collect());
        identifying.extend(spec.id_columns().into_iter().map(|it| &*it.name));
        let (mut inputs, mut selection, mut from_envelope) = (Vec::new(), Selection::new(decoding), Vec::new());
        selection.cluster_decoding = zones;
        selection.exact_names.clone_from(&spec.conventions.exact_names);
        for (input, column) in declared.iter().chain(all.originals.iter().map(|it| &declared[*it])).enumerate() {
            let is_computed = column.sql.is_some();
            let origin = match spec.origin_of(column)? {
                Origin::Envelope(_) if provenance != Provenance::Kafka => {
                    Origin::Value(vec![PathStep::Member(column.name.clone())])
                }
                origin => origin,
            };
            inputs.push(Input {
                kind: column.kind,
                decoding,
                provenance,
                format: column.value_format()?.map(|it| it.by(zones)),
                label: column.from.clone().unwrap_or_else(|| spec.field_of(&column.name).into()),
                is_twin: input >= declared.len(),
                twin: all.twin_of(&columns[input].name),
                settled_unit: spec.conventions.units.get(&column.name).copied(),
                first_unit: Default::default(),
                identifies: identifying.contains(&*column.name),
            });
            match origin {
                _ if is_computed && !formulas.read(input) => {}
                Origin::Value(path) => selection.add_input(&path, input, &inputs[input]),
                Origin::Envelope(field) => from_envelope.push((input, field)),
            }
        }
        for path in &spec.source.key_value_lists {
            selection.add_key_value_list(&parse_path(path)?);
        }
        if let Some(path) = spec.exploded_path()? {
            selection.explode(&path);
        }
        let field_as_read = |column: &DeclaredColumn| Some(field_of(column).filter(|_| column.sql.is_none())? as u32);
        let fields = columns.iter().map(field_as_read).collect();
        let time = columns.iter().position(|it| it.name == TIME);
        let time = time.map(|time| (formulas.locate(time), inputs[time].label.clone()));
        let table = Self {
            inputs,
            decoding,
            fields,
            selection,
            from_envelope,
            formulas,
            time,
            ranking: Vec::new(),
            key: Vec::new(),
            exact_times,
            version_nanos,
            rank_fields: rank_fields.try_into().ok().filter(|_| zones >= Decoding::V0_4_1),
            partition: Partition(0),
            noted_keys: None,
            first_position: 0,
            stage: Stage::default(),
            accepted: RowBuffer::for_rows(rows),
            is_numbered: false,
            identity: None,
            ids: Vec::new(),
        };
        Ok(table.ranking_like(spec, spec))
    }

    /// Requires those columns of the key and the version of `keyed` that are among those of its `own` definition.
    fn ranking_like(mut self, keyed: &TableSpec, own: &TableSpec) -> Self {
        let ranks = |it: &DeclaredColumn| keyed.key.iter().chain(&keyed.version).any(|name| name == it.stored_name());
        let columns = own.columns.declared().iter().enumerate().filter(|(_, it)| it.stored && ranks(it));
        let of_key = columns.clone().filter(|(_, it)| keyed.key.iter().any(|name| name == it.stored_name()));
        self.key = of_key.map(|(input, _)| self.formulas.locate(input)).collect();
        self.ranking = columns.map(|(input, column)| (self.formulas.locate(input), column.name.clone())).collect();
        self
    }

    /// Makes the rows of a `keyed` table's records without a value, by the definition `of_keys`.
    pub(crate) fn of_kafka_keys(
        keyed: &TableSpec,
        of_keys: &TableSpec,
        rows: &Rows,
    ) -> std::result::Result<Self, SpecError> {
        let table = Self::new(of_keys, rows, Provenance::Kafka, keyed.decoding)?.ranking_like(keyed, of_keys);
        Ok(Self { first_position: WITHOUT_VALUE as u64, ..table })
    }

    pub(crate) fn set_partition(&mut self, partition: Partition) {
        self.partition = partition;
    }

    /// The offset and a hash of the key of each row that the records give. It stores nothing.
    pub(crate) fn keys_of(
        &mut self,
        rows: &mut Rows,
        records: &[Record],
        decode: &mut dyn FnMut(usize, &mut Writer) -> Result<()>,
    ) -> Vec<(Offset, EventId)> {
        let (mut keys, identity) = (Vec::new(), self.identity.replace((IdKey::default(), self.key.clone())));
        let mut note = EachId(|offset, key| keys.push((offset, key)));
        self.push_all(rows, records, None, &|| false, Some(&mut note), decode, &mut |_, _| {});
        self.identity = identity;
        self.ids.clear();
        keys
    }

    /// `decode` is given a record's position. `record_bytes` stands for the size of records that have no payload.
    #[expect(clippy::too_many_arguments)]
    pub(crate) fn push_all(
        &mut self,
        rows: &mut Rows,
        records: &[Record],
        record_bytes: Option<usize>,
        is_late: &dyn Fn() -> bool,
        mut gate: Option<&mut (dyn RowGate + '_)>,
        decode: &mut dyn FnMut(usize, &mut Writer) -> Result<()>,
        report: &mut dyn FnMut(usize, Outcome),
    ) -> usize {
        let mut first = 0;
        while first < records.len() {
            self.stage.clear();
            let (mut bytes, mut letters) = (0, Vec::new());
            for (position, record) in records.iter().enumerate().skip(first) {
                // The records were fetched up to a second ago, by another thread.
                let later = records.get(position + 2).map_or(&[][..], |it| it.payload);
                (0..later.len().min(PREFETCHED_BYTES)).step_by(64).for_each(|at| baton_segment::prefetch(later, at));
                let allowance = Allowance::of(record_bytes.unwrap_or(record.payload.len()), self.inputs.len());
                self.stage_record(record, allowance, |to| decode(position, to));
                while let Some(letter) = self.selection.letters_of_record.get_mut().pop_first() {
                    letters.push((position - first, letter));
                }
                bytes += record.payload.len();
                if self.stage.records.len().max(self.stage.rows.len()) >= BATCH_ROWS
                    || bytes + self.stage.scratch.len() >= BATCH_BYTES
                {
                    break;
                }
            }
            let staged = &records[first..first + self.stage.records.len()];
            if !self.formulas.is_empty() {
                self.formulas.apply(&mut self.stage, &self.inputs, &|position| staged[position].payload, is_late);
                if is_late() {
                    break;
                }
            }
            if let Some(gate) = &gate {
                self.identify(staged);
                gate.prefetch(&self.ids);
            }
            let mut letters = letters.into_iter().peekable();
            for (position, record) in staged.iter().enumerate() {
                let accepted = self.accept(rows, position, record, gate.as_deref_mut());
                while let Some((_, letter)) = letters.next_if(|it| it.0 == position) {
                    if accepted.is_ok() {
                        self.selection.accept_letter(letter);
                    }
                }
                report(first + position, accepted.unwrap_or_else(Outcome::Rejected));
            }
            self.note_keys(staged, first);
            first += staged.len();
            if self.accepted.rows() >= BATCH_ROWS || self.stage.scratch.len() >= BATCH_BYTES {
                self.flush(rows);
            }
        }
        first
    }

    /// Computes the ids of the staged rows.
    fn identify(&mut self, records: &[Record]) {
        let Self { identity: Some((key, columns)), ids, stage, formulas, exact_times, .. } = self else { return };
        ids.clear();
        ids.extend(stage.rows.iter().enumerate().map(|(row, staged)| {
            let cells = columns.iter().map(|column| formulas.cell(stage, row, *column));
            let cells = cells.chain(nanos_if_any(exact_times, formulas, stage, row));
            id_of(*key, cells, records[staged.record].payload, &stage.scratch)
        }));
    }

    /// `first` is the position of the first of the staged `records`.
    fn note_keys(&mut self, records: &[Record], first: usize) {
        let Self { noted_keys: Some(noted), key, stage, formulas, exact_times, .. } = self else { return };
        noted.extend(stage.rows.iter().enumerate().filter(|(_, it)| !it.is_filtered).filter_map(|(row, staged)| {
            let cells = key.iter().map(|column| formulas.cell(stage, row, *column));
            let cells = cells.chain(nanos_if_any(exact_times, formulas, stage, row));
            Some((
                first + staged.record,
                id_of(IdKey::default(), cells, records[staged.record].payload, &stage.scratch)?,
            ))
        }));
    }

    pub(crate) fn flush(&mut self, rows: &mut Rows) {
        // Texts are read fastest if there are some bytes after each.
        self.stage.scratch.extend([0; Head::BYTES]);
        rows.append(&mut self.accepted, &self.stage.scratch);
        self.stage.scratch.clear();
    }

    #[inline]
    fn stage_record(&mut self, record: &Record, allowance: Allowance, decode: impl FnOnce(&mut Writer) -> Result<()>) {
        let Self { inputs, selection, stage, from_envelope, .. } = self;
        if !record.has_value && self.decoding >= Decoding::V0_3_1 {
            return stage.add_record_without_rows(allowance);
        }
        let first_cell = stage.cells.len();
        let mut to = Writer { record: record.payload, selection, inputs, stage, allowance };
        for (input, field) in from_envelope {
            if let Some(value) = record.envelope.and_then(|it| envelope_value(it, field, &mut to.stage.scratch)) {
                let converted = inputs[*input].convert(&[value], &[], &mut to.stage.scratch);
                to.add_cell(*input, converted);
            }
        }
        let read = decode(&mut to).and_then(|()| selection.refuse_other_case());
        stage.end_record(first_cell, read, selection.exploded_depths() > 0, allowance);
    }

    /// Accepts all the rows of the staged record at `position`, or none, unless the stage spares the readable ones. They
    /// are to be appended to those that are `stored`.
    #[inline(never)]
    fn accept(
        &mut self,
        stored: &mut Rows,
        position: usize,
        record: &Record,
        mut gate: Option<&mut (dyn RowGate + '_)>,
    ) -> Result<Outcome> {
        self.stage.records[position].rejection.take().map_or(Ok(()), Err)?;
        let mut checked = self.stage.records[position].spared_from.take().map_or(Ok(()), Err);
        let record_at = self.stage.scratch.len() as u32;
        self.stage.scratch.extend_from_slice(record.payload);
        let (to, stage, staged) = (&mut self.accepted, &self.stage, self.stage.records[position].rows.clone());
        let kept = staged.clone().filter(|row| !stage.rows[*row].is_filtered);
        let needed = |row, (value, label): &(Located, String)| match self.formulas.cell(stage, row, *value) {
            Cell::Null | Cell::Fault(_) => Err(Rejection::new("missing").within(label)),
            cell => Ok(cell),
        };
        let is_too_old = |row| -> Result<bool> {
            self.ranking.iter().try_for_each(|column| needed(row, column).map(drop))?;
            for (twin, name) in self.exact_times.iter().filter(|_| !self.key.is_empty()) {
                if matches!(self.formulas.cell(stage, row, *twin), Cell::Long(1..)) {
                    return Err(Rejection::new(FINER_KEY).within(name));
                }
            }
            let time = self.time.as_ref().map(|time| needed(row, time)).transpose()?;
            // The row of a record without a value has no time of its own.
            Ok(self.first_position != WITHOUT_VALUE as u64
                && matches!(time, Some(Cell::Long(time)) if time < record.accepted_from)
                || record.accepted_from == Millis::MAX)
        };
        let check = |row| {
            let read = stage.cells_of(row).iter().filter(|(input, _)| !stage.is_lazy || self.fields[*input].is_some());
            let mut cells = read.copied().chain(self.formulas.stored_cells(row));
            match cells.find(|it| matches!(it.1, Cell::Fault(_))) {
                Some((_, Cell::Fault(fault))) => Err(stage.faults[fault].clone()),
                _ => is_too_old(row).map(drop),
            }
        };
        if staged.len() > 1 || !stage.faults.is_empty() {
            checked = checked.and_then(|()| kept.clone().try_for_each(check));
            if !stage.spares_other_rows {
                checked.clone()?;
            }
        }
        stored.make_room(to.rows() + staged.len()).map_err(Rejection::new)?;
        let value_of = |cell| match cell {
            Cell::Null | Cell::Fault(_) => RowValue::Null,
            Cell::Long(long) => RowValue::Long(long),
            Cell::Double(double) => RowValue::Double(double),
            Cell::Text(text) => RowValue::Text(text.in_scratch(record_at)),
        };
        let (mut rows, mut too_old) = (0, 0);
        for row in kept.filter(|row| checked.is_ok() || check(*row).is_ok()) {
            if is_too_old(row)? {
                too_old += 1;
                // However old a change's time is, it replaces its key's row, unless its offset was skipped.
                if self.ranking.is_empty() || record.accepted_from == Millis::MAX {
                    continue;
                }
            }
            rows += 1;
            if gate.as_mut().is_some_and(|gate| !gate.admits(record.offset, self.ids.get(row).copied().flatten())) {
                continue;
            }
            if to.rows() == RowBuffer::ROWS {
                stored.append(to, &stage.scratch);
            }
            for (input, cell) in stage.cells_of(row) {
                if let Some(field) = self.fields[*input] {
                    to.set(field as usize, value_of(*cell));
                }
            }
            for (field, cell) in self.formulas.stored_cells(row) {
                to.set(field, value_of(cell));
            }
            if let Some([nanos, logged_at, partition]) = self.rank_fields {
                if let Some(twin) = self.version_nanos {
                    to.set(nanos, value_of(self.formulas.cell(stage, row, twin)));
                }
                if let Some(time @ 1..) = record.envelope.and_then(|it| it.timestamp) {
                    to.set(logged_at, RowValue::Long(time));
                    to.set(partition, RowValue::Long(self.partition.0.into()));
                }
            }
            let element = (row - staged.start) as u64;
            to.end_row(
                Offset(record.offset.0 + if self.is_numbered { element } else { 0 }),
                self.first_position + element,
            );
        }
        checked.map(|()| if rows + too_old == 0 { Outcome::Filtered } else { Outcome::Kept { rows, too_old } })
    }
}

/// What these `twins` add to a staged row's id. That is nothing if all its times are whole milliseconds.
fn nanos_if_any(
    twins: &[(Located, String)],
    formulas: &Formulas,
    stage: &Stage,
    row: usize,
) -> impl Iterator<Item = Cell> {
    let nanos =
        twins.iter().map(move |(twin, _)| if let Cell::Long(it) = formulas.cell(stage, row, *twin) { it } else { 0 });
    let has_any = nanos.clone().any(|it| it != 0);
    nanos.filter(move |_| has_any).map(Cell::Long)
}

/// Of a header that is given twice, the last counts.
fn envelope_value(envelope: &Envelope, field: &EnvelopeField, scratch: &mut Vec<u8>) -> Option<Value> {
    let bytes = match field {
        EnvelopeField::Timestamp => return Some(Value::Time(envelope.timestamp?, TimeUnit::Milli)),
        EnvelopeField::Topic => return Some(Value::String(Text::copied(envelope.topic.as_bytes(), scratch))),
        EnvelopeField::Key => &envelope.key,
        EnvelopeField::Header(wanted) => &envelope.headers.iter().rfind(|(name, _)| name == wanted)?.1,
    };
    Some(Value::Bytes(Text::copied(bytes.as_ref()?, scratch)))
}
