//! Users, their tokens and their rights.

use super::{
    guard::{Admin, Known},
    message::{Json, Name, Reply},
};
use crate::{Code, access};
use baton_catalog::{Grant, Op, Right, UserOp};
use serde::Deserialize;
use serde_json::{Value, json};

/// In place of a table's name: those that the user has no other grant on, and the cluster itself.
const ALL_TABLES: &str = "*";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewUser {
    name: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewGrant {
    table: String,
    rights: Vec<Right>,
    #[serde(rename = "where")]
    condition: Option<String>,
}

pub async fn list(Admin(by): Admin) -> Reply {
    let catalog = &by.caller.catalog;
    let users = catalog.users.iter().map(|(name, user)| {
        let grants = user.grants.iter().filter_map(|(table, Grant { rights, rows })| {
            let table = table.map_or(Some(ALL_TABLES), |id| Some(&catalog.tables.get(&id)?.spec.name))?;
            Some(json!({"table": table, "rights": rights, "where": rows.as_ref().map(|(text, _)| text)}))
        });
        json!({"name": name, "grants": grants.collect::<Value>()})
    });
    Ok(users.collect::<Value>().into())
}

pub async fn create(Admin(by): Admin, Json(NewUser { name }): Json<NewUser>) -> Reply {
    if by.service.door.is_open(&by.caller.catalog) {
        let why = "a first user would lock everyone else out; start the brokers with --admin-token-file first";
        return Err(Code::Conflict.because(why));
    }
    let plain = |c: char| c.is_ascii_alphanumeric() || "_-.@".contains(c);
    if !(1..=64).contains(&name.len()) || !name.starts_with(char::is_alphanumeric) || !name.chars().all(plain) {
        return Err(Code::BadRequest.because("name: use a letter or digit, then up to 63 of those or of _ - . @"));
    }
    if name == access::ADMIN {
        return Err(Code::BadRequest.because("name: admin is the user of --admin-token-file; choose another"));
    }
    issue(&by, name, UserOp::Create).await
}

pub async fn new_token(Admin(by): Admin, Name(name): Name) -> Reply {
    issue(&by, name, UserOp::NewToken).await
}

/// The reply is the only place where the token can ever be read.
async fn issue(by: &Known, name: String, op: fn([u8; 32]) -> UserOp) -> Reply {
    let token = access::new_token(&name);
    let what = format!("a new token for {name}");
    by.commit_with_reply(&what, Op::User(name, op(access::hash(&token))), json!({"token": token})).await
}

pub async fn drop(Admin(by): Admin, Name(name): Name) -> Reply {
    by.commit(&format!("the drop of user {name}"), Op::User(name, UserOp::Drop)).await
}

/// No rights take the grant away.
pub async fn grant(Admin(by): Admin, Name(name): Name, Json(new): Json<NewGrant>) -> Reply {
    let table = (new.table != ALL_TABLES).then(|| by.table(&new.table)).transpose()?;
    let rows = match (new.condition, &table, &new.rights[..]) {
        (None, ..) => None,
        (Some(text), Some(table), [Right::Read]) => Some((text.clone(), by.service.engine.filter(&text, &table.spec)?)),
        _ => return Err(Code::BadRequest.because("a condition goes with one table, and with the right to read alone")),
    };
    let what = format!("rights {:?} on {} for {name}", new.rights, new.table);
    let grant = (!new.rights.is_empty()).then_some(Grant { rights: new.rights, rows });
    by.commit(&what, Op::User(name, UserOp::Grant(table.map(|table| table.id), grant))).await
}
