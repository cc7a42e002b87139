//! What would make one scan read less, for `EXPLAIN`. It goes by the scan's shape alone, and measures nothing.

use crate::{candidates::summary_for, workload::picked_column};
use baton_catalog::Table;
use baton_scan::summary::answers;
use baton_types::{DeclaredSummary, sample::Sampling, scan::Scan};

/// The advice that `EXPLAIN` shows, a line at a time. Call it for a scan that reads many raw rows. There is none for
/// the scan of a sample, or of a table with a key.
pub fn suggestions(scan: &Scan, table: &Table, to_admin: bool) -> Vec<String> {
    if Sampling::of(&scan.filter).is_some() || table.keyed.is_some() {
        return Vec::new();
    }
    let (physical, mut lines) = (&table.physical, Vec::new());
    let picked: Vec<_> = scan.filter.conjuncts().into_iter().filter_map(picked_column).map(|it| &*it.name).collect();
    let layout = physical.spec.layout();
    if !picked.is_empty() && !layout.seekable_columns().any(|name| picked.contains(&&**name)) {
        lines.push(format!("faster with: a sort key or an index that starts with {}", picked.join(" or ")));
    }
    if let Some(kept) = physical.summaries.iter().find(|kept| answers(&kept.definition, scan)) {
        let why = "it is still being built, or has no buckets that fit this window, or raw rows cost less";
        lines.push(format!(
            "not used for all of the window: the {}; {why}",
            table.summary_name(&kept.definition, to_admin)
        ));
    } else if let Some(summary) =
        summary_for(&[scan], &[]).filter(|it| it.validate(&table.spec).is_ok() && answers(it, scan))
    {
        let text = serde_json::to_string(&DeclaredSummary::of(&summary)).expect("plain data");
        lines.push(format!("faster with, if it has far fewer rows than the table: the summary {text}"));
    }
    if !lines.is_empty() && !table.spec.tuning.is_auto() {
        lines.push("tuning is off for this table, so only its table file can add these".into());
    }
    lines
}
