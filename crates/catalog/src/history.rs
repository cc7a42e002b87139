//! Changes to the timeline other than handoff: loads, replacements, deletion and compaction.

use crate::{
    Cause, Forgetting, Load, Origin, Probe, Reach, Refusal, RequestKey, SampledLoad, SegmentEntry, Table, Tail,
    Tombstone,
    commit::{Step, require},
    receipt::LoadEnd,
    timeline::tenants_of,
    tombstone::fence_of,
};
use baton_types::{Content, FileId, Format, Interval, Intervals, LoadId, Offset, SegmentMeta, Version, scan::Filter};
use std::{cell::LazyCell, collections::BTreeSet, sync::Arc};

impl Table {
    /// Each partition's `saved` offset. A tombstone or a replacement with this fence spares all events that are saved
    /// later.
    pub fn fence(&self) -> Vec<Offset> {
        self.tails.iter().map(|tail| tail.saved).collect()
    }

    /// Removes a segment with its attachments, and retires their files. It does nothing for an attachment that has
    /// already gone with its host.
    pub(crate) fn retire(&mut self, id: FileId, step: &mut Step) -> Result<(), Refusal> {
        let segments = self.timeline.attachments(id).chain(self.timeline.get(id));
        for id in segments.map(|segment| segment.id()).collect::<Vec<_>>() {
            step.retired.push(self.timeline.remove(id)?.file.file);
        }
        Ok(())
    }

    pub(crate) fn add_tombstone(&mut self, tombstone: Tombstone) {
        self.changes.rewritten(tombstone.version, tombstone.interval.into());
        self.tombstones.push(Arc::new(tombstone));
    }

    /// Defers an op to the next commit unless this one has so far only appended events to the table. Segments compare
    /// their `as_of` with a tombstone's version, which is ambiguous if one commit both loads rows and adds a tombstone.
    pub(crate) fn require_own_version(&self, step: &Step) -> Result<(), Refusal> {
        let earlier = self.changes.after(Version(step.version.0 - 1));
        let alone = earlier.is_some_and(|mut changes| changes.all(|change| change.appended.is_some()));
        if alone { Ok(()) } else { Err(Refusal::NextCommit) }
    }

    /// Refuses unless the load is under way. The refusal advises "run it again" only if the load is known to be
    /// abandoned, since running a finished load again would add its rows twice.
    pub(crate) fn open_load(&mut self, id: LoadId) -> Result<&mut Load, Refusal> {
        self.loads.get_mut(&id).ok_or_else(|| match self.ended_loads.get(&id) {
            Some(LoadEnd::Finished { version, files }) => {
                Refusal::Stale(format!("the load was finished at version {version}, with {files} files"))
            }
            Some(LoadEnd::Aborted { .. }) => Refusal::NotFound(
                "the load was abandoned, or the table's columns changed, or an overlapping replacement finished first; run it again".into(),
            ),
            None => Refusal::NotFound(
                "the table has no such load, or it ended too long ago to tell how; look for its rows".into(),
            ),
        })
    }

    /// The version that finished this load, and its number of files, if the table remembers that.
    pub fn finished_load(&self, id: LoadId) -> Option<(Version, u64)> {
        match *self.ended_loads.get(&id)? {
            LoadEnd::Finished { version, files } => Some((version, files)),
            LoadEnd::Aborted { .. } => None,
        }
    }

    fn end_load(&mut self, id: LoadId, end: LoadEnd) -> Result<Load, Refusal> {
        let load = self.open_load(id)?.clone();
        self.loads.remove(&id);
        self.ended_loads.insert(id, end);
        if let LoadEnd::Finished { version, .. } = end {
            self.add_loaded_objects(&load, version);
        }
        Ok(load)
    }

