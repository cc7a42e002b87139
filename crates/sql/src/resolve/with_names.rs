//! Lets a `WITH` query hide one of the same name in a query around it. DataFusion would refuse that, so it gets another name.

use crate::parse::walk;
use datafusion::sql::sqlparser::ast::{Ident, Query, TableAlias, TableFactor, VisitorMut};
use std::ops::ControlFlow;

pub fn keep_apart(query: &mut Query) {
    let _ = walk::visit_mut(query, &mut Renamer(Vec::new()));
}

/// The `WITH` of each enclosing query.
struct Renamer(Vec<With>);

struct With {
    /// Each name as it is written, and as it is planned.
    names: Vec<(String, String)>,
    /// How many of its queries have been visited. Only those can be read.
    defined: usize,
}

impl Renamer {
    fn planned_name(&self, written: &str) -> Option<&String> {
        let mut known = self.0.iter().flat_map(|with| &with.names[..with.defined]);
        known.rfind(|(name, _)| name == written).map(|(_, planned)| planned)
    }
}

impl VisitorMut for Renamer {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let mut names = Vec::new();
        for name in query.with.iter_mut().flat_map(|with| &mut with.cte_tables).map(|it| &mut it.alias.name) {
            let written = name.value.clone();
            if self.planned_name(&written).is_some() {
                *name = Ident::with_quote('"', format!("{written} (level {})", self.0.len()));
            }
            names.push((written, name.value.clone()));
        }
        self.0.push(With { names, defined: 0 });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.pop();
        // A query's `WITH` is visited before its other parts.
        if let Some(with) = self.0.last_mut() {
            with.defined = with.names.len().min(with.defined + 1);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, relation: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = relation
            && let [only] = &name.0[..]
            && let Some(written) = only.as_ident().cloned()
            && let Some(planned) = self.planned_name(&written.value).filter(|it| **it != written.value)
        {
            *name = Ident::with_quote('"', planned).into();
            alias.get_or_insert(TableAlias { explicit: true, name: written, columns: Vec::new(), at: None });
        }
        ControlFlow::Continue(())
    }
}
