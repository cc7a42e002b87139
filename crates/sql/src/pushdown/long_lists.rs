//! Puts the values that were [cut from a statement's lists](crate::parse::shape::Lift::Lists) back into its scans' conditions.

use crate::{
    error::invalid,
    parse::shape::CutOff,
    pushdown::template::{Condition, Hole},
};
use baton_types::Value;
use datafusion::error::Result;

impl Condition {
    /// Fails unless each list that was cut is still a list, in which its last two values are treated alike.
    pub fn extend_lists(&mut self, cut: &CutOff) -> Result<()> {
        let taken_apart = || invalid("a list has been taken apart");
        let slot = &(cut.after..=cut.after);
        match self {
            Self::Fixed(_) => {}
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().try_for_each(|part| part.extend_lists(cut))?,
            Self::Not(inner) => inner.extend_lists(cut)?,
            Self::Is(hole, _) | Self::Compare(_, _, hole) if hole.reads(slot) => return Err(taken_apart()),
            Self::Is(..) | Self::Compare(..) => {}
            Self::In { list, .. } => {
                for last in list.iter().filter(|hole| hole.reads(slot)).cloned().collect::<Vec<_>>() {
                    if !list.contains(&last.replacing(cut.after, &|| Hole::Slot(cut.after - 1))) {
                        return Err(taken_apart());
                    }
                    crate::error::spend(cut.values.iter().map(|it| size_of::<Value>() + it.text_bytes()).sum())?;
                    list.extend(cut.values.iter().map(|it| last.replacing(cut.after, &|| Hole::Literal(it.clone()))));
                }
            }
        }
        Ok(())
    }
}

impl Hole {
    fn replacing(&self, slot: usize, with: &dyn Fn() -> Self) -> Self {
        match self {
            Self::Slot(own) if *own == slot => with(),
            Self::Literal(_) | Self::Slot(_) => self.clone(),
            Self::Call(function, arguments) => {
                Self::Call(function.clone(), arguments.iter().map(|it| it.replacing(slot, with)).collect())
            }
            Self::Cast(inner, from, to) => Self::Cast(Box::new(inner.replacing(slot, with)), *from, *to),
        }
    }
}
