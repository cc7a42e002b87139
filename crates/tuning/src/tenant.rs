//! Finds a table's tenant column from the row filters of its users.

use baton_catalog::{Catalog, Table};
use baton_types::{Choices, scan::Filter};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The tables whose row filters all go by a column that is not their tenant column yet, each with the choices that make it so.
///
/// A column that was found stays until all filters go by another, since each change rewrites the table.
pub fn find_tenants(catalog: &Catalog) -> Vec<(Arc<Table>, Choices)> {
    let mut filters = BTreeMap::<&str, Vec<&Filter>>::new();
    for (table, grant) in catalog.users.values().flat_map(|user| &user.tables) {
        filters.entry(table).or_default().extend(grant.rows.iter().map(|(_, filter)| filter));
    }
    let find = |(name, filters): (&str, Vec<&Filter>)| {
        let table = catalog.table(name).filter(|it| it.spec.is_tuned() && it.spec.tenant.is_none())?;
        let found = common_column(table, &filters).filter(|found| table.tenant() != Some(found))?;
        Some((table.clone(), Choices { found_tenant: Some(found.clone()), ..Choices::clone(&table.physical.choices) }))
    };
    filters.into_iter().filter_map(find).collect()
}

/// The column of which every filter names some values. Of several, it is the one that tells most filters apart.
fn common_column<'a>(table: &Table, filters: &[&'a Filter]) -> Option<&'a String> {
    let is_common =
        |name: &&String| table.spec.may_be_tenant(name) && filters.iter().all(|it| it.most_values_of(name).is_some());
    let merit = |name: &&String| {
        // A claim has no values yet, and may stand for any number of tenants.
        let lists = filters.iter().map(|filter| filter.values_of(name)).collect::<Option<BTreeSet<_>>>();
        (lists.map_or(usize::MAX, |lists| lists.len()), table.physical.spec.sort_by.first() == Some(name))
    };
    filters.first()?.columns().into_iter().map(|column| &column.name).filter(is_common).rev().max_by_key(merit)
}