    pub(crate) fn begin_load(
        &mut self,
        id: LoadId,
        replace: Option<Interval>,
        sampled: Option<SampledLoad>,
        step: &Step,
    ) -> Result<(), Refusal> {
        if let Some(sampled) = sampled {
            sampled.check(replace)?;
        }
        require!(!self.loads.contains_key(&id), Invalid, "the load has begun already");
        if let Some(interval) = replace {
            let chunk = self.spec.chunk;
            require!(!interval.is_empty() && Interval::ALL.covers(interval), Invalid, "{interval} is not an interval");
            require!(
                interval == Interval::ALL || interval.from % chunk.0 == 0 && interval.to % chunk.0 == 0,
                Invalid,
                "a replacement covers whole chunks; put both ends of {interval} on multiples of {chunk}"
            );
            self.require_applicable(interval, &Filter::TRUE)?;
        }
        let (fence, began) = match replace.and_then(|interval| self.interrupted_replacement(interval)) {
            Some(first) => (first.fence.clone(), first.began),
            None => {
                self.require_saved_to_hold()?;
                (self.fence(), step.version_since_0_3_1())
            }
        };
        self.loads.insert(
            id,
            Load {
                replace,
                sampled,
                fence,
                files: Default::default(),
                uploads: Default::default(),
                objects: Default::default(),
                insert: None,
                at: step.at,
                began,
            },
        );
        Ok(())
    }

