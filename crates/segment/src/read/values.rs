//! The keys that a block stores, before they are spread over its rows: plainly, through a table, with exceptions,
//! or along a line.

use crate::{
    BLOCK, Mask, double,
    format::{BlockEntry, Coding, EXCEPTIONS_HEADER_BYTES, Line, NO_DECIMALS, word},
    pack::{self, Aligned, Lane, Packed, Simd},
};

/// The stored values of one block. All methods work on *offsets*, which are keys less the block's least key.
#[derive(Clone, Copy)]
pub(super) struct Values<'a> {
    /// The packed numbers. Their meaning, and the bytes that follow them, depend on the coding.
    packed: Packed<'a>,
    coding: Coding,
    min: i64,
    /// The greatest offset.
    range: u64,
}

impl<'a> Values<'a> {
    #[inline(always)]
    pub fn new(entry: BlockEntry, bytes: &'a [u8]) -> Option<Self> {
        let packed = Packed::new(bytes, entry.packed.into(), entry.width)?;
        Some(Self { packed, coding: entry.coding(), min: entry.min, range: entry.max.wrapping_sub(entry.min) as u64 })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.packed.len()
    }

    /// Whether every offset is within the range, and all methods agree about them. Needs at most [`BLOCK`] values.
    pub fn is_sound(&self) -> bool {
        match self.coding {
            Coding::Plain => self.packed.width() == pack::width_for(self.range) && is_at_most(self.packed, self.range),
            Coding::Table => Table::new(*self).is_some_and(|table| table.is_sound(self.range)),
            Coding::Exceptions => Exceptions::new(*self).is_some_and(|exceptions| exceptions.is_sound(self.range)),
            Coding::Line => {
                self.packed.width() < pack::width_for(self.range)
                    && self.between_unpacked(0, self.range) == Mask::first(self.len())
            }
        }
    }

    fn table(&self) -> Table<'a> {
        Table::new(*self).expect("checked when opened")
    }

    fn exceptions(&self) -> Exceptions<'a> {
        Exceptions::new(*self).expect("checked when opened")
    }

    /// Packed values are followed by more bytes than a line takes, even in a hostile file.
    #[inline]
    fn line(&self) -> Line {
        Line { start: word(self.packed.following(), 0), rise: word(self.packed.following(), 8) }
    }

    fn unpack_along_line<T: Lane>(&self, base: T, to: &mut [T; BLOCK]) {
        let line = self.line();
        self.packed.unpack(Simd::best(), base, to);
        pack::vectorized(
            #[inline(always)]
            || to.iter_mut().enumerate().for_each(|(position, to)| *to = to.plus(line.height(position))),
        );
    }

    fn between_unpacked(&self, low: u64, high: u64) -> Mask {
        let mut above_low = [0; BLOCK];
        self.unpack(low.wrapping_neg() as i64, &mut above_low);
        pack::vectorized(
            #[inline(always)]
            || Mask::of(&above_low[..self.len()], |above_low| above_low as u64 <= high - low),
        )
    }

    /// Writes `base` plus each offset.
    #[inline]
    pub fn unpack<T: Lane>(&self, base: T, to: &mut [T; BLOCK]) {
        match self.coding {
            Coding::Plain => self.packed.unpack(Simd::best(), base, to),
            Coding::Table => self.table().unpack(base, to),
            Coding::Exceptions => self.exceptions().unpack(base, to),
            Coding::Line => self.unpack_along_line(base, to),
        }
    }

    /// Fills `to` with `base` plus each offset from the `first` on.
    #[inline]
    pub fn unpack_from<T: Lane>(&self, base: T, first: usize, to: &mut [T]) {
        match self.coding {
            Coding::Plain => self.packed.unpack_from(Simd::best(), base, first, to),
            _ => copy_from(|all| self.unpack(base, all), base, first, to),
        }
    }

    /// See [`Packed::unpack_rows`].
    #[inline]
    pub fn unpack_rows<T: Lane>(&self, base: T, rows: &Mask, to: &mut [T]) -> bool {
        self.coding == Coding::Plain && self.packed.unpack_rows(Simd::best(), base, rows, to)
    }

    /// Writes `base` plus the offsets at some positions.
    #[inline(always)]
    pub fn gather<T: Lane>(&self, base: T, positions: &[u16], to: &mut [T]) {
        match self.coding {
            Coding::Plain => self.packed.gather(Simd::best(), base, positions, to),
            _ => self.gather_coded(base, positions, to),
        }
    }

    #[inline(never)]
    fn gather_coded<T: Lane>(&self, base: T, positions: &[u16], to: &mut [T]) {
        /// From so many positions on, unpacking the whole block is faster.
        const MANY: usize = BLOCK / 4;
        let places = to.iter_mut().zip(positions.iter().map(|&position| usize::from(position)));
        if positions.len() >= MANY {
            let mut all = [base; BLOCK];
            self.unpack(base, &mut all);
            places.for_each(|(to, position)| *to = all[position % BLOCK]);
        } else if self.coding == Coding::Table {
            let table = self.table();
            places.for_each(|(to, position)| *to = base.plus(table.get(position)));
        } else if self.coding == Coding::Line {
            let line = self.line();
            places.for_each(|(to, position)| *to = base.plus(self.packed.get(position)).plus(line.height(position)));
        } else {
            let exceptions = self.exceptions();
            places.for_each(|(to, position)| *to = base.plus(exceptions.get(position)));
        }
    }

    #[inline(always)]
    pub fn get(&self, position: usize) -> u64 {
        if self.coding == Coding::Plain {
            return self.packed.get(position);
        }
        let mut offset = [0i64];
        self.gather_coded(0, &[position as u16], &mut offset);
        offset[0] as u64
    }

    /// The positions whose offset is in `low..=high`, which must be within the range and not be empty.
    #[inline]
    pub fn between(&self, low: u64, high: u64) -> Mask {
        match self.coding {
            Coding::Plain => self.packed.between(Simd::best(), low, high),
            Coding::Table => self.table().between(low, high),
            Coding::Exceptions => self.exceptions().between(low, high),
            Coding::Line => self.between_unpacked(low, high),
        }
    }

    /// As [`Self::between`], with the same work whatever `low` and `high` are.
    #[inline]
    pub fn between_blindly(&self, low: u64, high: u64) -> Mask {
        match self.coding {
            Coding::Plain => self.packed.between(Simd::best(), low, high),
            _ => self.between_unpacked(low, high),
        }
    }
}

