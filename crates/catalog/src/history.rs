//! Changes to the timeline other than handoff: loads, replacements, deletion and compaction.

use crate::{
    Cause, Forgetting, Load, Mask, Origin, Part, Probe, Reach, Refusal, RequestKey, SampledLoad, Table, Tail,
    commit::{Step, require},
    mask::fence_of,
    receipt::LoadEnd,
};
use baton_types::{Content, FileId, Interval, Intervals, LoadId, Offset, PartFile, Version, scan::Filter};
use std::{collections::BTreeSet, sync::Arc};

impl Table {
    pub(crate) fn fence(&self) -> Vec<Offset> {
        self.tails.iter().map(|tail| tail.saved).collect()
    }

    /// Removes a part with its attachments, unless it was itself an attachment that has gone with its host.
    pub(crate) fn retire(&mut self, id: FileId, step: &mut Step) -> Result<(), Refusal> {
        let parts = self.timeline.attachments(id).chain(self.timeline.get(id));
        for id in parts.map(|part| part.id()).collect::<Vec<_>>() {
            step.retired.push(self.timeline.remove(id)?.file.file);
        }
        Ok(())
    }

    pub(crate) fn add_mask(&mut self, mask: Mask) {
        self.changes.rewritten(mask.version, mask.interval.into());
        self.masks.push(Arc::new(mask));
    }

    /// Parts compare their `as_of` with a mask's version, which is ambiguous if one commit both loads and masks.
    pub(crate) fn require_own_version(&self, step: &Step) -> Result<(), Refusal> {
        let earlier = self.changes.after(Version(step.version.0 - 1));
        let alone = earlier.is_some_and(|mut changes| changes.all(|change| change.appended.is_some()));
        if alone { Ok(()) } else { Err(Refusal::NextCommit) }
    }

    /// Refuses unless the load is under way. Only of a load that is known to be abandoned may we say "run it again".
    fn open_load(&mut self, id: LoadId) -> Result<&mut Load, Refusal> {
        self.loads.get_mut(&id).ok_or_else(|| match self.ended_loads.get(&id) {
            Some(LoadEnd::Finished { version, files }) => {
                Refusal::Stale(format!("the load was finished at version {version}, with {files} files"))
            }
            Some(LoadEnd::Aborted { .. }) => Refusal::NotFound(
                "the load was abandoned, or an overlapping replacement finished first; run it again".into(),
            ),
            None => Refusal::NotFound(
                "the table has no such load, or it ended too long ago to tell how; look for its rows".into(),
            ),
        })
    }

    fn end_load(&mut self, id: LoadId, end: LoadEnd) -> Result<Load, Refusal> {
        let load = self.open_load(id)?.clone();
        self.loads.remove(&id);
        self.ended_loads.insert(id, end);
        Ok(load)
    }

    pub(crate) fn begin_load(
        &mut self,
        id: LoadId,
        replace: Option<Interval>,
        sampled: Option<SampledLoad>,
        step: &Step,
    ) -> Result<(), Refusal> {
        sampled.map_or(Ok(()), |sampled| sampled.check(replace))?;
        require!(!self.loads.contains_key(&id), Invalid, "the load has begun already");
        if let Some(interval) = replace {
            let chunk = self.spec.chunk;
            require!(!interval.is_empty() && Interval::ALL.covers(interval), Invalid, "{interval} is not an interval");
            require!(
                interval.from % chunk.0 == 0 && interval.to % chunk.0 == 0,
                Invalid,
                "a replacement covers whole chunks; put both ends of {interval} on multiples of {chunk}"
            );
            self.require_applicable(interval, &Filter::TRUE)?;
        }
        self.loads.insert(
            id,
            Load {
                replace,
                sampled,
                fence: self.fence(),
                files: Default::default(),
                uploads: Default::default(),
                at: step.at,
            },
        );
        Ok(())
    }

