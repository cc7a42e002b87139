//! `FUNNEL`. The rewriter turns its conditions into one long, with a bit for each. A scan computes the call if it can, and
//! otherwise the scan's state does so here.

use crate::{error::invalid, typing::Type};
use baton_scan::Funnels;
use baton_types::scan::Funnel;
use datafusion::{
    arrow::{
        array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, ListArray},
        datatypes::{DataType, Field, FieldRef, Int64Type, TimestampMillisecondType},
    },
    common::ScalarValue,
    error::{DataFusionError, Result},
    logical_expr::{
        Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
        function::{AccumulatorArgs, StateFieldsArgs},
    },
    physical_expr::expressions::Literal,
};
use std::sync::Arc;

/// Its arguments are the interval, the number of steps, the time and the bits.
pub const NAME: &str = "funnel_of_bits";

pub fn aggregate() -> Arc<AggregateUDF> {
    Arc::new(OfBits(Signature::user_defined(Volatility::Immutable)).into())
}

pub fn misuse() -> DataFusionError {
    invalid(format!(
        "FUNNEL takes a constant, positive interval, a time, and 1 to {} conditions, \
        as in FUNNEL(INTERVAL '3' DAY, __time, kind = 'view', kind = 'order')",
        Funnel::MAX_STEPS
    ))
}

/// What a call's first two arguments say. Each is `None` unless it is a literal.
pub fn described_by(interval: Option<&ScalarValue>, steps: Option<&ScalarValue>) -> Option<Funnel> {
    let (ScalarValue::DurationMillisecond(within_ms), ScalarValue::Int64(steps)) = (interval?, steps?) else {
        return None;
    };
    Some(Funnel { steps: (*steps)?.try_into().ok()?, within_ms: (*within_ms)?.try_into().ok()? })
        .filter(Funnel::is_valid)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OfBits(Signature);

impl AggregateUDFImpl for OfBits {
    fn name(&self) -> &str {
        NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        match given {
            [interval, _, time, _] if Type::of(interval).is_interval() && Type::of(time).is_day_or_time() => {
                Ok(vec![interval.clone(), DataType::Int64, time.clone(), DataType::Int64])
            }
            _ => Err(misuse()),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        Ok(0_i64.into())
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![
            Field::new(format!("{}[rows]", arguments.name), DataType::new_list(DataType::Int64, true), true).into(),
        ])
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Groups::new(funnel_of(&arguments)?, 1)))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Groups::new(funnel_of(&arguments)?, 0)))
    }
}

fn funnel_of(arguments: &AccumulatorArgs) -> Result<Funnel> {
    let literal = |place: usize| arguments.exprs[place].downcast_ref::<Literal>().map(Literal::value);
    described_by(literal(0), literal(1)).ok_or_else(misuse)
}

/// The funnel of each group. As a plain accumulator it has one group. A group's state is a list of each row's time and bits in turn.
#[derive(Debug)]
struct Groups {
    funnel: Funnel,
    count: usize,
    each: Funnels,
}

impl Groups {
    fn new(funnel: Funnel, count: usize) -> Self {
        let mut groups = Self { funnel, count, each: Funnels::new(funnel) };
        groups.grow(count);
        groups
    }

    fn grow(&mut self, count: usize) {
        self.count = count;
        self.each.grow(count);
    }

    /// Takes the groups out, and numbers the others from 0.
    fn take(&mut self, emit: EmitTo) -> (Funnels, std::ops::Range<u32>) {
        let (all, taken) = (self.count, if let EmitTo::First(count) = emit { count } else { self.count });
        let Self { each, .. } = std::mem::replace(self, Self::new(self.funnel, all - taken));
        let rest = (taken as u32..all as u32).flat_map(|group| each.rows(group));
        self.each.extend(rest.map(|(group, time, steps)| (group - taken as u32, time, steps)));
        (each, 0..taken as u32)
    }

    fn states(each: &Funnels, groups: std::ops::Range<u32>) -> ArrayRef {
        let state = |group| Some(each.rows(group).flat_map(|(_, time, steps)| [Some(time), Some(steps.into())]));
        Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(groups.map(state)))
    }
}

impl Accumulator for Groups {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, columns, &vec![0; columns[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.each.steps_taken(0).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::try_from_array(&Self::states(&self.each, 0..1), 0)?])
    }

    fn size(&self) -> usize {
        self.each.heap_bytes()
    }
}

impl GroupsAccumulator for Groups {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.grow(count);
        let (times, bits) =
            (columns[2].as_primitive::<TimestampMillisecondType>(), columns[3].as_primitive::<Int64Type>());
        let passes = |row: usize| filter.is_none_or(|it| it.is_valid(row) && it.value(row));
        let rows = times.iter().zip(bits).enumerate().filter(|(row, _)| passes(*row));
        self.each.extend(rows.filter_map(|(row, (time, bits))| Some((groups[row] as u32, time?, bits? as u32))));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.grow(count);
        for (state, &group) in states[0].as_list::<i32>().iter().zip(groups) {
            let rows = state.iter().flat_map(|it| it.as_primitive::<Int64Type>().values().as_chunks().0);
            self.each.extend(rows.map(|&[time, bits]| (group as u32, time, bits as u32)));
        }
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let (each, groups) = self.take(emit);
        Ok(Arc::new(Int64Array::from_iter_values(groups.map(|group| each.steps_taken(group)))))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (each, groups) = self.take(emit);
        Ok(vec![Self::states(&each, groups)])
    }

    fn convert_to_state(&self, columns: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut apart, groups) = (Self::new(self.funnel, 0), Vec::from_iter(0..columns[0].len()));
        GroupsAccumulator::update_batch(&mut apart, columns, &groups, filter, groups.len())?;
        GroupsAccumulator::state(&mut apart, EmitTo::All)
    }

    fn size(&self) -> usize {
        self.each.heap_bytes()
    }
}