/// Fills `to` with a block's items from the `first` on, given a way to unpack them all.
#[inline(never)]
pub(super) fn copy_from<T: Lane>(unpack: impl FnOnce(&mut [T; BLOCK]), any: T, first: usize, to: &mut [T]) {
    let mut all = [any; BLOCK];
    unpack(&mut all);
    to.copy_from_slice(&all[first..][..to.len()]);
}

/// Whether no packed value exceeds `most`, which must fit the width.
fn is_at_most(packed: Packed, most: u64) -> bool {
    most.count_ones() == u32::from(packed.width()) || packed.between(Simd::best(), 0, most) == Mask::first(packed.len())
}

/// The first of `0..end` that is not `before`.
fn partition_point(end: u64, before: impl Fn(u64) -> bool) -> u64 {
    let (mut from, mut to) = (0, end);
    while from < to {
        let middle = from.midpoint(to);
        (from, to) = std::hint::select_unpredictable(before(middle), (middle + 1, to), (from, middle));
    }
    from
}

/// The positions of `packed` whose value, which is below `end`, stands for an offset in `low..=high`.
/// Greater values must stand for greater offsets.
fn standing_between(packed: Packed, end: u64, offset: impl Fn(u64) -> i128, low: u64, high: u64) -> Mask {
    let from = partition_point(end, |value| offset(value) < low.into());
    if from == end || offset(from) > high.into() {
        return Mask::NONE;
    }
    let to = if low == high { from + 1 } else { partition_point(end, |value| offset(value) <= high.into()) };
    packed.between(Simd::best(), from, to - 1)
}

/// A block that has few distinct keys for their width lists them once, in order.
struct Table<'a> {
    places: Packed<'a>,
    offsets: Packed<'a>,
}

impl<'a> Table<'a> {
    #[inline]
    fn new(values: Values<'a>) -> Option<Self> {
        let (count, rest) = values.packed.following().split_first_chunk()?;
        let offsets = Packed::new(rest, u16::from_le_bytes(*count).into(), pack::width_for(values.range))?;
        Some(Self { places: values.packed, offsets })
    }

    fn is_sound(&self, range: u64) -> bool {
        let count = self.offsets.len();
        (2..=BLOCK).contains(&count)
            && self.places.width() == pack::width_for(count as u64 - 1)
            && is_at_most(self.places, count as u64 - 1)
            && (1..count).all(|i| self.offsets.get(i - 1) < self.offsets.get(i))
            && self.offsets.get(count - 1) <= range
    }

    #[inline]
    fn get(&self, position: usize) -> u64 {
        self.offsets.get(self.places.get(position) as usize)
    }