    pub(crate) fn stage(&mut self, id: LoadId, mut files: Vec<PartFile>, step: &Step) -> Result<(), Refusal> {
        step.admit(&files)?;
        // Promise 7: a load is not told that rows were taken which no query would show.
        if let Some(file) = files.iter().find(|file| file.spans.hull().from < self.expiry.visible_from) {
            return Err(self.too_old_to_load(file));
        }
        files.iter_mut().filter_map(|file| file.ranges.take()).for_each(|ranges| self.ranges.include(&ranges));
        let load = self.open_load(id)?;
        load.at = step.at;
        for file in files {
            require!(matches!(file.content, Content::Rows { .. }), Invalid, "only raw rows can be loaded");
            let (allowed, rows) = (load.replace.unwrap_or(Interval::ALL), file.spans.hull());
            require!(allowed.covers(rows), Invalid, "rows in {rows} reach outside the replaced interval {allowed}");
            let allowed = load.sampled.map_or(Interval::ALL, |sampled| sampled.interval);
            require!(allowed.covers(rows), Invalid, "rows in {rows} reach outside the sampled interval {allowed}");
            load.files.insert(file.file.id, file);
        }
        Ok(())
    }

    pub(crate) fn stage_once(
        &mut self,
        id: LoadId,
        key: RequestKey,
        file: PartFile,
        step: &Step,
    ) -> Result<(), Refusal> {
        match self.open_load(id)?.uploads.insert(key, step.version) {
            Some(version) => Err(Refusal::Repeated(version)),
            None => self.stage(id, vec![file], step),
        }
    }

    pub(crate) fn finish_load(&mut self, id: LoadId, expected: u64, step: &mut Step) -> Result<(), Refusal> {
        if let Some(&LoadEnd::Finished { version, files }) = self.ended_loads.get(&id)
            && files == expected
        {
            return Err(Refusal::Repeated(version));
        }
        self.require_own_version(step)?;
        let end = LoadEnd::Finished { version: step.version, files: expected };
        let Load { replace, sampled, fence, files, .. } = self.end_load(id, end)?;
        require!(files.len() as u64 == expected, Invalid, "{} files were staged, not {expected}", files.len());
        if let Some(file) = files.values().find(|file| self.expiry.was_outdated_by_retention(file)) {
            return Err(self.too_old_to_load(file));
        }
        match replace {
            None => self.changes.rewritten(step.version, files.values().flat_map(|file| file.spans.iter()).collect()),
            Some(interval) => {
                // A day may have closed while the files were arriving.
                self.require_applicable(interval, &Filter::TRUE)?;
                // Of overlapping replacements the first to finish wins whole.
                let overlaps = |load: &Load| load.replace.is_some_and(|other| other.overlaps(interval));
                let rivals: Vec<_> = self.loads.iter().filter(|(_, load)| overlaps(load)).map(|(id, _)| *id).collect();
                rivals.into_iter().try_for_each(|rival| self.abort_load(rival, step))?;
                let cause = Cause::Restorable { added: files.keys().copied().collect() };
                self.add_mask(Mask {
                    version: step.version,
                    at: step.at,
                    interval,
                    filter: Filter::TRUE,
                    fence,
                    cause,
                    reach: Reach::whole(interval),
                    corrections: None,
                    forgetting: None,
                });
            }
        }
        if let Some(sampled) = sampled {
            self.add_sampled_time(sampled, step.version);
        }
        files.into_iter().try_for_each(|(_, file)| self.timeline.insert(Part::new(file, Origin::Load, step.version)))
    }

    pub(crate) fn abort_load(&mut self, id: LoadId, step: &mut Step) -> Result<(), Refusal> {
        if let Some(&LoadEnd::Aborted { version }) = self.ended_loads.get(&id) {
            return Err(Refusal::Repeated(version));
        }
        let load = self.end_load(id, LoadEnd::Aborted { version: step.version })?;
        step.retired.extend(load.files.values().map(|file| file.file));
        Ok(())
    }

    pub(crate) fn delete(
        &mut self,
        interval: Interval,
        filter: Filter,
        probe: Option<Probe>,
        step: &Step,
    ) -> Result<(), Refusal> {
        let interval = self.check_deletion(interval, step)?;
        self.require_applicable(interval, &filter)?;
        self.add_deletion(interval, filter, probe, None, step);
        Ok(())
    }

    /// What holds for every kind of deletion. Returns the part of the interval in which rows can be.
    pub(crate) fn check_deletion(&self, interval: Interval, step: &Step) -> Result<Interval, Refusal> {
        self.require_own_version(step)?;
        let interval = interval.intersect(Interval::ALL);
        require!(!interval.is_empty(), Invalid, "the interval is empty");
        Ok(interval)
    }

