//! Which of a record's values a table wants: the paths of its columns, as a tree.

use crate::{
    cell::Input,
    rejection::{Rejection, Result},
    unread::UnreadFields,
};
use baton_types::{
    ColumnType,
    shaping::{Decoding, FieldNames, Found, PathStep},
};
use hashbrown::HashMap;
use std::{cell::RefCell, collections::BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(u32);

impl NodeId {
    /// The node of every value that no column's path leads to or through.
    pub const NONE: Self = Self(0);
    const ROOT: Self = Self(1);

    #[inline(always)]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A position in a record that some path leads to or through.
#[derive(Default)]
pub struct Node {
    /// The steps that lead here, each with a dot after it.
    path: String,
    members: FieldNames<NodeId>,
    elements: Vec<(u32, NodeId)>,
    /// The inputs that take the value here.
    pub inputs: Vec<usize>,
    /// One of the inputs whose paths go on through a member. If the record has an array here instead of an object, the
    /// rejection names this input.
    pub input_below: Option<usize>,
    /// The inputs that take the value here or one inside it, in order.
    pub inputs_within: Vec<usize>,
    /// An array or a `json` column takes the value, so all that is in it is wanted.
    is_whole: bool,
    /// The node's position on the path of `explode`, if it lies on that path. Each element of an array here is then
    /// read as if it were the node's value.
    pub explode_depth: Option<usize>,
    /// The input here, if there is just one and it takes values as they are.
    only_input: Option<(u16, ColumnType)>,
    pub is_key_value_list: bool,
}

impl Node {
    /// Whether only an object makes sense here.
    pub fn refuses_arrays(&self) -> bool {
        self.inputs.is_empty() && self.elements.is_empty()
    }

    /// Whether the table looks inside the value here.
    pub fn has_parts(&self) -> bool {
        self.has_named_parts() || self.explode_depth.is_some()
    }

    /// The same without `explode`, each of whose elements is a value of this very node.
    pub fn has_named_parts(&self) -> bool {
        !self.members.is_empty() || !self.elements.is_empty() || self.is_key_value_list
    }

    #[inline]
    fn element(&self, index: u32) -> Option<NodeId> {
        self.elements.iter().find(|(wanted, _)| *wanted == index).map(|(_, id)| *id)
    }
}

/// Where a decoder is in a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub node: NodeId,
    /// Everything within this value is wanted, with the names of its members.
    pub keeps_all: bool,
    /// An array here is to be exploded.
    pub explodes: bool,
    /// A second value here need not overwrite all that the first gave, so that has to be withdrawn.
    pub withdraws: bool,
    /// Set if all that a value here needs is to become a cell of this input, which is the usual case.
    pub only_input: Option<(u16, ColumnType)>,
    /// For a field that is not wanted: its counter among the [`Selection::unread`].
    pub counter: u8,
}

impl Place {
    pub const UNWANTED: Self =
        Self { node: NodeId::NONE, keeps_all: false, explodes: false, withdraws: false, only_input: None, counter: 0 };
    pub const ALL: Self = Self { keeps_all: true, ..Self::UNWANTED };

    #[inline(always)]
    pub fn is_wanted(self) -> bool {
        self.node != NodeId::NONE || self.keeps_all
    }

    /// The same place, as a part of `parent`.
    #[inline(always)]
    pub fn under(self, parent: Self) -> Self {
        Self { keeps_all: self.keeps_all | parent.keeps_all, ..self }
    }
}

/// The tree of the paths that a table reads. A [`NodeId`] is a position in `nodes`.
pub struct Selection {
    nodes: Vec<Node>,
    /// How many nodes the path of `explode` has. Each value at the last is a row.
    exploded_depths: usize,
    pub decoding: Decoding,
    /// That of the cluster's format, which is older for a load during an upgrade.
    pub cluster_decoding: Decoding,
    /// If so, each map gets the member [`crate::MAP_MARK`], and a record that stands for a decimal gives that.
    pub is_for_inference: bool,
    /// If this is set, a record that stands for a number or a date gives what a column of this type would take of it.
    pub scalars_for: Option<ColumnType>,
    /// See [`baton_types::shaping::Conventions::exact_names`]. They must be set before any path is added.
    pub exact_names: BTreeSet<String>,
    /// What schemas and accepted records have shown.
    letters: RefCell<BTreeSet<Letter>>,
    /// What the record that is being read has shown. It may yet be rejected.
    pub letters_of_record: RefCell<BTreeSet<Letter>>,
    pub(crate) unread: UnreadFields,
}

/// How an object had the other case of a name of one letter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OtherCase {
    Beside,
    Instead,
}

