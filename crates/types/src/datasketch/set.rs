//! Intersections and differences of theta sketches.

use super::{BadSketch, SketchKind, SketchUnion, read_theta};
use base64::prelude::{BASE64_STANDARD, Engine};
use datasketches::theta::{CompactThetaSketch, ThetaANotB, ThetaIntersection};

#[derive(Clone, Copy, Debug)]
pub enum SetOperation {
    Intersection,
    /// The first without the others.
    Difference,
}

/// Combines theta sketches in Base64. A null is the empty set.
pub fn theta_operation<'a>(
    operation: SetOperation,
    sketches: impl Iterator<Item = Option<&'a str>>,
) -> Result<String, BadSketch> {
    const SAME_SEED: &str = "a sketch of another seed is not read";
    let kind = SketchKind::Theta;
    let empty = SketchUnion::default().to_text(kind);
    let mut result: Option<CompactThetaSketch> = None;
    for text in sketches {
        let next = read_theta(&kind.decode(text.unwrap_or(&empty).as_bytes())?)?;
        result = Some(match (result, operation) {
            (None, _) => next,
            (Some(so_far), SetOperation::Difference) => {
                ThetaANotB::new().compute(&so_far, &next, true).expect(SAME_SEED)
            }
            (Some(so_far), SetOperation::Intersection) => {
                let mut both = ThetaIntersection::new();
                both.update(&so_far).and_then(|()| both.update(&next)).expect(SAME_SEED);
                both.to_sketch(true).expect("it has had sketches")
            }
        });
    }
    Ok(result.map_or(empty, |it| BASE64_STANDARD.encode(it.serialize())))
}