    pub(crate) fn stage(&mut self, id: LoadId, mut files: Vec<SegmentMeta>, step: &Step) -> Result<(), Refusal> {
        step.admit(&files)?;
        // Promise 7: a load is not told that rows were taken which no query would show.
        if let Some(file) = files.iter().find(|file| file.spans.hull().from < self.expiry.visible_from) {
            return Err(self.too_old_to_load(file));
        }
        for ranges in files.iter_mut().filter_map(|file| file.ranges.take()) {
            self.ranges.include(&ranges);
        }
        let load = self.open_load(id)?;
        load.at = step.at;
        for file in files {
            require!(matches!(file.content, Content::Rows { .. }), Invalid, "only raw rows can be loaded");
            let rows = file.spans.hull();
            let allowed = load.replace.unwrap_or(Interval::ALL);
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
        files: Vec<SegmentMeta>,
        step: &Step,
    ) -> Result<(), Refusal> {
        match self.open_load(id)?.uploads.insert(key, step.version) {
            Some(version) => Err(Refusal::Repeated(version)),
            None => self.stage(id, files, step),
        }
    }

    pub(crate) fn finish_load(&mut self, id: LoadId, expected: u64, step: &mut Step) -> Result<(), Refusal> {
        if let Some(&LoadEnd::Finished { version, files }) = self.ended_loads.get(&id)
            && files == expected
        {
            return Err(Refusal::Repeated(version));
        }
        self.require_own_version(step)?;
        self.require_unrevised(id)?;
        let end = LoadEnd::Finished { version: step.version, files: expected };
        let Load { replace, sampled, fence, files, began, .. } = self.end_load(id, end)?;
        require!(files.len() as u64 == expected, Invalid, "{} files were staged, not {expected}", files.len());
        if let Some(file) = files.values().find(|file| self.expiry.was_outdated_by_retention(file)) {
            return Err(self.too_old_to_load(file));
        }
        match replace {
            None => self.changes.added(step.version, files.values().flat_map(|file| file.spans.iter()).collect()),
            Some(interval) => {
                // A day may have closed while the files were arriving.
                self.require_applicable(interval, &Filter::TRUE)?;
                // Of overlapping replacements the first to finish wins whole.
                let overlaps = |load: &Load| load.replace.is_some_and(|other| other.overlaps(interval));
                let rivals: Vec<_> = self.loads.iter().filter(|(_, load)| overlaps(load)).map(|(id, _)| *id).collect();
                rivals.into_iter().try_for_each(|rival| self.abort_load(rival, step))?;
                let cause = Cause::Restorable { added: files.keys().copied().collect() };
                let filter = Arc::new(Filter::TRUE);
                self.note_removal(step.version, began, interval, filter.clone(), step.format);
                self.add_tombstone(Tombstone {
                    version: step.version,
                    at: step.at,
                    interval,
                    filter,
                    fence,
                    cause,
                    reach: Reach::whole(interval),
                    corrections: None,
                    forgetting: None,
                });
            }
        }
        self.changes.loaded(files.values().flat_map(|file| file.spans.iter()));
        if replace.is_some() {
            self.changes.exports.note_added_rows(&files.values().flat_map(|file| file.spans.iter()).collect());
        }
        if let Some(sampled) = sampled {
            self.add_sampled_time(sampled, step.version);
        }
        files
            .into_iter()
            .try_for_each(|(_, file)| self.timeline.insert(SegmentEntry::new(file, Origin::Load, step.version)))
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

    /// Makes the checks that every kind of deletion needs. Returns the part of the interval in which rows can be.
    pub(crate) fn check_deletion(&self, interval: Interval, step: &Step) -> Result<Interval, Refusal> {
        self.require_own_version(step)?;
        self.require_saved_to_hold()?;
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
        let Step { version, at, .. } = *step;
        let fence = self.fence();
        let mut probe = probe.filter(|probe| probe.read_at < version && !filter.is_true());
        let corrections = probe.as_mut().and_then(|it| self.admit_corrections(interval, it));
        let probed = probe.and_then(|probe| self.reach_of(interval, probe));
        let (reach, changed) = probed.unwrap_or_else(|| (Reach::whole(interval), interval.into()));
        self.changes.removed(version, changed);
        let filter = Arc::new(filter);
        self.note_removal(version, version, interval, filter.clone(), step.format);
        if step.format >= Format::V0_3_1 {
            self.drop_choices_that_list(&filter, version);
        }
        if step.format >= Format::V0_4_1 && !filter.is_true() {
            self.last_erasure = Some((version, at));
        }
        self.tombstones.push(Arc::new(Tombstone {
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

    /// The index of the tombstone of the replacement at `version`, if that can still be undone.
    fn restorable(&self, version: Version) -> Result<usize, Refusal> {
        let found =
            self.tombstones.iter().position(|tombstone| tombstone.version == version && tombstone.is_restorable());
        found.ok_or_else(|| Refusal::NotFound(format!("version {version} is no replacement that can still be undone")))
    }

    pub(crate) fn finalise(&mut self, version: Version) -> Result<(), Refusal> {
        let index = self.restorable(version)?;
        Arc::make_mut(&mut self.tombstones[index]).cause = Cause::Replaced;
        Ok(())
    }

    pub(crate) fn rollback(&mut self, version: Version, step: &mut Step) -> Result<(), Refusal> {
        let tombstone = self.tombstones.remove(self.restorable(version)?);
        let Cause::Restorable { added } = &tombstone.cause else { unreachable!("it is restorable") };
        // Summaries made since then have the replacement in them. Older ones are right again.
        let tainted = self.timeline.descendants(None, tombstone.interval).into_iter();
        let tainted =
            tainted.filter(|segment| segment.is_derived() && segment.as_of >= version).map(|segment| segment.id());
        let unexpired = added.iter().copied().filter(|id| self.timeline.get(*id).is_some());
        let gone: Vec<_> = tainted.chain(unexpired).collect();
        gone.into_iter().try_for_each(|id| self.retire(id, step))?;
        self.roll_back_sampled_time(version);
        self.roll_back_loaded_objects(version);
        self.undo_removal(version);
        self.rolled_back_at = step.version;
        self.changes.rewritten(step.version, tombstone.interval.into());
        Ok(())
    }

    /// Whether [`crate::TableOp::Tidy`] would change anything.
    pub fn is_untidy(&self, format: Format) -> bool {
        if self.keyed.is_some() {
            return self.is_untidy_with_key(format);
        }
        !self.dead_segments().is_empty() || self.finished_tombstones(format).next().is_some()
    }

    pub(crate) fn tidy(&mut self, step: &mut Step) -> Result<(), Refusal> {
        if self.keyed.is_some() {
            return self.tidy_with_key(step);
        }
        self.dead_segments().into_iter().try_for_each(|id| self.retire(id, step))?;
        self.relist_freed_days(step);
        self.tidy_sampled_time();
        self.tidy_loaded_objects();
        let finished: BTreeSet<_> = self.finished_tombstones(step.format).collect();
        let unfinished = self.tombstones.iter().enumerate().filter(|(position, _)| !finished.contains(position));
        self.tombstones = unfinished.map(|(_, tombstone)| tombstone.clone()).collect();
        Ok(())
    }

    /// The positions of the tombstones that can be removed. That tells an operator that no file has their rows any more.
    ///
    /// A summary or a sample can still have rows that an earlier tombstone has purged from the raw files, where no probe finds
    /// them. So a deletion by a condition also waits until those have been renewed.
    fn finished_tombstones(&self, format: Format) -> impl Iterator<Item = usize> {
        let awaits_renewal = |tombstone: &Arc<Tombstone>| {
            let near = || self.segments_near(tombstone).into_iter();
            !tombstone.is_restorable()
                && near().any(|segment| segment.is_derived() && tombstone.over(segment).is_some())
        };
        let first_awaiting = LazyCell::new(move || self.tombstones.iter().position(awaits_renewal));
        (0..self.tombstones.len()).filter(move |&position| {
            let tombstone = &self.tombstones[position];
            let may_wait = format >= Format::V0_4 && !tombstone.filter.is_true();
            !self.is_kept_for_views(tombstone)
                && self.is_obsolete(tombstone)
                && !(may_wait && first_awaiting.is_some_and(|first| first < position))
        })
    }

    /// The tombstones that have no condition, and cannot be undone.
    fn total_tombstones(&self) -> impl Iterator<Item = &Arc<Tombstone>> {
        self.tombstones.iter().filter(|tombstone| !tombstone.is_restorable() && tombstone.filter.is_true())
    }

    /// The segments with no row that any later version can see.
    fn dead_segments(&self) -> BTreeSet<FileId> {
        let expired = Interval::new(Interval::ALL.from, self.expiry.kept_from);
        let total: Vec<_> = self.total_tombstones().collect();
        let is_dead = |segment: &SegmentEntry| {
            // A hidden summary lives on until its children have gone.
            let hidden = total.iter().filter(|_| !segment.is_derived()).filter_map(|it| it.whole_time_in(segment));
            let childless = segment.is_derived()
                && !segment.is_attachment()
                && self.timeline.children(Some(segment.id()), Interval::ALL).next().is_none();
            childless || segment.file.spans.subtract(&hidden.chain([expired]).collect()).is_empty()
        };
        let windows: Intervals = total.iter().map(|tombstone| tombstone.interval).chain([expired]).collect();
        let near = windows.iter().flat_map(|window| self.timeline.descendants(None, window));
        near.filter(|segment| is_dead(segment)).map(|segment| segment.id()).collect()
    }

    /// The segments in the time that the tombstone may reach.
    fn segments_near(&self, tombstone: &Tombstone) -> Vec<&Arc<SegmentEntry>> {
        let window = if tombstone.reach.is_all_probed(&tombstone.fence) {
            tombstone.reach.times.hull()
        } else {
            tombstone.interval
        };
        self.timeline.descendants(None, window)
    }

    /// Whether the tombstone hides nothing any more and cannot be rolled back.
    fn is_obsolete(&self, tombstone: &Tombstone) -> bool {
        let spares_tail = |(partition, tail): (_, &Arc<Tail>)| {
            let fenced = tail.cut..fence_of(&tombstone.fence, partition);
            fenced.is_empty() || tombstone.over_stream(partition, &fenced, &tail.spans_in(&fenced)).is_none()
        };
        !tombstone.is_restorable()
            && self.partitions().all(spares_tail)
            && self.segments_near(tombstone).iter().all(|segment| tombstone.over(segment).is_none())
    }

    /// Whether a job that read the table at `read_at` must not merge this raw segment or leaf with others, because a
    /// replacement or a tombstone still needs to tell its rows apart.
    pub fn is_frozen(&self, segment: &SegmentEntry, read_at: Version, format: Format) -> bool {
        self.is_frozen_by_tombstone(segment, read_at, format) || self.replacements_that_spare(segment).next().is_some()
    }

    fn is_frozen_by_tombstone(&self, segment: &SegmentEntry, read_at: Version, format: Format) -> bool {
        // No rollback needs rows that are gone for good. Otherwise a day that keeps being replaced would freeze its neighbours.
        let restorable_times = LazyCell::new(|| {
            let applied = self.total_tombstones().filter(|it| it.version <= read_at && format >= Format::V0_3_1);
            segment.file.spans.subtract(&applied.filter_map(|it| it.whole_time_in(segment)).collect())
        });
        self.tombstones.iter().any(|tombstone| match &tombstone.cause {
            _ if tombstone.version > read_at => is_above_fence(segment, tombstone.interval, &tombstone.fence),
            Cause::Restorable { added } => {
                tombstone.over(segment).is_some() && restorable_times.overlaps(tombstone.interval)
                    || added.binary_search(&segment.id()).is_ok()
            }
            Cause::Replaced | Cause::Deleted | Cause::Expired => false,
        })
    }

    /// The open replacements that will have to spare some of the segment's rows, by their offsets.
    fn replacements_that_spare(&self, segment: &SegmentEntry) -> impl Iterator<Item = &Load> {
        self.loads.values().filter(|load| load.replace.is_some_and(|it| is_above_fence(segment, it, &load.fence)))
    }

    /// Whether only open replacements freeze the segment, so that [`crate::TableOp::PurgeSeal`] can rewrite it.
    pub fn is_purged_as_seal(&self, segment: &SegmentEntry, read_at: Version, format: Format) -> bool {
        self.replacements_that_spare(segment).next().is_some() && !self.is_frozen_by_tombstone(segment, read_at, format)
    }

    /// The segments that a job read, if they are distinct, current, and were in the table as the job saw it.
    pub(crate) fn job_inputs(
        &self,
        read_at: Version,
        ids: &[FileId],
        step: &Step,
    ) -> Result<Vec<Arc<SegmentEntry>>, Refusal> {
        require!(self.rolled_back_at <= read_at && read_at < step.version, Stale, "a rollback came in between");
        require!(!ids.is_empty() && BTreeSet::from_iter(ids).len() == ids.len(), Invalid, "inputs must be distinct");
        ids.iter().map(|id| self.timeline.current(*id)).collect()
    }

    /// Whether a job must carry over every one of the segment's rows.
    pub(crate) fn is_wholly_visible(&self, segment: &SegmentEntry) -> bool {
        self.kept().covers(segment.file.spans.hull())
            && self.tombstones.iter().all(|tombstone| tombstone.over(segment).is_none())
    }

    /// Swaps exactly the inputs for the outputs, and only if all inputs are current (rule 6). Whatever was appended
    /// meanwhile stays.
    pub(crate) fn compact(
        &mut self,
        read_at: Version,
        inputs: &[FileId],
        outputs: Vec<SegmentMeta>,
        shard: bool,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let inputs = self.job_inputs(read_at, inputs, step)?;
        step.admit(&outputs)?;
        require!(
            inputs.iter().all(|segment| !self.is_frozen(segment, read_at, step.format)),
            Stale,
            "a replacement is in the way"
        );
        // Rows that have been cut by shard are in small files again, which must be able to grow. A shard is halved only so often.
        let is_cut = outputs.iter().any(|file| file.tenants > tenants_of(&inputs));
        let before = inputs.iter().map(|segment| segment.rewrites()).max().filter(|_| !is_cut);
        let rewrites = before.unwrap_or(0).saturating_add(1);
        self.swap_rows(read_at, &inputs, outputs, Origin::Compacted { rewrites, shard }, step)
    }

    /// As [`Self::compact`] for one seal, whose outputs are seals too. So an erasure need not wait for a replacement to end.
    pub(crate) fn purge_seal(
        &mut self,
        read_at: Version,
        input: FileId,
        outputs: Vec<SegmentMeta>,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let inputs = self.job_inputs(read_at, &[input], step)?;
        step.admit(&outputs)?;
        let origin = inputs[0].origin.clone();
        require!(matches!(origin, Origin::Stream { .. } | Origin::LiveShard { .. }), Invalid, "{input} is not a seal");
        require!(!self.is_frozen_by_tombstone(&inputs[0], read_at, step.format), Stale, "a replacement is in the way");
        let ids: Vec<_> = outputs.iter().map(|file| file.file.id).collect();
        self.swap_rows(read_at, &inputs, outputs, origin, step)?;
        // A tombstone goes by a seal's offsets and not by its age, so it must be told that the job has applied it.
        for id in ids {
            let output = self.timeline.current(id)?;
            for tombstone in self.tombstones.iter_mut().filter(|it| it.version <= read_at && it.over(&output).is_some())
            {
                Arc::make_mut(tombstone).reach.spare(id);
            }
        }
        Ok(())
    }

    fn swap_rows(
        &mut self,
        read_at: Version,
        inputs: &[Arc<SegmentEntry>],
        outputs: Vec<SegmentMeta>,
        origin: Origin,
        step: &mut Step,
    ) -> Result<(), Refusal> {
        let files = || inputs.iter().map(|segment| &segment.file).chain(&outputs);
        require!(files().all(|file| matches!(file.content, Content::Rows { .. })), Invalid, "only rows are compacted");
        let had: u64 = inputs.iter().map(|segment| segment.file.rows()).sum();
        let has: u64 = outputs.iter().map(SegmentMeta::rows).sum();
        let whole = |segment: &Arc<SegmentEntry>| self.is_wholly_visible(segment);
        require!(has == had || has < had && !inputs.iter().all(whole), Invalid, "{had} rows went in, {has} came out");

        // A summary above all inputs still stands for the same rows. One above only some of them cannot.
        let above =
            |segment: &Arc<SegmentEntry>| self.timeline.ancestors(segment).map(|it| it.id()).collect::<Vec<_>>();
        let chains: Vec<_> = inputs.iter().map(above).collect();
        let is_common = |id: &FileId| chains.iter().all(|chain| chain.contains(id));
        let parent = chains[0].iter().copied().find(is_common);
        let split: BTreeSet<_> = chains.iter().flatten().copied().filter(|id| !is_common(id)).collect();
        inputs.iter().map(|segment| segment.id()).chain(split).try_for_each(|id| self.retire(id, step))?;

        let of_inputs = tenants_of(inputs);
        let segment = |file: SegmentMeta| {
            let file = SegmentMeta { tenants: file.tenants.or(of_inputs), ..file };
            SegmentEntry { parent, ..SegmentEntry::new(file, origin.clone(), read_at) }
        };
        outputs.into_iter().try_for_each(|file| self.timeline.insert(segment(file)))?;
        // Each summary's spans must go on holding its children's, or a search by time could miss a child.
        let mut below = parent;
        while let Some(id) = below {
            let children = self.timeline.children(Some(id), Interval::ALL).flat_map(|child| child.file.spans.iter());
            let spans: Intervals = children.collect();
            let node = self.timeline.current(id)?;
            if spans.subtract(&node.file.spans).is_empty() {
                break;
            }
            let spans = spans.union(&node.file.spans).coarsen(SegmentMeta::MAX_SPANS);
            self.timeline.change(id, |node| node.file.spans = spans)?;
            below = node.parent;
        }
        Ok(())
    }
}

/// Whether the segment may have rows in `interval` that lie above the fence. Compaction forgets offsets, so it must not
/// take in such rows before it has applied that fence.
fn is_above_fence(segment: &SegmentEntry, interval: Interval, fence: &[Offset]) -> bool {
    match &segment.origin {
        Origin::Stream { partition, offsets } => {
            segment.file.spans.overlaps(interval) && offsets.end > fence_of(fence, *partition)
        }
        Origin::LiveShard { partition, offset } => {
            segment.file.spans.overlaps(interval) && *offset >= fence_of(fence, *partition)
        }
        _ => false,
    }
}
