//! Tells that a deletion has removed no row that a scan selects, so that the scan's summaries and cached partials stay in use.
//!
//! Under a row filter only that filter counts. So no condition of the user's can find out, by its time, what others have deleted.

use crate::{Cause, Table, Tombstone};
use baton_types::{Column, ColumnType, Version, scan::Filter};

/// Two lists of values are compared only if that takes at most so many steps.
const MOST_COMPARISONS: usize = 1 << 16;

/// Whether no row passes both, because they list different values of some column.
fn exclude_each_other(deleted: &Filter, selected: &Filter) -> bool {
    match deleted {
        Filter::All(parts) => parts.iter().any(|part| exclude_each_other(part, selected)),
        Filter::Any(parts) => parts.iter().all(|part| exclude_each_other(part, selected)),
        Filter::In(value, values) if value.as_column().is_some_and(has_plain_equality) => {
            let wanted = selected.values_of_expr(value).filter(|it| it.len() * values.len() <= MOST_COMPARISONS);
            wanted.is_some_and(|wanted| wanted.iter().all(|it| !values.contains(it)))
        }
        _ => false,
    }
}

/// Whether two values of the column are the same to every scan exactly if they are equal. A double's zeros and NaNs are not.
fn has_plain_equality(column: &Column) -> bool {
    matches!(column.kind, ColumnType::String | ColumnType::Long)
}

impl Tombstone {
    /// Whether it only deletes, and by its condition none of the rows that pass `filter`.
    pub fn spares_all(&self, filter: &Filter) -> bool {
        self.only_deletes() && exclude_each_other(&self.filter, filter)
    }

    fn only_deletes(&self) -> bool {
        self.cause == Cause::Deleted && self.forgetting.is_none()
    }
}

impl Table {
    /// The tombstone of the deletion at `version`, unless its rows have been purged or that version has others too.
    pub fn deletion_at(&self, version: Version) -> Option<&Tombstone> {
        let first = self.tombstones.partition_point(|it| it.version < version);
        let mut of_version = self.tombstones[first..].iter().take_while(|it| it.version == version);
        of_version.next().filter(|it| it.only_deletes() && of_version.next().is_none()).map(|it| &**it)
    }

    /// The column that names a row's tenant, or else the first by which rows are sorted. Erased rows are kept with it.
    pub fn leading_column(&self) -> Option<&Column> {
        let name = self.spec.tenant.as_ref().or(self.physical.spec.sort_by.first())?;
        self.spec.column(name).filter(|it| has_plain_equality(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use baton_types::{Value, scan::Expr};

    fn one_of(name: &str, values: &[i64]) -> Filter {
        let column = Expr::Column(Column { name: name.into(), kind: ColumnType::Long });
        Filter::In(column, values.iter().copied().map(Value::Long).collect())
    }

    #[test]
    fn only_other_values_of_the_same_column_exclude_and_under_a_row_filter_only_its_own() {
        let (own, other, user) = (one_of("tenant", &[1, 2]), one_of("tenant", &[3]), one_of("user", &[7]));
        let excludes = |deleted: Filter| exclude_each_other(&deleted, &own);
        assert!(excludes(other.clone()) && excludes(Filter::All(vec![user.clone(), other.clone()])));
        assert!(!excludes(one_of("tenant", &[2, 3])) && !excludes(user.clone()) && !excludes(Filter::TRUE));
        assert!(!excludes(Filter::Any(vec![other.clone(), user.clone()])));
        assert!(!excludes(Filter::Not(Box::new(other.clone()))));
        let restricted = Filter::restricted(own.clone(), one_of("user", &[8]));
        assert!(exclude_each_other(&other, &restricted) && !exclude_each_other(&user, &restricted));
    }
}
