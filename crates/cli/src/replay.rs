//! `baton table replay`: has the broker read a table's rejected events again, batch by batch.

use crate::{
    client::{Client, Failure, LOOK_FIRST},
    terminal::{self, count},
};
use serde_json::{Value, json};

/// How often a batch is tried. A batch is refused if the coordinator has merged its files meanwhile, and a retry soon
/// succeeds.
const TRIES: usize = 5;

/// Replays batch after batch, and says what became of the events.
pub async fn run(client: &Client, table: &str, yes: bool) -> anyhow::Result<String> {
    let (mut batches, mut up_to) = (Vec::new(), Value::Null);
    loop {
        let batch = next_batch(client, table, &up_to, yes).await.map_err(|failure| {
            let why = failure.to_string().replace(LOOK_FIRST, "; one more batch may have been replayed");
            let message = format!("{why}\n{}Run it again for the rest; no event is replayed twice.", report(&batches));
            match failure {
                Failure::Unknown(_) => Failure::Unknown(message).into(),
                _ => anyhow::anyhow!(message),
            }
        })?;
        if batch["done"] == true {
            return Ok(report(&batches));
        }
        up_to = batch["up_to"].clone();
        batches.push(batch);
    }
}

async fn next_batch(client: &Client, table: &str, up_to: &Value, yes: bool) -> Result<Value, Failure> {
    let (path, body) = (["tables", table, "replay"], json!({"up_to": up_to, "confirm": yes}));
    for _ in 1..TRIES {
        match client.post_change(&path, &body).await {
            Err(Failure::Refused(_) | Failure::Busy(_)) => {}
            outcome => return outcome,
        }
    }
    client.post_change(&path, &body).await
}

fn report(batches: &[Value]) -> String {
    let total = |field: &str| batches.iter().filter_map(|batch| batch[field].as_u64()).sum::<u64>();
    let reason = batches.iter().map(|batch| &batch["reason"]).find(|it| !it.is_null());
    let mut text =
        format!("replayed {}, which gave {}\n", count(total("accepted"), "event"), count(total("rows"), "row"));
    let others = [
        ("filtered", "event", "gave no row".into()),
        ("deleted", "row", "left out as deleted or replaced".into()),
        ("too_old", "row", "left out as older than the retention".into()),
        ("rejected", "event", format!("rejected again and kept ({})", reason.map(terminal::cell).unwrap_or_default())),
        ("lost", "event", "lost from deep storage".into()),
    ];
    for (field, noun, what) in others.into_iter().filter(|(field, ..)| total(field) > 0) {
        text += &format!("{} {what}\n", count(total(field), noun));
    }
    if let Some(note) = batches.iter().find_map(|batch| batch.get("note")) {
        text += &format!("{}\n", terminal::cell(note));
    }
    text
}
