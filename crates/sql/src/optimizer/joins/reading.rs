//! Reads the scans of a plan whose joins are rewritten. The small sides come first, and what they turn out to hold decides
//! how the large ones are filtered and grouped.

use super::{
    KeyFilter, Unmatched,
    key_filters::waits_for,
    lookups::{LookupJoin, Origin},
    one_tenant::is_of_one_tenant,
    template_of,
};
use crate::{Engine, plan::cache::BoundPlan, run::partitioned::gate::Gate};
use baton_types::{
    QueryError, Snapshot, TableScan,
    in_flight::Reservation,
    scan::{Classified, Demand, Dimension, Expr, Function, KeyClasses, Lookup, Output},
};
use datafusion::arrow::array::RecordBatch;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all, try_join_all, try_join3},
};
use std::sync::{Arc, OnceLock};
use tokio::sync::OnceCell;

/// Facts that are grouped by the key stay cached when the dimension changes, and those that look it up must be read again. So a
/// look-up needs at least so many keys, or the second number if other keys multiply its groups.
const MANY_KEYS: u64 = 1 << 13;
const MANY_MULTIPLIED_KEYS: u64 = 1 << 6;
/// If the facts have at most so many keys, grouping by those is quick whatever the dimension is like.
const FEW_KEYS: i64 = KeyClasses::MAX_LISTED as i64;
/// More groups than this take over a millisecond to join in each refresh, and soon a worker process.
const MANY_GROUPS: u64 = 1 << 14;
/// Joining a group takes about as long as finding the classes of so many of a dimension's rows.
const CLASSIFIED_PER_JOINED: u64 = 4;
/// One tenant's facts are read as planned if they have at most so many groups, and their dimensions so many keys.
const TENANTS_GROUPS: usize = 1 << 15;
const TENANTS_KEYS: u64 = 1 << 12;

/// How a source was read, if not as its template says.
#[derive(Default)]
pub struct Rewritten {
    /// Its scan with key filters and look-ups, and their memory.
    pub scan: OnceLock<(TableScan, Reservation)>,
    /// Set if the operators get only the rows of its classes' representatives, and not the result of any scan.
    pub classes: OnceLock<Arc<KeyClasses>>,
}

/// What a first, cheap scan of the facts finds.
#[derive(Clone, Copy)]
struct Pilot {
    rows: i64,
    /// About how many values one of the keys has.
    keys: i64,
    has_key_filters: bool,
}

/// A look-up that is made.
struct Made<'a> {
    join: &'a LookupJoin,
    classes: Arc<KeyClasses>,
    representatives: RecordBatch,
}

/// How one scan of facts is grouped.
struct Choice<'a> {
    lookups: Vec<Made<'a>>,
    finishes_counts: bool,
}

/// One query's reads. Each is made once, when it is first needed.
pub struct Reading<'a> {
    engine: &'a Engine,
    bound: &'a BoundPlan,
    snapshot: &'a Arc<dyn Snapshot>,
    pub gate: &'a Gate,
    /// These are by the source's place.
    plain_results: Vec<OnceCell<Result<Option<RecordBatch>, QueryError>>>,
    results: Vec<OnceCell<Result<RecordBatch, QueryError>>>,
    choices: Vec<OnceCell<Result<Choice<'a>, QueryError>>>,
}

impl<'a> Reading<'a> {
    pub fn new(engine: &'a Engine, bound: &'a BoundPlan, snapshot: &'a Arc<dyn Snapshot>, gate: &'a Gate) -> Self {
        let (results, choices) = bound.scans.iter().map(|_| (OnceCell::new(), OnceCell::new())).unzip();
        Self {
            engine,
            bound,
            snapshot,
            gate,
            plain_results: vec![OnceCell::new(); bound.scans.len()],
            results,
            choices,
        }
    }