    fn unpack<T: Lane>(&self, base: T, to: &mut [T; BLOCK]) {
        let (Aligned(keys), Aligned(places)) = (&mut Aligned::zeroed(), &mut Aligned::<u32>::zeroed());
        self.offsets.unpack(Simd::best(), base, keys);
        self.places.unpack(Simd::best(), 0, places);
        pack::look_up(Simd::best(), keys, self.offsets.len(), &places[..self.places.len()], to);
    }

    fn between(&self, low: u64, high: u64) -> Mask {
        let offset = |place: u64| self.offsets.get(place as usize).into();
        standing_between(self.places, self.offsets.len() as u64, offset, low, high)
    }
}

/// A block whose keys are mostly close together packs those as narrow numbers, and lists the others as exceptions.
struct Exceptions<'a> {
    /// Each number is the key less `base` or, with `decimals`, the scaled double less `base`. All ones mark an
    /// exception.
    narrow: Packed<'a>,
    base: i64,
    decimals: Option<u8>,
    min: i64,
    /// The positions of the exceptions, ascending.
    positions: &'a [[u8; 2]],
    offsets: Packed<'a>,
}

impl<'a> Exceptions<'a> {
    #[inline]
    fn new(values: Values<'a>) -> Option<Self> {
        let (header, rest) = values.packed.following().split_first_chunk::<EXCEPTIONS_HEADER_BYTES>()?;
        let (base, decimals) = (word(header, 0) as i64, Some(header[8]).filter(|&it| it != NO_DECIMALS));
        let count = usize::from(u16::from_le_bytes([header[9], header[10]]));
        let (positions, rest) = rest.split_at_checked(2 * count)?;
        let offsets = Packed::new(rest, count, pack::width_for(values.range))?;
        let (narrow, min) = (values.packed, values.min);
        Some(Self { narrow, base, decimals, min, positions: positions.as_chunks().0, offsets })
    }

    #[inline]
    fn marker(&self) -> u64 {
        self.narrow.ones()
    }

    fn listed(&self) -> impl Iterator<Item = (usize, u64)> {
        let positions = self.positions.iter().map(|&position| usize::from(u16::from_le_bytes(position)));
        positions.enumerate().map(|(i, position)| (position, self.offsets.get(i)))
    }

    fn is_sound(&self, range: u64) -> bool {
        let fits = |width| self.narrow.width() > 0 && self.narrow.width() < width;
        let Some(top) = self.base.checked_add_unsigned(self.marker()).filter(|_| fits(pack::width_for(range))) else {
            return false;
        };
        let are_decimals =
            |it| it <= double::MAX_DECIMALS && -double::MAX_SCALED <= self.base && top <= double::MAX_SCALED;
        if !self.decimals.is_none_or(are_decimals) {
            return false;
        }
        let marked = self.narrow.between(Simd::best(), self.marker(), self.marker());
        let listed = marked.list(&mut [0; BLOCK]).iter().map(|it| it.to_le_bytes()).eq(self.positions.iter().copied());
        listed && self.between(0, range) == Mask::first(self.narrow.len())
    }

    /// The key that a narrow number stands for.
    #[inline(always)]
    fn key(&self, narrow: u64) -> i64 {
        let number = self.base.wrapping_add(narrow as i64);
        if self.decimals.is_some() { double::key(double::value(number, self.decimals)) } else { number }
    }

    #[inline]
    fn get(&self, position: usize) -> u64 {
        let narrow = self.narrow.get(position);
        if narrow != self.marker() {
            return self.key(narrow).wrapping_sub(self.min) as u64;
        }
        self.offsets.get(self.positions.partition_point(|&it| usize::from(u16::from_le_bytes(it)) < position))
    }

    fn unpack<T: Lane>(&self, base: T, to: &mut [T; BLOCK]) {
        if self.decimals.is_some() {
            let mut narrow = [0i64; BLOCK];
            self.narrow.unpack(Simd::best(), self.base, &mut narrow);
            let min = self.min;
            double::convert_all(&mut narrow, self.decimals, move |double| double::key(double).wrapping_sub(min));
            pack::vectorized(
                #[inline(always)]
                || to.iter_mut().zip(&narrow).for_each(move |(to, &offset)| *to = base.plus(offset as u64)),
            );
        } else {
            self.narrow.unpack(Simd::best(), base.plus(self.base.wrapping_sub(self.min) as u64), to);
        }
        self.listed().for_each(|(position, offset)| to[position] = base.plus(offset));
    }

    fn between(&self, low: u64, high: u64) -> Mask {
        let offset = |narrow| i128::from(self.key(narrow)) - i128::from(self.min);
        let mut found = standing_between(self.narrow, self.marker(), offset, low, high);
        for (position, offset) in self.listed() {
            found.0[position / 64] |= u64::from(low <= offset && offset <= high) << (position % 64);
        }
        found
    }
}
