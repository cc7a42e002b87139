//! A fragment that is still growing, and what is known of how its rows are divided among its tasks.

use crate::run::partitioned::{
    Cut,
    outline::{Node, Operator},
};
use baton_types::shuffle::{Share, Split, StageRows};

#[derive(Clone)]
pub struct Input {
    pub cut: Cut,
    pub rows: StageRows,
    pub share: Share,
}

/// Invariant: the rows of all its tasks together are those of the plan at `output`, and stay so if all inputs are made whole.
pub struct Flow {
    pub output: Cut,
    pub inputs: Vec<Input>,
    /// For each key that decides a row's partition, the columns that have it. Empty if rows may be in any partition.
    keys: Vec<Vec<usize>>,
    stored: Stored,
    /// Whether it has a join without keys, whose work its inputs' rows do not bound.
    pub may_grow: bool,
    /// The names of its operators that hold rows.
    holders: Vec<String>,
}

/// How a flow's rows relate to those of its first input.
enum Stored {
    Same,
    /// It has a row for each of them, with copies of these columns.
    Projected(Vec<Option<usize>>),
    Unrelated,
}

impl Flow {
    pub fn of_partitions(cut: Cut, rows: StageRows, split: Split) -> Self {
        let (inputs, keys) = (vec![Input { cut, rows, share: Share::Partitions }], split.keys());
        let keys = keys.into_iter().map(|key| vec![key]).collect();
        Self { output: cut, inputs, keys, stored: Stored::Same, may_grow: false, holders: Vec::new() }
    }

    /// Whether it has only one task.
    pub fn is_single(&self) -> bool {
        self.inputs.iter().all(|input| input.share == Share::Whole)
    }

    pub fn into_single(mut self) -> Self {
        self.inputs.iter_mut().for_each(|input| input.share = Share::Whole);
        Self { keys: Vec::new(), ..self }
    }

    pub fn input_rows(&self) -> u64 {
        self.inputs.iter().map(|input| input.rows.rows).sum()
    }

    /// Its input, if it only projects that.
    pub fn stored_rows(&self) -> Option<&StageRows> {
        self.inputs.first().map(|input| &input.rows).filter(|_| !matches!(self.stored, Stored::Unrelated))
    }

    /// The column of [`Self::stored_rows`] that this one is a copy of.
    pub fn stored_column(&self, column: usize) -> Option<usize> {
        match &self.stored {
            Stored::Same => Some(column),
            Stored::Projected(columns) => *columns.get(column)?,
            Stored::Unrelated => None,
        }
    }

    /// For a source, which has so many columns and none of the keys that are computed from them.
    pub fn with_width(self, columns: usize) -> Self {
        Self { stored: Stored::Projected((0..columns).map(Some).collect()), ..self }
    }

    /// If its rows are split by some of `columns` alone, the place of each key among those.
    pub fn keys_among(&self, columns: &[usize]) -> Option<Vec<usize>> {
        let place = |copies: &Vec<usize>| columns.iter().position(|column| copies.contains(column));
        self.keys.iter().map(place).collect::<Option<Vec<_>>>().filter(|places| !places.is_empty())
    }

    /// Whether rows that agree in `columns` are in one task.
    pub fn keeps_together(&self, columns: &[usize]) -> bool {
        self.is_single() || self.keys_among(columns).is_some()
    }

    /// Whether its rows are where a split by exactly these keys would put them.
    pub fn is_split_by(&self, keys: &[usize]) -> bool {
        keys.len() == self.keys.len() && self.keys.iter().zip(keys).all(|(copies, key)| copies.contains(key))
    }

    pub fn name(&self) -> String {
        let what = if self.holders.is_empty() { "rows".into() } else { self.holders.join(", then ") };
        format!("{what}, {}", if self.is_single() { "in one task" } else { "by partition" })
    }