    /// Whether some facts would make very many groups, and nearly one of each row. Sending the rows is then faster.
    pub async fn is_grouping_futile(&self) -> Result<bool, QueryError> {
        for &key in &self.bound.plan.lookups.keys_of_large_tables {
            if self.plain_result(key.source).await?.is_none()
                && self.choice(key.source).await?.lookups.iter().all(|made| made.join.facts != key)
            {
                let Pilot { rows, keys, has_key_filters } = self.pilot(key).await?;
                if keys > FEW_KEYS && keys > rows / 2 && !has_key_filters {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The rows that the plan's operators get for the source at `place`.
    pub fn input(&self, place: usize) -> BoxFuture<'_, Result<RecordBatch, QueryError>> {
        let read = async move {
            let Some(made) = self.lookup_in(place).await? else { return self.result(place).await };
            _ = self.bound.rewritten[place].classes.set(made.classes.clone());
            Ok(made.representatives.clone())
        };
        read.boxed()
    }

    /// All the rows of the source's scan.
    fn result(&self, place: usize) -> BoxFuture<'_, Result<RecordBatch, QueryError>> {
        let read = move || async move {
            let mut scan = self.bound.scans[place].as_ref();
            if let Some((scan, rows)) = scan.zip(self.plain_result(place).await?) {
                self.bound.rewritten[place].scan.get_or_init(|| (scan.clone(), Reservation::default()));
                return Ok(rows);
            }
            if let Some(scan) = &mut scan {
                let rewritten = self.rewrite(place, scan.clone()).await?;
                *scan = &self.bound.rewritten[place].scan.get_or_init(|| rewritten).0;
            }
            self.engine.read((self.bound, place), scan, self.snapshot, self.gate).await
        };
        self.results[place].get_or_init(read).map(Result::clone).boxed()
    }

    /// The groups of one tenant's facts without key filters and look-ups, if they are few. They stay cached when a dimension changes.
    fn plain_result(&self, place: usize) -> BoxFuture<'_, Result<Option<RecordBatch>, QueryError>> {
        let read = move || async move {
            let Some(scan) = self.tenants_scan(place) else { return Ok(None) };
            // The join needs the dimensions next, so their reads share the facts' round trip. An error waits in its cell.
            let dimensions = join_all(self.filters_of(place).map(|it| self.result(it.from))).map(Ok);
            let has_few_keys = self.has_many_keys(place).map(|many| match many {
                Ok(false) => Ok(()),
                Ok(true) => Err(Ok(None)),
                Err(error) => Err(Err(error)),
            });
            let facts = self.snapshot.scan_if_few_groups(scan).map(Ok);
            let rows = match try_join3(has_few_keys, facts, dimensions).await {
                Ok(((), rows, _)) => rows,
                Err(ended) => return ended,
            };
            match rows {
                // A sum may overflow in a group that has no partner.
                Err(QueryError::TooLarge(_) | QueryError::Invalid(_)) => Ok(None),
                rows => Ok(rows?.filter(|rows| rows.num_rows() <= TENANTS_GROUPS)),
            }
        };
        self.plain_results[place].get_or_init(read).map(Result::clone).boxed()
    }

    /// Whether one tenant's facts have a dimension with so many keys that they should be looked up.
    async fn has_many_keys(&self, facts: usize) -> Result<bool, QueryError> {
        for join in self.bound.plan.lookups.joins.iter().filter(|it| it.facts.source == facts) {
            // The rows that give a filter its keys are read in any case. Most tenants have far too few to be worth classes.
            if self.filters_of(facts).any(|it| it.is_of(join))
                && self.result(join.dimension.source).await.is_ok_and(|it| it.num_rows() as u64 <= TENANTS_KEYS)
            {
                continue;
            }
            let (dimension, demand, _held) = self.dimension(join).await?;
            let classified = self.snapshot.key_classes(&dimension, demand).await?;
            if matches!(classified, Classified::Found((classes, _)) if classes.keys > TENANTS_KEYS) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The source's scan, if it aggregates one tenant's facts below its joins, and needs none of its key filters as a guard.
    fn tenants_scan(&self, place: usize) -> Option<&'a TableScan> {
        let BoundPlan { plan, scans, .. } = self.bound;
        let (scan, (_, template)) = scans[place].as_ref().zip(template_of(&plan.sources[place], &plan.sources))?;
        let is_needless = |filter: &KeyFilter| {
            let dimension = scans[filter.from].as_ref().filter(|it| it.table != scan.table);
            dimension.is_some_and(|dimension| is_of_one_tenant(scan, dimension, &**self.snapshot))
        };
        let is_it = self.filters_of(place).next().is_some()
            && template.is_below_joins
            && template.distinct_counts.is_empty()
            && !template.can_fail()
            && self.filters_of(place).all(is_needless);
        is_it.then_some(scan)
    }

    async fn rewrite(&self, place: usize, mut scan: TableScan) -> Result<(TableScan, Reservation), QueryError> {
        let (choice, mut held) = (self.choice(place).await?, Reservation::default());
        let listed_by = |filter: &KeyFilter| choice.lookups.iter().find(|made| filter.is_of(made.join));
        self.narrow(&mut scan, self.filters_of(place).filter(|it| listed_by(it).is_none()).collect(), &mut held)
            .await?;
        for Made { join, classes, .. } in &choice.lookups {
            let mut only_representative = None;
            if let (Some(filter), Some(keys)) = (self.filters_of(place).find(|it| it.is_of(join)), &classes.listed)
                && filter.apply_list(keys, &mut scan, &mut held)?
            {
                only_representative = keys.first().filter(|_| classes.classes == 1);
            }
            let Output::Groups { keys, .. } = &mut Arc::make_mut(&mut scan.scan).output else { continue };
            let key = &mut keys[join.facts.column];
            *key = match only_representative {
                Some(value) => Expr::Literal(value.clone(), key.kind()),
                None => Expr::Lookup(Box::new(Lookup { table: classes.table, key: key.clone() })),
            };
        }
        let sources = &self.bound.plan.sources;
        if let Some((_, template)) = template_of(&sources[place], sources).filter(|_| choice.finishes_counts) {
            template.distinct_counts.iter().for_each(|count| count.finish_in(Arc::make_mut(&mut scan.scan)));
        }
        Ok((scan, held))
    }

    fn filters_of(&self, place: usize) -> impl Iterator<Item = &'a KeyFilter> {
        self.bound.plan.key_filters.iter().filter(move |it| it.to == place)
    }

    /// Adds these key filters to `scan`, and their memory to `held`.
    async fn narrow(
        &self,
        scan: &mut TableScan,
        filters: Vec<&KeyFilter>,
        held: &mut Reservation,
    ) -> Result<(), QueryError> {
        let results = join_all(filters.iter().map(|it| self.result(it.from))).await;
        for (filter, rows) in filters.iter().zip(results) {
            match rows {
                Ok(rows) => filter.apply(&rows, scan, held)?,
                // It may yet be read in shares, which have far too many keys.
                Err(QueryError::TooLarge(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The source's scan, with those of its key filters that wait for no look-up.
    async fn scan_before_lookups(&self, place: usize, held: &mut Reservation) -> Result<TableScan, QueryError> {
        let plan = &self.bound.plan;
        let waits = |it: &KeyFilter| {
            plan.lookups.joins.iter().any(|join| waits_for(it.from, join.facts.source, &plan.key_filters))
        };
        let mut scan = self.bound.scans[place].clone().expect("a look-up is between two scans");
        self.narrow(&mut scan, self.filters_of(place).filter(|it| !waits(it)).collect(), held).await?;
        Ok(scan)
    }

    /// The look-up that is made in the source at `place`, if one is.
    async fn lookup_in(&self, place: usize) -> Result<Option<&Made<'a>>, QueryError> {
        let is_it = |join: &LookupJoin| join.dimension.source == place;
        let Some(join) = self.bound.plan.lookups.joins.iter().find(|it| is_it(it)) else { return Ok(None) };
        Ok(self.choice(join.facts.source).await?.lookups.iter().find(|made| is_it(made.join)))
    }

    async fn choice(&self, facts: usize) -> Result<&Choice<'a>, QueryError> {
        self.choices[facts].get_or_init(|| self.choose(facts)).await.as_ref().map_err(QueryError::clone)
    }

    async fn choose(&self, facts: usize) -> Result<Choice<'a>, QueryError> {
        if self.plain_result(facts).await?.is_some() {
            return Ok(Choice { lookups: Vec::new(), finishes_counts: false });
        }
        let planned = &self.bound.plan.lookups;
        let joins = planned.joins.iter().filter(|it| it.facts.source == facts);
        let found = try_join_all(joins.map(|join| self.classes(join)).collect::<Vec<_>>()).await?;
        let finishes_counts = planned.counting_scans.contains(&facts)
            && found.iter().all(|made| {
                made.as_ref()
                    .is_some_and(|it| it.classes.are_keys_unique && !it.join.has_value_like_null(&it.representatives))
            });
        let is_only_key =
            |scan: &TableScan| matches!(&scan.scan.output, Output::Groups { keys, .. } if keys.len() == 1);
        let many =
            if self.bound.scans[facts].as_ref().is_some_and(is_only_key) { MANY_KEYS } else { MANY_MULTIPLIED_KEYS };
        let is_worthwhile = |Made { classes: it, join, .. }: &Made| {
            // The key filter is then the whole join, and changes with the dimension anyway.
            let needs_no_table = it.classes == 1 && it.listed.is_some();
            // Its blank rows are not among its keys.
            let has_blanks = self.filters_of(join.dimension.source).any(|it| it.unmatched == Unmatched::Blanked);
            finishes_counts || needs_no_table || has_blanks || it.keys >= many && it.classes <= it.keys / 2
        };
        Ok(Choice { lookups: found.into_iter().flatten().filter(is_worthwhile).collect(), finishes_counts })
    }

    /// What a join's keys are looked up in, when that is worth it, and the memory of its filters.
    async fn dimension(&self, join: &LookupJoin) -> Result<(Dimension, Demand, Reservation), QueryError> {
        let (facts, mut held) = (join.facts.source, Reservation::default());
        let dimension = Dimension {
            scan: self.scan_before_lookups(join.dimension.source, &mut held).await?,
            key: join.dimension.column,
            partners: join.partners,
            lists_keys: self.filters_of(facts).any(|it| it.is_of(join)),
        };
        let has_only_keys = self.bound.plan.sources[join.dimension.source].schema.fields().len() == 1;
        let demand = match join.is_costly {
            // The key filter is then the whole join. It reads the dimension, and changes with it, in any case.
            _ if dimension.lists_keys && has_only_keys && !join.has_window => Demand::Always,
            true => Demand::IfRepeated,
            false => Demand::IfStable,
        };
        Ok((dimension, demand, held))
    }

    async fn classes(&self, join: &'a LookupJoin) -> Result<Option<Made<'a>>, QueryError> {
        let (facts, (dimension, demand, _held)) = (join.facts.source, self.dimension(join).await?);
        let mut classified = self.snapshot.key_classes(&dimension, demand).await?;
        let may_have_many_groups = join.is_costly || self.bound.plan.lookups.counting_scans.contains(&facts);
        if matches!(classified, Classified::NotNow)
            && (self.has_many_groups(join, &dimension).await?
                || may_have_many_groups && self.pilot(join.facts).await?.keys > FEW_KEYS)
        {
            classified = self.snapshot.key_classes(&dimension, Demand::Always).await?;
        }
        let Classified::Found((classes, representatives)) = classified else { return Ok(None) };
        Ok(Some(Made { join, classes, representatives }))
    }

    /// Whether the join's key makes so many groups, perhaps with others such as the hour, that joining them in each refresh costs
    /// more than reading the dimension and the facts again after each change.
    async fn has_many_groups(&self, join: &LookupJoin, dimension: &Dimension) -> Result<bool, QueryError> {
        let facts = self.bound.scans[join.facts.source].as_ref().expect("a look-up is between two scans");
        let Output::Groups { keys, .. } = &facts.scan.output else { return Ok(false) };
        if join.has_window {
            return Ok(false);
        }
        let count = |scan, functions| self.gate.probes.count(scan, functions, &**self.snapshot);
        let partners = match join.is_costly {
            true => count(&dimension.scan, &[Function::Rows]).await?[0],
            // The join reads these rows in any case.
            false => self.snapshot.scan(&dimension.scan).await?.num_rows() as u64,
        };
        if partners < if keys.len() == 1 { MANY_GROUPS } else { MANY_MULTIPLIED_KEYS } {
            return Ok(false);
        }
        let functions: Vec<_> =
            [Function::Rows].into_iter().chain(keys.iter().cloned().map(Function::ApproxDistinct)).collect();
        let (rows, mut values) = match count(facts, &functions).await {
            // Without its key filters the scan may fail on a row that has no partner.
            Err(QueryError::Invalid(_)) => return Ok(false),
            counts => counts.map(|mut it| (it.remove(0), it))?,
        };
        if dimension.lists_keys {
            values[join.facts.column] = values[join.facts.column].min(partners);
        }
        let groups = values.into_iter().map(|it| it.max(1)).fold(1, u64::saturating_mul).min(rows);
        Ok(groups > MANY_GROUPS.max(partners / CLASSIFIED_PER_JOINED))
    }

    async fn pilot(&self, key: Origin) -> Result<Pilot, QueryError> {
        let mut held = Reservation::default();
        let scan = self.scan_before_lookups(key.source, &mut held).await?;
        let (Output::Groups { keys: values, .. } | Output::Rows(values)) = &scan.scan.output;
        if let Some(listed) = scan.scan.filter.values_of_expr(&values[key.column]) {
            return Ok(Pilot { rows: i64::MAX, keys: listed.len() as i64, has_key_filters: true });
        }
        let functions = [Function::Rows, Function::ApproxDistinct(values[key.column].clone())];
        let counts = self.gate.probes.count(&scan, &functions, &**self.snapshot).await?;
        let [rows, keys] = [0, 1].map(|place| counts[place] as i64);
        Ok(Pilot { rows, keys, has_key_filters: held.bytes() > 0 })
    }
}