/// The object's node, the name as the table spells it, and what the object had.
pub type Letter = (NodeId, u8, OtherCase);

impl Selection {
    pub fn new(decoding: Decoding) -> Self {
        Self {
            nodes: vec![Node::default(), Node::default()],
            exploded_depths: 0,
            decoding,
            cluster_decoding: decoding,
            is_for_inference: false,
            scalars_for: None,
            exact_names: BTreeSet::new(),
            letters: RefCell::default(),
            letters_of_record: RefCell::default(),
            unread: UnreadFields::default(),
        }
    }

    /// A selection without inputs, which keeps the whole record as tokens.
    pub fn everything() -> Self {
        let mut all = Self::new(Decoding::NEWEST);
        all.node_mut(NodeId::ROOT).is_whole = true;
        all
    }

    fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id.index()]
    }

    /// The child of `parent` that `step` leads to, which is added if it is new.
    fn child(&mut self, parent: NodeId, step: &PathStep) -> NodeId {
        let new = NodeId(self.nodes.len() as u32);
        let parent = &mut self.nodes[parent.index()];
        let path = match step {
            PathStep::Member(name) => format!("{}{name}", parent.path),
            PathStep::Element(index) => format!("{}[{index}]", parent.path),
        };
        let child = match step {
            PathStep::Member(name) => {
                parent.members.add(name, new, self.decoding < Decoding::V0_4 || self.exact_names.contains(&path))
            }
            PathStep::Element(index) => parent.element(*index).unwrap_or_else(|| {
                parent.elements.push((*index, new));
                new
            }),
        };
        self.nodes.extend((child == new).then(|| Node { path: path + ".", ..Node::default() }));
        child
    }

    pub fn add_input(&mut self, path: &[PathStep], input: usize, column: &Input) {
        let mut at = NodeId::ROOT;
        for step in path {
            if matches!(step, PathStep::Member(_)) {
                self.node_mut(at).input_below.get_or_insert(input);
            }
            at = self.child(at, step);
            self.node_mut(at).inputs_within.push(input);
        }
        let node = self.node_mut(at);
        node.inputs.push(input);
        node.is_whole |= column.kind.is_nested();
        node.only_input = u16::try_from(input).ok().zip(Some(column.kind));
        node.only_input.take_if(|_| node.inputs.len() > 1 || !column.takes_values_as_they_are());
    }

    pub fn add_key_value_list(&mut self, path: &[PathStep]) {
        let at = path.iter().fold(NodeId::ROOT, |at, step| self.child(at, step));
        self.node_mut(at).is_key_value_list = true;
    }

    /// Marks the path of `explode`. An empty path explodes a record that is itself an array.
    pub fn explode(&mut self, path: &[PathStep]) {
        let mut at = NodeId::ROOT;
        self.node_mut(at).explode_depth = path.is_empty().then_some(0);
        for (depth, step) in path.iter().enumerate() {
            at = self.child(at, step);
            self.node_mut(at).explode_depth = Some(depth);
        }
        self.exploded_depths = path.len().max(1);
    }

    #[inline(always)]
    pub fn exploded_depths(&self) -> usize {
        self.exploded_depths
    }

    #[inline(always)]
    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.index()]
    }

    fn place(&self, id: NodeId) -> Place {
        let node = self.node(id);
        let explodes = node.explode_depth.is_some();
        let withdraws = self.decoding >= Decoding::V0_3_1 && node.has_parts();
        Place {
            node: id,
            keeps_all: node.is_whole,
            explodes,
            withdraws,
            only_input: node.only_input.filter(|_| !explodes),
            counter: 0,
        }
    }

    pub fn root(&self) -> Place {
        self.place(NodeId::ROOT)
    }

    /// The place of a map's entry, whose key must match exactly. The caller must still apply [`Place::under`] to this place
    /// and to those of fields; without that they depend only on the node and the names, so decoders can cache them.
    #[inline]
    pub fn member(&self, parent: NodeId, key: &[u8]) -> Place {
        self.node(parent).members.exactly(key).map_or(Place::UNWANTED, |id| self.place(id))
    }

    /// The place of a field in an object whose other fields are not known yet. `None` if it depends on those, since the field
    /// may stand in for one that is spelled otherwise.
    #[inline]
    pub fn field(&self, parent: NodeId, name: &[u8], buffer: &mut Vec<u8>) -> Option<Place> {
        match self.node(parent).members.find(name, buffer) {
            Some(Found::Exactly(id)) => Some(self.place(id)),
            Some(Found::Folded(_)) => None,
            None => Some(self.unwanted(parent, name)),
        }
    }

    /// The place of a field that no path names.
    #[inline]
    fn unwanted(&self, parent: NodeId, name: &[u8]) -> Place {
        let node = self.node(parent);
        let is_kept = parent == NodeId::NONE || node.is_whole;
        Place { counter: if is_kept { 0 } else { self.unread.counter_of(&node.path, name) }, ..Place::UNWANTED }
    }

    /// The places of all of an object's fields.
    pub fn fields<'a>(&self, parent: NodeId, names: impl Iterator<Item = &'a [u8]>) -> Vec<Place> {
        self.fields_noting(parent, names, &mut self.letters_of_record.borrow_mut())
    }

    pub fn accept_letter(&mut self, letter: Letter) {
        self.letters.get_mut().insert(letter);
    }

    /// The paths of the names that an object has had in both cases.
    pub fn letters_in_both_cases(&self) -> BTreeSet<String> {
        let path = |&(node, letter, _): &Letter| format!("{}{}", self.node(node).path, char::from(letter));
        self.letters.borrow().iter().filter(|it| it.2 == OtherCase::Beside).map(path).collect()
    }

    /// Fails if the record that was just read has a name of one letter only in its other case. Feeds with such names often use
    /// both, so nothing says whether that is the same field.
    #[inline]
    pub fn refuse_other_case(&self) -> Result<()> {
        let letters = self.letters_of_record.borrow();
        if letters.is_empty() || self.decoding < Decoding::V0_5 {
            return Ok(());
        }
        let Some(&(node, own, _)) = letters.iter().find(|it| it.2 == OtherCase::Instead) else { return Ok(()) };
        let [own, other] = [own, own ^ (b'a' - b'A')].map(|it| format!("{}{}", self.node(node).path, char::from(it)));
        Err(Rejection::new(format_args!(
            "the field {other:?} may or may not be {own:?}; if it is, name it in the column's from, and if not, declare both cases"
        )))
    }

    fn fields_noting<'a>(
        &self,
        parent: NodeId,
        names: impl Iterator<Item = &'a [u8]>,
        noted: &mut BTreeSet<Letter>,
    ) -> Vec<Place> {
        let (members, names) = (&self.node(parent).members, Vec::from_iter(names));
        let ids = members.resolve(names.iter().copied());
        let letters = names.iter().filter_map(|name| if let [letter @ ..=b'z'] = **name { Some(letter) } else { None });
        let has_letter = letters.fold(0_u128, |all, letter| all | 1 << letter);
        for (name, id) in names.iter().zip(&ids) {
            if let [letter] = **name
                && letter.is_ascii_alphabetic()
                && let Some(Found::Folded(_)) = members.find(name, &mut Vec::new())
            {
                let other = if id.is_some() { OtherCase::Instead } else { OtherCase::Beside };
                let own = letter ^ (b'a' - b'A');
                if id.is_some() || has_letter & 1 << own != 0 {
                    noted.insert((parent, own, other));
                }
            }
        }
        ids.into_iter()
            .zip(names)
            .map(|(id, name)| id.map_or_else(|| self.unwanted(parent, name), |id| self.place(id)))
            .collect()
    }

    #[inline]
    pub fn element(&self, array: Place, index: u32) -> Place {
        let node = self.node(array.node);
        if array.explodes {
            Place { explodes: false, ..array }
        } else if node.is_key_value_list {
            Place::ALL
        } else {
            node.element(index).map_or(Place::UNWANTED, |id| self.place(id)).under(array)
        }
    }
}