    /// See [`baton_types::shuffle::Stage::refusal`].
    pub fn refusal(&self) -> String {
        let what = if self.holders.is_empty() { "the query".into() } else { self.holders.join(" or ") };
        let (why, advice) = match self.is_single() {
            true => ("", "select fewer rows or columns"),
            false => (" for its most frequent key", "leave that key out, or select fewer rows or columns"),
        };
        format!("{what} needs more memory{why} than a server's --operator-memory allows; {advice}")
    }
}

/// An operator that is about to join a flow.
pub struct Step<'a> {
    pub number: usize,
    pub node: &'a Node,
    pub subqueries: Vec<Input>,
}

impl Step<'_> {
    /// The operator's columns that have the keys of the input at `place`.
    fn keys_from(&self, place: usize, input: &Flow) -> Vec<Vec<usize>> {
        let copies = |key: &Vec<usize>| {
            let copied = (0..).zip(&self.node.copies[place]).filter(|(_, it)| it.is_some_and(|it| key.contains(&it)));
            copied.map(|(column, _)| column).collect()
        };
        input.keys.iter().map(copies).collect()
    }

    fn keys(&self, inputs: &[Flow]) -> Vec<Vec<usize>> {
        let each = inputs.iter().enumerate().map(|(place, input)| self.keys_from(place, input));
        let is_known = |keys: &Vec<Vec<usize>>| !keys.is_empty() && keys.iter().all(|copies| !copies.is_empty());
        let keys = match &self.node.operator {
            // A row of nulls stays in the partition of its other side.
            Operator::Join(join) => {
                each.zip(join.is_padded).filter(|(_, padded)| !padded).map(|it| it.0).find(is_known)
            }
            _ => each.reduce(|mut common, keys| {
                common.truncate(if common.len() == keys.len() { keys.len() } else { 0 });
                common.iter_mut().zip(keys).for_each(|(common, copies)| common.retain(|it| copies.contains(it)));
                common
            }),
        };
        keys.filter(is_known).unwrap_or_default()
    }

    /// Whether each input that every task gets whole may be repeated like that.
    fn may_combine(&self, inputs: &[Flow]) -> bool {
        let may_repeat = |side: usize| matches!(&self.node.operator, Operator::Join(join) if join.may_repeat[side]);
        inputs.iter().all(Flow::is_single)
            || (0..inputs.len()).all(|side| !inputs[side].is_single() || may_repeat(side))
    }

    /// Puts the operator above its `inputs`, which must be divided so that it can run on each task's rows alone.
    pub fn over(&self, inputs: Vec<Flow>) -> Flow {
        assert!(self.may_combine(&inputs), "some rows would count once for each task");
        let stored = match (&self.node.operator, &inputs[..]) {
            (Operator::Project, [input]) if input.stored_rows().is_some() => {
                Stored::Projected(self.node.copies[0].iter().map(|it| input.stored_column((*it)?)).collect())
            }
            _ => Stored::Unrelated,
        };
        let (output, keys) = (Cut::Above(self.number), self.keys(&inputs));
        let may_grow = matches!(&self.node.operator, Operator::Join(join) if join.keys.is_empty());
        let mut flow = Flow { output, inputs: Vec::new(), keys, stored, may_grow, holders: Vec::new() };
        for input in inputs {
            flow.inputs.extend(input.inputs);
            flow.holders.extend(input.holders);
            flow.may_grow |= input.may_grow;
        }
        flow.inputs.extend(self.subqueries.iter().cloned());
        flow.holders.extend(self.node.name.clone().filter(|name| !flow.holders.contains(name)));
        flow
    }

    pub fn first_half(&self, input: Flow) -> Flow {
        let holders = input.holders.clone();
        Flow { output: Cut::Within(self.number), holders, ..self.over(vec![input]) }
    }

    /// Both halves have their keys in the same columns.
    pub fn second_half(&self, parts: Flow) -> Flow {
        Flow { keys: parts.keys.clone(), ..self.over(vec![parts]) }
    }
}
