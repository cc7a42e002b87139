//! The events that are there before any stream starts.

use super::{Event, Field};
use arrow_array::{ArrayRef, Int64Array, RecordBatch, TimestampMillisecondArray, builder::StringBuilder};
use baton_types::{Interval, Millis, TIME};
use parquet::{
    arrow::ArrowWriter,
    file::properties::{EnabledStatistics, WriterProperties},
};
use serde::{Deserialize, Serialize};
use std::{fs::File, ops::Range, path::Path, sync::Arc};

const BATCH_ROWS: usize = 8_192;

/// `rows` events, evenly spaced over `[from, to)`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct History {
    pub seed: u64,
    pub rows: u64,
    /// Unless this is 1, the rows are a sample of so many times as many events.
    pub one_in: u32,
    pub from: Millis,
    pub to: Millis,
}

impl History {
    pub fn is_sampled(&self) -> bool {
        self.one_in > 1
    }

    /// With the events that its sample leaves out.
    pub fn events_per_ms(&self) -> f64 {
        self.rows as f64 * f64::from(self.one_in) / (self.to - self.from) as f64
    }

    /// The time of these rows, up to the next row.
    pub fn time_of(&self, numbers: Range<u64>) -> Interval {
        Interval::new(self.time(numbers.start), self.time(numbers.end).max(self.time(numbers.end - 1) + 1))
    }

    pub fn time(&self, number: u64) -> Millis {
        self.from + (u128::from(number) * (self.to - self.from) as u128 / u128::from(self.rows)) as Millis
    }

    /// How many of the events bear a time before `time`.
    pub fn count_before(&self, time: Millis) -> u64 {
        let since = (time.clamp(self.from, self.to) - self.from) as u128;
        (since * u128::from(self.rows)).div_ceil((self.to - self.from).max(1) as u128) as u64
    }

    pub fn batch(&self, numbers: Range<u64>) -> RecordBatch {
        let (times, events): (Vec<_>, Vec<_>) =
            numbers.map(|number| (self.time(number), Event::new(self.seed, number))).unzip();
        let time: ArrayRef = Arc::new(TimestampMillisecondArray::from(times));
        let fields = Field::ALL.map(|field| (field.name(), column(field, &events)));
        RecordBatch::try_from_iter([(TIME, time)].into_iter().chain(fields)).expect("the columns are equally long")
    }

    /// Writes those events as a Parquet file that `baton load` takes.
    pub fn write_parquet(&self, numbers: Range<u64>, path: &Path) -> anyhow::Result<()> {
        let properties = WriterProperties::builder().set_statistics_enabled(EnabledStatistics::None).build();
        let mut writer = ArrowWriter::try_new(File::create(path)?, self.batch(0..0).schema(), Some(properties))?;
        for first in numbers.clone().step_by(BATCH_ROWS) {
            writer.write(&self.batch(first..numbers.end.min(first + BATCH_ROWS as u64)))?;
        }
        writer.close()?;
        Ok(())
    }
}

fn column(field: Field, events: &[Event]) -> ArrayRef {
    let values = events.iter().map(|event| event.get(field));
    if !field.is_string() {
        return Arc::new(Int64Array::from_iter_values(values.map(i64::from)));
    }
    let (mut strings, mut text) = (StringBuilder::new(), String::new());
    for value in values {
        text.clear();
        field.push_text(value, &mut text);
        strings.append_value(&text);
    }
    Arc::new(strings.finish())
}