/// The places of the fields of a schema's record types, so that their names are looked up once and not for each record.
#[derive(Default)]
pub struct FieldPlaces {
    /// By node and record type: where its fields start in `places`, and a name that it has only in the other case.
    starts: HashMap<(NodeId, usize), (usize, Option<Letter>)>,
    places: Vec<Place>,
}

impl FieldPlaces {
    /// The position of the first field of the type `record`, which has these `names`, when it is found at `node`.
    #[inline]
    pub fn start<'a>(
        &mut self,
        selection: &Selection,
        node: NodeId,
        record: usize,
        names: impl Iterator<Item = &'a str>,
    ) -> usize {
        let &mut (start, other_case) = self.starts.entry((node, record)).or_insert_with(|| {
            let (start, mut letters) = (self.places.len(), BTreeSet::new());
            self.places.extend(selection.fields_noting(node, names.map(str::as_bytes), &mut letters));
            selection.letters.borrow_mut().extend(&letters);
            (start, letters.into_iter().find(|it| it.2 == OtherCase::Instead))
        });
        if let Some(letter) = other_case {
            selection.letters_of_record.borrow_mut().insert(letter);
        }
        start
    }

    #[inline(always)]
    pub fn get(&self, position: usize) -> Place {
        self.places[position]
    }
}