    pub(crate) fn add_deletion(
        &mut self,
        interval: Interval,
        filter: Filter,
        probe: Option<Probe>,
        forgetting: Option<Forgetting>,
        step: &Step,
    ) {
        let (version, at, fence) = (step.version, step.at, self.fence());
        let mut probe = probe.filter(|probe| probe.read_at < version && !filter.is_true());
        let corrections = probe.as_mut().and_then(|it| self.admit_corrections(interval, it));
        let probed = probe.and_then(|probe| self.reach_of(interval, probe));
        let (reach, changed) = probed.unwrap_or_else(|| (Reach::whole(interval), interval.into()));
        self.changes.removed(version, changed);
        self.masks.push(Arc::new(Mask {
            version,
            at,
            interval,
            filter,
            fence,
            cause: Cause::Deleted,
            reach,
            corrections,
            forgetting,
        }));
    }

    fn restorable(&self, version: Version) -> Result<usize, Refusal> {
        let found = self.masks.iter().position(|mask| mask.version == version && mask.is_restorable());
        found.ok_or_else(|| Refusal::NotFound(format!("version {version} is no replacement that can still be undone")))
    }

    pub(crate) fn finalise(&mut self, version: Version) -> Result<(), Refusal> {
        let index = self.restorable(version)?;
        Arc::make_mut(&mut self.masks[index]).cause = Cause::Replaced;
        Ok(())
    }

    pub(crate) fn rollback(&mut self, version: Version, step: &mut Step) -> Result<(), Refusal> {
        let mask = self.masks.remove(self.restorable(version)?);
        let Cause::Restorable { added } = &mask.cause else { unreachable!("it is restorable") };
        // Summaries made since then have the replacement in them. Older ones are right again.
        let tainted = self.timeline.descendants(None, mask.interval).into_iter();
        let tainted = tainted.filter(|part| part.is_derived() && part.as_of >= version).map(|part| part.id());
        let unexpired = added.iter().copied().filter(|id| self.timeline.get(*id).is_some());
        let gone: Vec<_> = tainted.chain(unexpired).collect();
        gone.into_iter().try_for_each(|id| self.retire(id, step))?;
        self.roll_back_sampled_time(version);
        self.rolled_back_at = step.version;
        self.changes.rewritten(step.version, mask.interval.into());
        Ok(())
    }

    /// Whether [`crate::TableOp::Tidy`] would change anything.
    pub fn is_untidy(&self) -> bool {
        !self.dead_parts().is_empty() || self.masks.iter().any(|mask| self.is_spent(mask))
    }

    pub(crate) fn tidy(&mut self, step: &mut Step) -> Result<(), Refusal> {
        self.dead_parts().into_iter().try_for_each(|id| self.retire(id, step))?;
        self.tidy_sampled_time();
        self.masks = self.masks.iter().filter(|mask| !self.is_spent(mask)).cloned().collect();
        Ok(())
    }

    /// The parts with no row that any later version can see.
    fn dead_parts(&self) -> BTreeSet<FileId> {
        let expired = Interval::new(Interval::ALL.from, self.expiry.kept_from);
        let total: Vec<_> = self.masks.iter().filter(|mask| !mask.is_restorable() && mask.filter.is_true()).collect();
        let is_dead = |part: &Part| {
            // A hidden summary lives on until its children have gone.
            let masks = total.iter().filter(|_| !part.is_derived()).filter_map(|mask| mask.over(part));
            let hidden = masks.filter(|hidden| hidden.below.is_none()).map(|hidden| hidden.interval);
            let childless = part.is_derived()
                && !part.is_attachment()
                && self.timeline.children(Some(part.id()), Interval::ALL).next().is_none();
            childless || part.file.spans.subtract(&hidden.chain([expired]).collect()).is_empty()
        };
        let windows: Intervals = total.iter().map(|mask| mask.interval).chain([expired]).collect();
        let near = windows.iter().flat_map(|window| self.timeline.descendants(None, window));
        near.filter(|part| is_dead(part)).map(|part| part.id()).collect()
    }

    fn is_spent(&self, mask: &Mask) -> bool {
        let window = if mask.reach.is_all_probed(&mask.fence) { mask.reach.times.hull() } else { mask.interval };
        let spares_tail = |(partition, tail): (_, &Arc<Tail>)| {
            let fenced = tail.cut..fence_of(&mask.fence, partition);
            fenced.is_empty() || mask.over_stream(partition, &fenced, &tail.spans_in(&fenced)).is_none()
        };
        !mask.is_restorable()
            && self.partitions().all(spares_tail)
            && self.timeline.descendants(None, window).iter().all(|part| mask.over(part).is_none())
    }

