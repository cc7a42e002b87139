//! Well-known messages that a scalar column reads as one value. A path or a `json` column sees their fields.

use crate::{
    avro::scaled_decimal,
    rejection::{Rejection, Result},
    value::{Text, Value},
};
use baton_types::{ColumnType, convert::TimeUnit};

#[derive(Clone, Copy)]
pub enum Scalar {
    Duration,
    Date,
    Decimal,
}

impl Scalar {
    pub fn named(full_name: &str) -> Option<Self> {
        match full_name {
            "google.protobuf.Duration" => Some(Self::Duration),
            "google.type.Date" => Some(Self::Date),
            "confluent.type.Decimal" => Some(Self::Decimal),
            _ => None,
        }
    }

    /// The value for a column of this `kind`. `numbers` are those of the fields 1 to 3, and `bytes` those of the first.
    pub fn value(self, kind: ColumnType, numbers: [i64; 3], bytes: &[u8], scratch: &mut Vec<u8>) -> Result<Value> {
        Ok(match (self, numbers) {
            (Self::Duration, [seconds, nanos, _]) => {
                let nanos = i128::from(seconds) * 1_000_000_000 + i128::from(nanos as i32);
                if kind == ColumnType::Long {
                    let nanos =
                        nanos.try_into().map_err(|_| Rejection::expected("a duration whose nanoseconds fit a long"))?;
                    return Ok(Value::Time(nanos, TimeUnit::Nano));
                }
                let digits = scaled_decimal(&nanos.to_be_bytes(), 9)?;
                let seconds = digits.trim_end_matches('0').trim_end_matches('.');
                match kind {
                    ColumnType::Double => Value::Decimal(Text::displayed(seconds, scratch)),
                    _ => Value::String(Text::displayed(format_args!("{seconds}s"), scratch)),
                }
            }
            (Self::Date, [year, month, day]) => {
                Value::String(Text::displayed(format_args!("{year:04}-{month:02}-{day:02}"), scratch))
            }
            (Self::Decimal, [_, _, scale]) => {
                Value::Decimal(Text::displayed(scaled_decimal(bytes, (scale as i32).into())?, scratch))
            }
        })
    }
}
