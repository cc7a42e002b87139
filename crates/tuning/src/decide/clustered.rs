//! Whether a table gets a clustered copy, and which. It has at most one that tuning chose.
//!
//! Such a copy changes what the sort key and every other option are good for. So whole designs are compared: the best
//! without one, and the best around each candidate. See journal/clustering.md.

use super::{LEARNING_GAIN, Proposal, Round, SORT_KEY_GAIN};
use crate::{
    clustering::ClusterModel,
    options::{DesignOption, OptionOrigin, Pricing},
    select::Design,
    sort_key,
};

impl<'a> Round<'a> {
    /// The clustered copy that tuning chose earlier, if the table still has it.
    pub(super) fn kept_clustered(&self) -> Option<&'a DesignOption> {
        self.kept.iter().copied().find(|it| it.origin == OptionOrigin::Chosen && it.structure.is_clustered())
    }

    /// The clustered copies that are worth a closer look, each with the sort key that it would go with.
    pub(super) fn clustered_copies(
        &self,
        proposal: &Proposal,
        candidates: &[DesignOption],
        pricing: &Pricing,
    ) -> Vec<(Vec<String>, DesignOption)> {
        let model = ClusterModel::new(self.inputs.table, self.workload);
        // A copy competes with the indexes and the other copies that tuning chooses, so it is fitted to a design without them.
        let stays = |it: &&DesignOption| it.origin == OptionOrigin::Declared || it.structure.is_grouped();
        let copies_for =
            |key: &[String]| model.candidates(&self.design(key, proposal.design.options.iter().copied().filter(stays)));
        let Some(widest) = copies_for(&self.fixed_key()).into_iter().next().map(|copy| model.option(copy)) else {
            return Vec::new();
        };
        if proposal.design.saving(&widest)
            <= self.inputs.policy.threshold(LEARNING_GAIN) * proposal.design.total_penalty()
        {
            return Vec::new();
        }
        // Beside a copy, the sort key is free to serve short windows and the newest rows.
        let mut keys = vec![proposal.key.clone(), self.propose(Some(&widest), candidates, pricing.statistics).key];
        keys.dedup();
        let priced = |key: Vec<String>| {
            let copies = copies_for(&key).into_iter().filter(|copy| copy.validate(&self.inputs.table.spec).is_ok());
            copies.filter_map(|copy| pricing.summary(&copy.into())).map(move |option| (key.clone(), option))
        };
        keys.into_iter().flat_map(priced).collect()
    }

    /// The proposal, or a clearly better one that has one of the `clustered` copies, or none.
    pub(super) fn with_best_of<'o>(
        &self,
        clustered: &'o [(Vec<String>, DesignOption)],
        proposal: Proposal<'o>,
        candidates: &'o [DesignOption],
    ) -> Proposal<'o>
    where
        'a: 'o,
    {
        let has_copy = self.kept_clustered().is_some();
        if has_copy && !self.may_replace() {
            return proposal;
        }
        // Each sort key is tried without a copy too, lest a copy get the credit for its key.
        let mut keys: Vec<_> = clustered.iter().map(|(key, _)| key).chain(has_copy.then_some(&proposal.key)).collect();
        keys.dedup();
        let copies =
            clustered.iter().map(|(key, copy)| (key, Some(copy))).chain(keys.into_iter().map(|key| (key, None)));
        let around = |(key, copy): (&Vec<String>, Option<&'o DesignOption>)| {
            let design = self.fill(copy, key, candidates, self.may_replace());
            let has_it =
                |design: &Design, copy: &DesignOption| design.options.iter().any(|it| it.structure == copy.structure);
            copy.is_none_or(|copy| has_it(&design, copy)).then(|| Proposal { key: key.clone(), design })
        };
        let penalty = |it: &Proposal| it.design.total_penalty() * sort_key::handicap(&it.key, self.workload);
        let best = copies.filter_map(around).min_by(|a, b| penalty(a).total_cmp(&penalty(b)));
        let is_clearly_better = |best: &Proposal| {
            // Another copy takes as long to build as another sort key.
            let rebuilds = has_copy || best.key != proposal.key && !self.current_key().is_empty();
            let needed = self.inputs.policy.threshold(if rebuilds { SORT_KEY_GAIN } else { LEARNING_GAIN });
            penalty(best) < (1.0 - needed) * penalty(&proposal)
        };
        best.filter(is_clearly_better).unwrap_or(proposal)
    }
}
