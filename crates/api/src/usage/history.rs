//! The queries that failed or were slow, which `sys.queries` goes on listing after their brokers have forgotten them.

use super::archive::{Entry, bytes_of};
use baton_types::Millis;
use baton_wire::ListedQuery;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, sync::Arc};

/// What a row of `sys.queries` takes beside its texts, in bytes.
const ROW_BYTES: usize = 400;
/// So many of each tenant's newest slow queries, and as many of its failed ones, are the last to be dropped.
const LEAST_KEPT: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct PastQuery {
    pub broker: Arc<str>,
    /// The [`crate::Credential::log_tag`] that it came with.
    pub token: u64,
    pub query: ListedQuery,
}

pub fn bytes_of_row(query: &ListedQuery) -> usize {
    let plan = query.cost.as_ref().and_then(|cost| cost.run.plan.as_ref());
    let texts = [Some(&query.text), query.label.as_ref(), query.subject.as_ref(), plan];
    ROW_BYTES + texts.into_iter().flatten().map(|text| text.len()).sum::<usize>()
}

impl Entry for PastQuery {
    fn bytes(&self) -> usize {
        bytes_of_row(&self.query)
    }

    fn time(&self) -> Millis {
        self.query.started.saturating_add(self.query.took.as_millis() as Millis)
    }

    /// Those who have the most lose their oldest first, so that one tenant's flood of errors displaces nobody else's queries.
    fn condense(mut queries: Vec<Self>, bytes: usize) -> Vec<Self> {
        if bytes_of(&queries) <= bytes {
            return queries;
        }
        queries.sort_by_key(|it| Reverse(it.time()));
        let mut counts = foldhash::HashMap::<_, usize>::default();
        let rank = |it: Self| {
            let newer = counts.entry((it.token, it.query.state == crate::running::DONE)).or_default();
            *newer += 1;
            (((*newer - 1) / LEAST_KEPT).checked_ilog2(), it)
        };
        let mut ranked: Vec<_> = queries.into_iter().map(rank).collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        let mut sum = 0;
        let fits = |it: &Self| {
            sum += it.bytes();
            sum <= bytes
        };
        ranked.into_iter().map(|(_, it)| it).take_while(fits).collect()
    }
}
