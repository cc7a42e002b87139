//! Decoders on other JSON parsers, to time ours against. Each feeds the same `Writer`, copies no string that has no escapes,
//! skips what is not wanted, and remembers the order of an object's members as ours does.

use crate::{
    Decoder,
    rejection::{Rejection, Result},
    selection::Place,
    value::{Text, Value},
    writer::{Writer, deeper},
};
use jiter::{Jiter, NumberAny, NumberInt, Peek};
use serde::de::{self, DeserializeSeed, IgnoredAny};
use simd_json::{Node, StaticNode};

pub const RIVALS: [&str; 4] = ["jiter", "simd-json", "sonic-rs", "serde_json"];

pub fn rival(name: &str) -> Box<dyn Decoder> {
    match name {
        "jiter" => Box::<WithJiter>::default(),
        "simd-json" => Box::new(WithSimdJson {
            names: Names::default(),
            copy: Vec::new(),
            buffers: simd_json::Buffers::default(),
            tape: simd_json::Tape::null(),
        }),
        "sonic-rs" => Box::<WithSerde<true>>::default(),
        _ => Box::<WithSerde<false>>::default(),
    }
}

/// By an object's node and a member's position in it: the name that was last there.
#[derive(Default)]
struct Names(Vec<Vec<(Vec<u8>, Place)>>);

impl Names {
    #[inline(always)]
    fn place(&mut self, to: &mut Writer, object: Place, position: usize, name: &[u8]) -> Place {
        if object.keeps_all {
            let name = text(to, name);
            return to.member(object, name);
        }
        if let Some((_, place)) =
            self.0.get(object.node.index()).and_then(|it| it.get(position)).filter(|it| it.0 == name)
        {
            return *place;
        }
        let place = to.selection.member(object.node, name);
        self.0.resize_with(self.0.len().max(object.node.index() + 1), Vec::new);
        let known = &mut self.0[object.node.index()];
        known.truncate(position);
        known.push((name.into(), place));
        place
    }
}

#[inline(always)]
fn text(to: &mut Writer, bytes: &[u8]) -> Text {
    match bytes.as_ptr().addr().checked_sub(to.record.as_ptr().addr()).filter(|start| *start < to.record.len()) {
        Some(start) => Text::in_record(start..start + bytes.len()),
        None => Text::copied(bytes, &mut to.stage.scratch),
    }
}

#[derive(Default)]
struct WithJiter(Names);

impl Decoder for WithJiter {
    fn decode(&mut self, start: usize, to: &mut Writer) -> Result<()> {
        let mut from = Jiter::new(&to.record[start..]);
        let peek = from.peek().map_err(Rejection::new)?;
        self.value(&mut from, peek, to, to.selection.root(), 0)?;
        from.finish().map_err(Rejection::new)
    }
}

impl WithJiter {
    #[inline(always)]
    fn value(&mut self, from: &mut Jiter, peek: Peek, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        let read = match peek {
            _ if !place.is_wanted() => from.known_skip(peek),
            Peek::String => from.known_str().map(|it| {
                let text = text(to, it.as_bytes());
                to.scalar(place, Value::String(text));
            }),
            Peek::Object => return self.object(from, to, place, deeper(depth)?),
            Peek::Array => return self.array(from, to, place, deeper(depth)?),
            Peek::True | Peek::False => from.known_bool(peek).map(|it| to.scalar(place, Value::Boolean(it))),
            Peek::Null => from.known_null().map(|()| to.scalar(place, Value::Null)),
            _ => from.known_number(peek).map(|number| match number {
                NumberAny::Int(NumberInt::Int(long)) => to.scalar(place, Value::Long(long)),
                NumberAny::Float(double) => to.scalar(place, Value::Double(double)),
            }),
        };
        read.map_err(Rejection::new)
    }

    fn object(&mut self, from: &mut Jiter, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        let open = to.open();
        for position in 0.. {
            let name = if position == 0 { from.next_object_bytes() } else { from.next_key_bytes() };
            let Some(name) = name.map_err(Rejection::new)? else { break };
            let member = self.0.place(to, place, position, name);
            let peek = from.peek().map_err(Rejection::new)?;
            self.value(from, peek, to, member, depth)?;
        }
        to.close_object(open, place);
        Ok(())
    }

    fn array(&mut self, from: &mut Jiter, to: &mut Writer, place: Place, depth: usize) -> Result<()> {
        let (open, mut next, mut count) = (to.open(), from.known_array(), 0);
        while let Some(peek) = next.map_err(Rejection::new)? {
            self.value(from, peek, to, to.selection.element(place, count), depth)?;
            (next, count) = (from.array_step(), count + 1);
        }
        to.close_array(open, place, count);
        Ok(())
    }
}

/// It parses a copy of the record, which it changes, into a tape of nodes.
struct WithSimdJson {
    names: Names,
    copy: Vec<u8>,
    buffers: simd_json::Buffers,
    tape: simd_json::Tape<'static>,
}

impl Decoder for WithSimdJson {
    fn decode(&mut self, _: usize, to: &mut Writer) -> Result<()> {
        to.record.clone_into(&mut self.copy);
        let unchanged_at = (!to.record.contains(&b'\\')).then_some(self.copy.as_ptr().addr());
        let mut tape = std::mem::replace(&mut self.tape, simd_json::Tape(Vec::new())).reset();
        simd_json::fill_tape(&mut self.copy, &mut self.buffers, &mut tape).map_err(Rejection::new)?;
        TapeWalk { nodes: &tape.0, at: 0, names: &mut self.names, unchanged_at }.value(to, to.selection.root());
        self.tape = tape.reset();
        Ok(())
    }
}