    /// Whether a raw part or a leaf must keep its rows apart from those of others, if it was read at `read_at`.
    pub fn is_frozen(&self, part: &Part, read_at: Version) -> bool {
        // Compaction forgets offsets, so it must not take in rows above a fence that it has not applied.
        let crosses = |interval: Interval, fence: &[Offset]| match &part.origin {
            Origin::Stream { partition, offsets } => {
                part.file.spans.overlaps(interval) && offsets.end > fence_of(fence, *partition)
            }
            _ => false,
        };
        let by_mask = |mask: &Arc<Mask>| match &mask.cause {
            _ if mask.version > read_at => crosses(mask.interval, &mask.fence),
            Cause::Restorable { added } => mask.over(part).is_some() || added.binary_search(&part.id()).is_ok(),
            Cause::Replaced | Cause::Deleted | Cause::Expired => false,
        };
        self.masks.iter().any(by_mask)
            || self.loads.values().any(|load| load.replace.is_some_and(|interval| crosses(interval, &load.fence)))
    }

    /// The parts that a job read, if they are distinct, current, and were in the table as the job saw it.
    pub(crate) fn job_inputs(&self, read_at: Version, ids: &[FileId], step: &Step) -> Result<Vec<Arc<Part>>, Refusal> {
        require!(self.rolled_back_at <= read_at && read_at < step.version, Stale, "a rollback came in between");
        require!(!ids.is_empty() && BTreeSet::from_iter(ids).len() == ids.len(), Invalid, "inputs must be distinct");
        ids.iter().map(|id| self.timeline.current(*id)).collect()
    }

    /// Whether a job must carry over every one of the part's rows.
    pub(crate) fn is_wholly_visible(&self, part: &Part) -> bool {
        self.kept().covers(part.file.spans.hull()) && self.masks.iter().all(|mask| mask.over(part).is_none())
    }

    /// Rule 6: swaps exactly the inputs, and only if all are current. Whatever was appended meanwhile stays.
    pub(crate) fn compact(
        &mut self,
        read_at: Version,
        inputs: &[FileId],
        outputs: Vec<PartFile>,
        shard: bool,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let inputs = self.job_inputs(read_at, inputs, step)?;
        step.admit(&outputs)?;
        require!(inputs.iter().all(|part| !self.is_frozen(part, read_at)), Stale, "a replacement is in the way");
        let files = || inputs.iter().map(|part| &part.file).chain(&outputs);
        require!(files().all(|file| matches!(file.content, Content::Rows { .. })), Invalid, "only rows are compacted");
        let had: u64 = inputs.iter().map(|part| part.file.rows()).sum();
        let has: u64 = outputs.iter().map(PartFile::rows).sum();
        let whole = |part: &Arc<Part>| self.is_wholly_visible(part);
        require!(has == had || has < had && !inputs.iter().all(whole), Invalid, "{had} rows went in, {has} came out");

        // A summary above all inputs still stands for the same rows. One above only some of them cannot.
        let above = |part: &Arc<Part>| self.timeline.ancestors(part).map(|it| it.id()).collect::<Vec<_>>();
        let chains: Vec<_> = inputs.iter().map(above).collect();
        let is_common = |id: &FileId| chains.iter().all(|chain| chain.contains(id));
        let parent = chains[0].iter().copied().find(is_common);
        let split: BTreeSet<_> = chains.iter().flatten().copied().filter(|id| !is_common(id)).collect();
        inputs.iter().map(|part| part.id()).chain(split).try_for_each(|id| self.retire(id, step))?;

        let rewrites = inputs.iter().map(|part| part.rewrites()).max().unwrap_or(0).saturating_add(1);
        let part = |file| Part { parent, ..Part::new(file, Origin::Compacted { rewrites, shard }, read_at) };
        outputs.into_iter().try_for_each(|file| self.timeline.insert(part(file)))?;
        // Each summary's spans must go on holding its children's, or a search by time could miss a child.
        let mut below = parent;
        while let Some(id) = below {
            let children = self.timeline.children(Some(id), Interval::ALL).flat_map(|child| child.file.spans.iter());
            let (spans, node) = (children.collect::<Intervals>(), self.timeline.current(id)?);
            if spans.subtract(&node.file.spans).is_empty() {
                break;
            }
            let spans = spans.union(&node.file.spans).coarsen(PartFile::MAX_SPANS);
            self.timeline.change(id, |node| node.file.spans = spans)?;
            below = node.parent;
        }
        Ok(())
    }
}
