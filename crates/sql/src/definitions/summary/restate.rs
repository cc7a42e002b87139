//! Finds the text that this release compiles to exactly a stored summary, for the table file and for errors.

use super::{Compiler, ROW_COUNT, invalid, kept, needs_planner, query};
use crate::Engine;
use baton_types::{
    DeclaredSummary, Format, Intervals, Missing, QueryError, Snapshot, Summary, TableSpec, format, shaping::Decoding,
};
use quick_cache::sync::Cache;
use std::sync::Arc;

/// What `rows_gone` quotes, by a hash of the table and its summaries. A dashboard that allows partial answers meets that
/// error with each refresh.
pub struct Quotations(Cache<u64, Arc<str>>);

impl Default for Quotations {
    fn default() -> Self {
        const TABLES: usize = 256;
        Self(Cache::new(TABLES))
    }
}

impl Engine {
    /// The table file in which each summary's text means what is stored for it, or `None` if that holds already.
    ///
    /// A text whose meaning has changed gets the present one, and that summary is built from the raw rows. What was stored
    /// stays under a text of its own if the text is now refused, or if rolled-up days may have only that. `table`
    /// is the `current` definition, in which only the way that columns are read may have changed.
    pub async fn restate_summaries(
        &self,
        current: &TableSpec,
        table: &Arc<TableSpec>,
        kept: Vec<Arc<Summary>>,
    ) -> Result<Option<TableSpec>, QueryError> {
        // This also runs as a check before the upgrade is finished.
        let upgraded = TableSpec { decoding: Decoding::of(Format::NEWEST), ..TableSpec::clone(table) };
        let compiler = Compiler { engine: self, table: upgraded.into(), kept };
        let mut summaries = Vec::<DeclaredSummary>::new();
        let mut add = |new: DeclaredSummary| {
            if summaries.iter().all(|it| it.definition(table).ok() != new.definition(table).ok()) {
                summaries.push(new);
            }
        };
        for (declared, before) in table.summaries.iter().zip(&current.summaries) {
            let stored = before.definition(current).map_err(invalid)?;
            let now = match needs_planner(declared, table) {
                true => compiler.meaning(declared).await?.filter(|it| it.validate(table).is_ok()).map(Arc::new),
                false => declared.definition(table).map_err(invalid)?,
            };
            let Some(stored) = stored.filter(|it| Some(it) != now.as_ref()) else {
                add(declared.clone());
                continue;
            };
            let stays = now.is_none() || table.keep.raw.is_some();
            if now.is_some() {
                add(DeclaredSummary { compiled: now, ..declared.clone() });
            }
            if stays && let Some(text) = compiler.exact_text(&stored).await? {
                add(DeclaredSummary { compiled: Some(stored), ..text });
            }
        }
        Ok(Some(TableSpec { summaries, ..TableSpec::clone(table) }).filter(|it| it != current))
    }

    /// Adds to each reason the queries that read its table's summaries of computed values.
    pub(crate) async fn quote_kept_summaries(
        &self,
        mut missing: Vec<Missing>,
        snapshot: &dyn Snapshot,
    ) -> Result<Vec<Missing>, QueryError> {
        let Some(table) = missing.first().and_then(|it| snapshot.table(&it.table)) else { return Ok(missing) };
        let gone: Intervals = missing.iter().map(|it| it.interval).collect();
        let mut kept = snapshot.kept_summaries(&table.name);
        kept.retain(|it| snapshot.keeps_in(&table.name, it, gone.hull()));
        let compiler = Compiler { engine: self, kept, table };
        let key = format::stable_hash(&(&compiler.table, &compiler.kept));
        let quoted = self.quotations.0.get_or_insert_async(&key, compiler.quotations()).await?;
        missing.iter_mut().filter(|it| it.table == compiler.table.name).for_each(|it| it.reason += &quoted);
        Ok(missing)
    }
}

impl Compiler<'_> {
    async fn quotations(&self) -> Result<Arc<str>, QueryError> {
        let (table, mut quoted) = (&*self.table, String::new());
        for stored in self.kept.iter().filter(|it| !it.is_copy()) {
            let declared =
                table.summaries.iter().find(|it| it.definition(table).ok().flatten().as_ref() == Some(stored));
            let text = match declared {
                Some(text) if self.means(text, stored).await? => Some(text.clone()),
                _ => self.exact_text(stored).await?,
            };
            if let Some(text) = text.filter(|it| needs_planner(it, table)) {
                let sql = query(&text, &table.as_file(), |_, value| value).map_err(invalid)?;
                quoted += &format!("; one summary is read by: {sql}");
            }
        }
        Ok(quoted.into())
    }

    async fn means(&self, text: &DeclaredSummary, stored: &Summary) -> Result<bool, QueryError> {
        Ok(!needs_planner(text, &self.table) || self.meaning(text).await?.as_ref() == Some(stored))
    }

    /// Writes each part in ordinary SQL if that compiles to it, and otherwise with calls of [`kept::Kept`] functions. Gives
    /// `None` if the summary reads a column that has since been dropped or widened.
    async fn exact_text(&self, stored: &Arc<Summary>) -> Result<Option<DeclaredSummary>, QueryError> {
        let columns = &self.table.columns;
        let Some(named) = columns.declared_summary(stored) else { return Ok(None) };
        let (mut by, mut aggregates, mut conditions) = (Vec::new(), Vec::new(), Vec::new());
        aggregates.extend((!stored.is_copy()).then(|| ROW_COUNT.to_owned()));
        for part in kept::parts(stored) {
            let named = columns.declared_summary(&part).expect("the whole summary has present columns");
            let mut text = DeclaredSummary::of(&named);
            if !self.means(&text, &part).await? {
                text = DeclaredSummary::of(&kept::with_calls(&named).0);
            }
            by.extend(text.by);
            aggregates.extend(text.aggregates.into_iter().filter(|it| it != ROW_COUNT));
            conditions.extend(text.condition);
        }
        let condition = (!conditions.is_empty()).then(|| conditions.join(" AND "));
        Ok(Some(DeclaredSummary { by, aggregates, condition, ..DeclaredSummary::of(&named) }))
    }
}