struct TapeWalk<'a> {
    nodes: &'a [Node<'a>],
    at: usize,
    names: &'a mut Names,
    /// The copy's address, if its strings are as they are in the record.
    unchanged_at: Option<usize>,
}

impl TapeWalk<'_> {
    #[inline(always)]
    fn value(&mut self, to: &mut Writer, place: Place) {
        self.at += 1;
        match self.nodes[self.at - 1] {
            Node::Object { count, .. } | Node::Array { count, .. } if !place.is_wanted() => self.at += count,
            _ if !place.is_wanted() => {}
            Node::String(it) => {
                let text = match self.unchanged_at.map(|copy| it.as_ptr().addr() - copy) {
                    Some(start) => Text::in_record(start..start + it.len()),
                    None => Text::copied(it.as_bytes(), &mut to.stage.scratch),
                };
                to.scalar(place, Value::String(text));
            }
            Node::Static(StaticNode::I64(long)) => to.scalar(place, Value::Long(long)),
            Node::Static(StaticNode::U64(long)) => to.scalar(place, Value::Long(long as i64)),
            Node::Static(StaticNode::F64(double)) => to.scalar(place, Value::Double(double)),
            Node::Static(StaticNode::Bool(boolean)) => to.scalar(place, Value::Boolean(boolean)),
            Node::Static(StaticNode::Null) => to.scalar(place, Value::Null),
            Node::Object { len, .. } => self.object(to, place, len),
            Node::Array { len, .. } => self.array(to, place, len as u32),
        }
    }

    fn object(&mut self, to: &mut Writer, place: Place, len: usize) {
        let open = to.open();
        for position in 0..len {
            let Node::String(name) = self.nodes[self.at] else { unreachable!("a member starts with its name") };
            self.at += 1;
            let member = self.names.place(to, place, position, name.as_bytes());
            self.value(to, member);
        }
        to.close_object(open, place);
    }

    fn array(&mut self, to: &mut Writer, place: Place, len: u32) {
        let open = to.open();
        (0..len).for_each(|index| self.value(to, to.selection.element(place, index)));
        to.close_array(open, place, len);
    }
}

#[derive(Default)]
struct WithSerde<const SONIC: bool>(Names);

impl<const SONIC: bool> Decoder for WithSerde<SONIC> {
    fn decode(&mut self, _: usize, to: &mut Writer) -> Result<()> {
        let (record, place) = (str::from_utf8(to.record).map_err(Rejection::new)?, to.selection.root());
        let seed = Seed { names: &mut self.0, to, place };
        if SONIC {
            seed.deserialize(&mut sonic_rs::Deserializer::from_str(record)).map_err(Rejection::new)
        } else {
            seed.deserialize(&mut serde_json::Deserializer::from_str(record)).map_err(Rejection::new)
        }
    }
}

struct Seed<'a, 'w> {
    names: &'a mut Names,
    to: &'a mut Writer<'w>,
    place: Place,
}

impl<'de> DeserializeSeed<'de> for Seed<'_, '_> {
    type Value = ();

    #[inline(always)]
    fn deserialize<D: de::Deserializer<'de>>(self, from: D) -> std::result::Result<(), D::Error> {
        if self.place.is_wanted() {
            from.deserialize_any(self)
        } else {
            from.deserialize_ignored_any(IgnoredAny).map(drop)
        }
    }
}

macro_rules! scalars {
    ($($method:ident($($name:ident: $kind:ty)?) => $value:expr;)*) => {$(
        #[inline(always)]
        fn $method<E>(self $(, $name: $kind)?) -> std::result::Result<(), E> {
            self.to.scalar(self.place, $value);
            Ok(())
        }
    )*};
}

impl<'de> de::Visitor<'de> for Seed<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("JSON")
    }

    scalars! {
        visit_unit() => Value::Null;
        visit_bool(it: bool) => Value::Boolean(it);
        visit_i64(it: i64) => Value::Long(it);
        visit_u64(it: u64) => Value::Long(it as i64);
        visit_f64(it: f64) => Value::Double(it);
    }

    #[inline(always)]
    fn visit_str<E>(self, it: &str) -> std::result::Result<(), E> {
        let text = text(self.to, it.as_bytes());
        self.to.scalar(self.place, Value::String(text));
        Ok(())
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> std::result::Result<(), A::Error> {
        let (Self { names, to, place }, mut count) = (self, 0);
        let open = to.open();
        while items.next_element_seed(Seed { place: to.selection.element(place, count), names, to })?.is_some() {
            count += 1;
        }
        to.close_array(open, place, count);
        Ok(())
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut members: A) -> std::result::Result<(), A::Error> {
        let (Self { names, to, place }, mut position) = (self, 0);
        let open = to.open();
        while let Some(name) = members.next_key::<&str>()? {
            members.next_value_seed(Seed { place: names.place(to, place, position, name.as_bytes()), names, to })?;
            position += 1;
        }
        to.close_object(open, place);
        Ok(())
    }
}
