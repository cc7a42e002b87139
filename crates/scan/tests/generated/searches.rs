//! Searches in compressed dictionaries: LIKE with each treatment of case, and long lists.

use crate::{
    check,
    draw::{Draw, segment},
    for_each_seed,
    row_filters::column,
};
use baton_scan::{Limits, run_here};
use baton_segment::{Compression, Split};
use baton_types::{
    ColumnType, Value,
    scan::{Call, Expr, Filter, Output, Scan},
};
use std::slice::from_ref;

const PIECES: [&str; 10] = ["https://", "Kit", "kit", "IK", "/", "item-", "É", "é", "\u{212a}", "?q="];
/// The reference ignores case by lowering it, which differs from folding for these.
const UNFOLDED_PIECES: [&str; 2] = ["İ", "aΣ"];

fn text(draw: &mut Draw, pieces: &[&str], most: usize) -> String {
    let piece = |draw: &mut Draw| match draw.below(12) {
        0 => draw.below(100).to_string(),
        1 => char::from(b'a' + draw.below(26) as u8).into(),
        _ => draw.pick(pieces).into(),
    };
    draw.several(most, piece).concat()
}

#[test]
fn searches_agree_with_the_reference() {
    for_each_seed(|seed| {
        let (mut draw, may_ignore_case, has_ids) = (Draw::new(seed), seed % 2 == 0, seed % 5 == 4);
        let pieces = if may_ignore_case { PIECES.to_vec() } else { [&PIECES[..], &UNFOLDED_PIECES].concat() };
        let (spec, start) = (draw.table(), text(&mut draw, &pieces, 40));
        let name = |draw: &mut Draw| match has_ids {
            true => format!("order-{:012x}", draw.below(1 << 40)),
            false => draw.pick(&["", start.as_str()]).to_owned() + &text(draw, &pieces, 20),
        };
        let names: Vec<_> = (0..2_000).map(|_| name(&mut draw)).collect();
        let mut rows = vec![draw.file(&spec, 1).1.remove(0); 1_800];
        for (row, name) in rows.iter_mut().zip(&names) {
            row.insert("name", if draw.below(9) == 0 { Value::Null } else { Value::String(name.clone()) });
        }
        let input = segment(&spec, &rows, Compression::Full, &Split::default());
        let dictionary = input.segment.sections()[0].column("name").unwrap().unwrap().dictionary();
        assert_eq!(dictionary.needle(b"a", false).is_none(), has_ids);

        let plain = column("name", ColumnType::String);
        let lowered = Expr::Call(Box::new(Call::new("lower", vec![plain.clone()], ColumnType::String, false)));
        let any_pattern = |draw: &mut Draw| {
            let part: String = draw.pick(&names).chars().skip(draw.below(30)).take(1 + draw.below(12)).collect();
            draw.pick(&["%*%", "%*%", "%*", "*%", "%*%t_%"]).replace('*', &part)
        };
        for round in 0..16 {
            let pattern = any_pattern(&mut draw);
            let filter = match round % 4 {
                _ if round >= 12 => {
                    let value = draw.pick(&[&plain, &lowered]).clone();
                    let ignore_case = may_ignore_case && value == plain && draw.below(2) == 0;
                    // Short parts would match every row.
                    let patterns = (0..80).map(|_| any_pattern(&mut draw)).filter(|it| it.len() > 8);
                    let terms = patterns.map(|pattern| Filter::Like { value: value.clone(), pattern, ignore_case });
                    match round % 2 {
                        0 => Filter::Any(terms.collect()),
                        _ => Filter::All(terms.map(|term| Filter::Not(term.into())).collect()),
                    }
                }
                0 => {
                    let mut values = draw.several(400, |draw| Value::String(draw.pick(&names)));
                    values.extend(["", "🦀"].map(|outermost| Value::String(outermost.into())));
                    values.sort();
                    values.dedup();
                    Filter::In(plain.clone(), values)
                }
                1 => Filter::Like { value: plain.clone(), pattern, ignore_case: may_ignore_case },
                2 => Filter::Like { value: lowered.clone(), pattern: pattern.to_lowercase(), ignore_case: false },
                _ => Filter::Like { value: draw.pick(&[&plain, &lowered]).clone(), pattern, ignore_case: false },
            };
            let scan = Scan { output: Output::Rows(vec![plain.clone()]), ..Scan::count(filter) };
            let partial = run_here(&scan, from_ref(&input), Limits::default());
            check(seed, &scan, &Vec::from_iter(&rows), partial.map(|it| it.0).map_err(Into::into));
        }
    });
}
