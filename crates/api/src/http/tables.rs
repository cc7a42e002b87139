//! Tables as their owners declare them.

use super::{
    Shared,
    message::{self, Json, Named, Options, Reply},
};
use crate::Code;
use baton_catalog::{Op, TableOp, Tail};
use baton_types::TableSpec;
use serde_json::{Value, json};

pub async fn list(service: Shared) -> Reply {
    let catalog = service.broker.head().await?;
    Ok(catalog.tables.values().map(|table| json!(table.spec)).collect::<Value>().into())
}

pub async fn show(named: Named) -> Reply {
    Ok(json!(named.table.spec).into())
}

pub async fn create(service: Shared, Json(spec): Json<TableSpec>) -> Reply {
    spec.validate()?;
    if service.broker.head().await?.table(&spec.name).is_some() {
        return Err(Code::Conflict.because(format!("table {} exists; change it with `baton table update`", spec.name)));
    }
    message::commit(&service, Op::CreateTable(spec.into())).await
}

pub async fn update(named: Named, Json(spec): Json<TableSpec>) -> Reply {
    named.change(TableOp::Update(spec.into())).await
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    budget: Option<f64>,
}

pub async fn advice(Named { service, table }: Named, Options(Budget { budget }): Options<Budget>) -> Reply {
    let budget = Some(budget.unwrap_or(0.5)).filter(|budget| (0.0..=100.0).contains(budget));
    let budget = budget.ok_or_else(|| Code::BadRequest.because("budget: give a share of the raw bytes, like 0.5"))?;
    Ok(json!(service.broker.advise(&table.spec.name, budget).await?).into())
}

/// In the log's own offsets, as producers know them.
pub fn progress(tail: &Tail) -> Value {
    let [cut, sealed, saved] = [tail.cut, tail.sealed, tail.saved].map(|offset| tail.log_offset(offset));
    json!({"cut": cut, "sealed": sealed, "saved": saved})
}

pub async fn offsets(named: Named) -> Reply {
    Ok(named.table.partitions().map(|(id, tail)| (id.to_string(), progress(tail))).collect::<Value>().into())
}
