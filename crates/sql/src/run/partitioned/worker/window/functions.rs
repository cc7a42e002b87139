//! The common window functions, for all partitions at once. Each gives its column in the order of the operator's input.

use super::order::Order;
use crate::run::direct::evaluate as evaluate_expression;
use datafusion::{
    arrow::{
        array::{
            Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanBufferBuilder, PrimitiveArray, RecordBatch,
            make_comparator,
        },
        compute::{SortOptions, is_not_null, kernels::zip::zip, take},
        datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, UInt32Type, UInt64Type},
    },
    common::ScalarValue,
    error::Result,
    logical_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits},
    physical_expr::{
        PhysicalExpr,
        expressions::Literal,
        window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, WindowExpr},
    },
    physical_plan::windows::WindowUDFExpr,
};
use std::{ops::Range, sync::Arc};

/// Where a row is.
struct Place {
    position: usize,
    partition: Range<usize>,
    /// The rows that tie with it, if that was asked for.
    peers: Range<usize>,
}

/// One end of a frame.
#[derive(Clone, Copy, PartialEq)]
enum Edge {
    Partition,
    Peers,
    /// So many rows after the current one.
    Row(isize),
}

#[derive(Clone, Copy)]
struct Frame(Edge, Edge);

impl Frame {
    fn of(frame: &WindowFrame) -> Option<Self> {
        let rows = |count: &u64| i32::try_from(*count).ok().map(|it| it as isize);
        let edge = |bound: &WindowFrameBound| match (frame.units == WindowFrameUnits::Rows, bound) {
            _ if bound.is_unbounded() => Some(Edge::Partition),
            (false, WindowFrameBound::CurrentRow) => Some(Edge::Peers),
            (true, WindowFrameBound::CurrentRow) => Some(Edge::Row(0)),
            (true, WindowFrameBound::Preceding(ScalarValue::UInt64(Some(count)))) => Some(Edge::Row(-rows(count)?)),
            (true, WindowFrameBound::Following(ScalarValue::UInt64(Some(count)))) => Some(Edge::Row(rows(count)?)),
            _ => None,
        };
        Some(Self(edge(&frame.start_bound)?, edge(&frame.end_bound)?))
    }

    /// `value` is given the positions of each row's frame, in order.
    fn map<T: ArrowPrimitiveType>(
        self,
        order: &Order,
        mut value: impl FnMut(Range<usize>) -> Option<T::Native>,
    ) -> PrimitiveArray<T> {
        for_each_row(order, self.0 == Edge::Peers || self.1 == Edge::Peers, |Place { position, partition, peers }| {
            let near = |rows| position.saturating_add_signed(rows).clamp(partition.start, partition.end);
            let ends = |edge| match edge {
                Edge::Partition => partition.clone(),
                Edge::Peers => peers.clone(),
                Edge::Row(rows) => near(rows)..near(rows + 1),
            };
            let start = ends(self.0).start;
            value(start..ends(self.1).end.max(start))
        })
    }

    /// For a frame that starts with its partition: `add`s each row with a value to a state, and `finish`es that for each frame.
    fn fold<T: ArrowPrimitiveType, State: Copy>(
        self,
        (order, values): (&Order, &ArrayRef),
        add: impl Fn(Option<State>, usize) -> State,
        finish: impl Fn(State) -> T::Native,
    ) -> PrimitiveArray<T> {
        let (nulls, mut added, mut state) = (values.logical_nulls(), 0..0, None);
        self.map(order, |frame| {
            if frame.start != added.start {
                (added, state) = (frame.start..frame.start, None);
            }
            for row in (added.end..frame.end).map(|position| order.row(position)) {
                if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                    state = Some(add(state, row));
                }
            }
            added.end = frame.end;
            state.map(&finish)
        })
    }
}

fn for_each_row<T: ArrowPrimitiveType>(
    order: &Order,
    needs_peers: bool,
    mut value: impl FnMut(&Place) -> Option<T::Native>,
) -> PrimitiveArray<T> {
    let rows = order.rows.len();
    let (mut values, mut valid) = (vec![T::Native::default(); rows], BooleanBufferBuilder::new(rows));
    valid.append_n(rows, true);
    for partition in order.partitions() {
        let mut place = Place { position: 0, peers: partition.start..partition.start, partition: partition.clone() };
        for position in partition.clone() {
            place.position = position;
            if needs_peers && position == place.peers.end {
                place.peers = order.peers(position..partition.end);
            }
            match value(&place) {
                Some(value) => values[order.row(position)] = value,
                None => valid.set_bit(order.row(position), false),
            }
        }
    }
    PrimitiveArray::new(values.into(), Some(valid.finish().into()))
}

/// `None` if the function is not a common one.
pub fn evaluate(function: &dyn WindowExpr, rows: &RecordBatch, order: &Order) -> Result<Option<ArrayRef>> {
    let (frame, any) = (Frame::of(function.get_window_frame()), function.as_any());
    if let Some(call) = any.downcast_ref::<StandardWindowExpr>() {
        let call = call.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>();
        return call
            .filter(|it| !it.ignore_nulls() && !it.is_reversed())
            .map_or(Ok(None), |it| of_position(it, frame, rows, order));
    }
    let growing = any.downcast_ref::<PlainAggregateWindowExpr>().map(|it| it.get_aggregate_expr());
    let call = growing.or(any.downcast_ref::<SlidingAggregateWindowExpr>().map(|it| it.get_aggregate_expr()));
    Ok(match (call, frame, &function.expressions()[..]) {
        (Some(call), Some(frame), [argument]) if !call.is_distinct() => {
            aggregate(call.fun().name(), call.field().data_type(), &evaluate_expression(argument, rows)?, frame, order)
        }
        _ => None,
    })
}

