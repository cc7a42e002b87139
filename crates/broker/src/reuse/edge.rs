//! Edges that are read before a window slides to them.

use super::update::{Cached, Derived, Sources, Update};
use crate::{gather::Reader, strategy::Strategy};
use baton_scan::{Cells, Panel, Partial};
use baton_types::{Interval, Millis, QueryError};

/// One read serves up to so many slides.
const STEPS_READ_TOGETHER: Millis = 10;

/// The edge that a window will have after its next slide.
pub(super) struct PrefetchedEdge {
    /// It can be merged only with parts that were read in the same way.
    pub strategy: Strategy,
    pub partial: Cached<Partial>,
}

impl PrefetchedEdge {
    /// `None` if it cannot be read in this way.
    pub async fn read(reader: &Reader<'_>, interval: Interval, strategy: Strategy) -> Result<Option<Self>, QueryError> {
        let update = Update::anew(interval, reader);
        if update.needs_correction() && !strategy.is_whole() {
            return Ok(None);
        }
        let steps = Update::read_all([update], reader, &strategy).await?;
        let Some(step) = steps.into_iter().flatten().next() else { return Ok(None) };
        let (effort, reserved) = (step.effort(), reader.reservation());
        let merge = move || {
            let partial = step.apply(None, &mut Derived::default(), &strategy.scan, &reserved)?;
            Ok(partial.map(|it| Self { strategy, partial: it.lean() }))
        };
        reader.work(effort, merge).await
    }

    pub fn interval(&self) -> Interval {
        self.partial.interval
    }

    pub fn bytes(&self) -> usize {
        self.partial.value.heap_bytes()
    }
}

/// An edge whose first steps are kept apart, so that it gives the edges of several slides.
pub(super) struct SteppedEdge {
    /// Its interval is that of the whole edge. It has the cells of the time before `rest`.
    steps: Cached<Cells>,
    panel: Panel,
    rest: PrefetchedEdge,
}

impl SteppedEdge {
    /// Whether reading `edge` in steps would save reads.
    pub fn is_worthwhile(edge: Interval, step: Millis) -> bool {
        edge.from % step == 0 && edge.to % step == 0 && Self::stepped_part(edge, step).length() > 2 * step
    }

    /// It is counted back from the anchor, so different windows need their next one at different times.
    fn stepped_part(edge: Interval, step: Millis) -> Interval {
        Interval::new(edge.from, edge.from + (edge.length() - 1) % (STEPS_READ_TOGETHER * step) + 1)
    }

    /// `None` if it cannot be read in this way. It must be [worthwhile](Self::is_worthwhile).
    pub async fn read(
        reader: &Reader<'_>,
        edge: Interval,
        step: Millis,
        strategy: Strategy,
    ) -> Result<Option<Self>, QueryError> {
        let Some((by_step, panel)) = Panel::in_steps(reader.scan, step).filter(|_| strategy.can_be_whole()) else {
            return Ok(None);
        };
        let (scan, first) = (by_step.scan.clone(), Self::stepped_part(edge, step));
        let mut in_steps = reader.for_scan(&scan);
        in_steps.shape = reader.shape;
        let steps = PrefetchedEdge::read(&in_steps, first, Strategy::whole(&scan));
        let rest = PrefetchedEdge::read(reader, Interval::new(first.to, edge.to), strategy);
        let (Some(steps), Some(rest)) = futures::future::try_join(steps, rest).await? else { return Ok(None) };
        let value = reader.work(steps.bytes(), move || Cells::new(&by_step, &steps.partial.value)).await;
        let steps = Cached { interval: edge, versions: rest.partial.versions.clone(), value };
        Ok(Some(Self { steps, panel, rest }))
    }

    /// Whether it has the edge that starts at `from`, which must be a multiple of its step.
    pub fn reaches(&self, from: Millis) -> bool {
        (self.steps.interval.from..=self.rest.interval().from).contains(&from)
    }

    pub fn is_current(&self, sources: &Sources) -> bool {
        self.steps.is_current(sources)
    }

    /// An edge that it [reaches](Self::reaches), at the version at which it was read.
    pub fn edge_from(&self, from: Millis) -> PrefetchedEdge {
        let (Cached { interval, versions, value: cells }, mut value) = (&self.steps, self.rest.partial.value.clone());
        let interval = Interval::new(from, interval.to);
        cells.add_to(&mut value, &self.panel, &cells.select(&self.panel, interval));
        let partial = Cached { interval, versions: versions.clone(), value }.lean();
        PrefetchedEdge { strategy: self.rest.strategy.clone(), partial }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.steps.value.heap_bytes() + self.rest.bytes()
    }
}
