//! Tells when the facts of a join are those of one tenant. A key filter then saves little, but it would change the scan, and so
//! void its cached result, whenever the dimension changes. See journal/the-target.md.

use baton_types::{
    Snapshot, TableScan, Value,
    scan::{Expr, Filter},
};

/// The columns that the scan compares with one value each.
fn equalities(scan: &TableScan) -> impl Iterator<Item = (&str, &Value)> {
    scan.scan.filter.conjuncts().into_iter().filter_map(|conjunct| match conjunct {
        Filter::In(Expr::Column(column), values) if values.len() == 1 => Some((column.name.as_str(), &values[0])),
        _ => None,
    })
}

/// It is so under a row filter, under a condition on the table's tenant column, and if both sides ask for the same name or id.
pub fn is_of_one_tenant(facts: &TableScan, dimension: &TableScan, snapshot: &dyn Snapshot) -> bool {
    let Some(table) = snapshot.table(&facts.table) else { return false };
    let names_tenant = |(column, value): (&str, &Value)| {
        let is_flag = matches!(value, Value::Boolean(_) | Value::Long(0 | 1));
        table.tenant.as_deref() == Some(column) || !is_flag && equalities(dimension).any(|it| it.1 == value)
    };
    // Only a row filter hides a table's size.
    snapshot.rough_rows(&facts.table).is_none() || equalities(facts).any(names_tenant)
}