fn constant(argument: &Arc<dyn PhysicalExpr>) -> Option<&ScalarValue> {
    argument.downcast_ref::<Literal>().map(Literal::value)
}

fn of_position(
    call: &WindowUDFExpr,
    frame: Option<Frame>,
    rows: &RecordBatch,
    order: &Order,
) -> Result<Option<ArrayRef>> {
    let number = |position: usize, place: &Place| Some((position - place.partition.start + 1) as u64);
    let row = |position: Option<usize>| position.map(|it| order.row(it) as u32);
    let values = || evaluate_expression(&call.args()[0], rows);
    let constants: Option<Vec<_>> = call.args().iter().skip(1).map(constant).collect();
    Ok(Some(match (call.fun().name(), frame, constants.as_deref()) {
        ("row_number", ..) => Arc::new(for_each_row::<UInt64Type>(order, false, |it| number(it.position, it))),
        ("rank", ..) => Arc::new(for_each_row::<UInt64Type>(order, true, |it| number(it.peers.start, it))),
        ("dense_rank", ..) => {
            let mut rank = 0;
            Arc::new(for_each_row::<UInt64Type>(order, true, |it| {
                rank =
                    if it.position == it.partition.start { 1 } else { rank + u64::from(it.position == it.peers.start) };
                Some(rank)
            }))
        }
        ("first_value", Some(frame), _) => take(&values()?, &frame.map::<UInt32Type>(order, |it| row(it.min())), None)?,
        ("last_value", Some(frame), _) => take(&values()?, &frame.map::<UInt32Type>(order, |it| row(it.max())), None)?,
        (name @ ("lag" | "lead"), _, Some(constants)) => {
            let offset = match constants.first() {
                None => 1,
                Some(ScalarValue::Int64(Some(offset))) if let Ok(offset) = i32::try_from(*offset) => offset as isize,
                Some(_) => return Ok(None),
            };
            let offset = if name == "lag" { -offset } else { offset };
            let neighbour =
                |it: &Place| row(it.position.checked_add_signed(offset).filter(|at| it.partition.contains(at)));
            let neighbours = for_each_row::<UInt32Type>(order, false, neighbour);
            let shifted = take(&values()?, &neighbours, None)?;
            match constants.get(1).filter(|default| !default.is_null()) {
                _ if shifted.data_type().is_null() => return Ok(None),
                Some(default) => {
                    zip(&is_not_null(&neighbours)?, &shifted, &default.cast_to(shifted.data_type())?.to_scalar()?)?
                }
                None => shifted,
            }
        }
        _ => return Ok(None),
    }))
}

/// For each position, and for the end, the sum of `value` over the rows before it that are not null.
fn sums_before<T: Copy + Default + std::ops::AddAssign>(
    order: &Order,
    values: &ArrayRef,
    value: impl Fn(usize) -> T,
) -> Vec<T> {
    let (nulls, mut sum) = (values.logical_nulls(), T::default());
    let add = |&row: &u32| {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row as usize)) {
            sum += value(row as usize);
        }
        sum
    };
    std::iter::once(T::default()).chain(order.rows.values().iter().map(add)).collect()
}

fn aggregate(name: &str, result: &DataType, values: &ArrayRef, frame: Frame, order: &Order) -> Option<ArrayRef> {
    Some(match (name, values.data_type(), frame.0) {
        ("count", ..) => {
            let counts = sums_before(order, values, |_| 1);
            Arc::new(frame.map::<Int64Type>(order, |it| Some(counts[it.end] - counts[it.start])))
        }
        // These were longs, so no sum of them overflows.
        ("sum", &crate::optimizer::exact::WIDE_INTEGER, _) => {
            let wide = values.as_primitive::<Decimal128Type>().values();
            let (counts, sums) = (sums_before(order, values, |_| 1_u32), sums_before(order, values, |row| wide[row]));
            let sum = |it: Range<usize>| (counts[it.end] > counts[it.start]).then(|| sums[it.end] - sums[it.start]);
            Arc::new(frame.map::<Decimal128Type>(order, sum).with_data_type(result.clone()))
        }
        ("sum" | "avg", DataType::Float64, Edge::Partition) => {
            let (doubles, is_sum) = (values.as_primitive::<Float64Type>().values(), name == "sum");
            let add = |so_far: Option<(f64, f64)>, row: usize| {
                let (sum, count) = so_far.unwrap_or_default();
                (sum + doubles[row], count + 1.0)
            };
            Arc::new(frame.fold::<Float64Type, _>(
                (order, values),
                add,
                |(sum, count)| if is_sum { sum } else { sum / count },
            ))
        }
        ("min" | "max", kind, Edge::Partition) if kind == result && !kind.is_nested() => {
            let compare = make_comparator(values, values, SortOptions::new(name == "max", false)).ok()?;
            let better = |best: Option<usize>, row| best.filter(|best| compare(*best, row).is_le()).unwrap_or(row);
            take(values, &frame.fold::<UInt32Type, _>((order, values), better, |row| row as u32), None).ok()?
        }
        _ => return None,
    })
}
