//! `baton user`: creates and removes users, and sets their tokens, rights and limits.

use crate::{
    client::{Client, Connection},
    sql::items,
    terminal,
};
use anyhow::Context;
use reqwest::Method;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Adds a user without rights, and prints its token, which cannot be shown again
    Create { user: String },
    /// Prints a new token, and ends the old one
    Token { user: String },
    /// Lets an issuer's signed tokens (JWTs) act as this user
    Trust {
        user: String,
        /// The issuer's public keys, as a JSON Web Key Set. Brokers follow the changes at a URL; a file is read once
        #[arg(long, value_name = "FILE_OR_URL")]
        jwks: String,
        /// What the tokens have in `iss`
        #[arg(long)]
        issuer: String,
        /// What the tokens have in `aud`
        #[arg(long)]
        audience: String,
    },
    /// Ends all signed tokens of this user
    Distrust { user: String },
    /// Sets a user's rights on a table
    Grant {
        user: String,
        /// `*` is every table that the user has no other grant on; admin on `*` alone rules the cluster
        table: String,
        #[arg(required = true, value_delimiter = ',', value_parser = ["read", "write", "admin"])]
        rights: Vec<String>,
        // This switch is explained at `NewGrant::condition` in crates/api/src/http/users.rs.
        /// The only rows that the user may read, as in SQL's WHERE. CLAIM('name') is a claim of its signed token
        #[arg(long = "where")]
        condition: Option<String>,
    },
    /// Takes away a user's rights on a table, also those that it has through `*`
    Revoke {
        user: String,
        table: String,
        // This switch is explained at `inherit` in crates/api/src/http/users.rs.
        /// Only remove the user's entry for this table, so that its grant on `*` holds there
        #[arg(long)]
        inherit: bool,
    },
    /// Sets what a user may take of the whole cluster; a limit that is not given is removed
    Limit {
        user: String,
        // This switch and the next three are explained at `NewLimits` in crates/api/src/http/users.rs.
        /// The queries that it may run at a time
        #[arg(long, value_name = "N")]
        queries: Option<std::num::NonZero<u32>>,
        /// The cores that its queries may use on average, such as 8 or 0.5
        #[arg(long, value_name = "N", value_parser = finite)]
        cores: Option<f64>,
        /// As --queries, which holds for each subject of signed tokens apart, but for all of them together
        #[arg(long, value_name = "N")]
        total_queries: Option<std::num::NonZero<u32>>,
        /// As --cores, but for all subjects together
        #[arg(long, value_name = "N", value_parser = finite)]
        total_cores: Option<f64>,
    },
    /// Removes a user
    Drop { user: String },
    /// Prints the users, their rights and their limits
    List,
}

/// JSON would turn any other number into null, which stands for no limit.
fn finite(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|it: &f64| it.is_finite())
        .ok_or("give a number such as 8 or 0.5, or leave it out for no limit")
}

pub async fn run(Args { command, connection }: Args) -> anyhow::Result<()> {
    let client = Client::new(&connection)?;
    let reply = match command {
        Command::Create { user } => client.post_change(&["users"], &json!({"name": user})).await?,
        Command::Token { user } => client.post_change(&["users", &user, "token"], &json!({})).await?,
        Command::Grant { user, table, rights, condition } => {
            let grant = json!({"table": table, "rights": rights, "where": condition});
            let reply = client.post_change(&["users", &user, "grants"], &grant).await?;
            if table == "*" {
                report_exceptions(&client, &user).await;
            }
            reply
        }
        Command::Revoke { user, table, inherit } => {
            client
                .post_change(&["users", &user, "grants"], &json!({"table": table, "rights": [], "inherit": inherit}))
                .await?
        }
        Command::Trust { user, jwks, issuer, audience } => {
            let keys = key_set(&jwks).with_context(|| format!("cannot read a JSON Web Key Set from {jwks}"))?;
            let trust = json!({"issuer": issuer, "audience": audience, "jwks": keys});
            client.post_change(&["users", &user, "trust"], &trust).await?
        }
        Command::Distrust { user } => client.change(client.request(Method::DELETE, &["users", &user, "trust"])).await?,
        Command::Limit { user, queries, cores, total_queries, total_cores } => {
            let mut limits =
                json!({"queries": queries, "cores": cores, "total_queries": total_queries, "total_cores": total_cores});
            limits.as_object_mut().expect("it is an object").retain(|_, limit| !limit.is_null());
            client.post_change(&["users", &user, "limits"], &limits).await?
        }
        Command::Drop { user } => client.change(client.request(Method::DELETE, &["users", &user])).await?,
        Command::List => return list(&client).await,
    };
    match reply["token"].as_str() {
        Some(token) => terminal::write(&format!("{token}\n")).map_err(|error| {
            anyhow::anyhow!("the change was made, but the new token could not be written ({error}); replace the token")
        })?,
        None => terminal::report(&format!("done, at version {}\n", reply["version"])),
    }
    Ok(())
}

/// Names the tables on which a grant on `*` does not hold. The grant has been made, so a failure to list them is none of the command.
async fn report_exceptions(client: &Client, user: &str) {
    let users = client.get(&["users"]).await.unwrap_or_default();
    let grants = items(&users).filter(|it| it["name"] == user).flat_map(|it| items(&it["grants"]));
    let tables: Vec<_> = grants.filter_map(|grant| grant["table"].as_str()).filter(|table| *table != "*").collect();
    if !tables.is_empty() {
        terminal::report(&format!(
            "this does not hold for {}, and makes {user} no admin of the cluster, until `baton user revoke {user} TABLE --inherit`\n",
            tables.join(", ")
        ));
    }
}

/// A URL as it is, or what the file holds.
fn key_set(file_or_url: &str) -> anyhow::Result<serde_json::Value> {
    if ["http://", "https://"].iter().any(|scheme| file_or_url.starts_with(scheme)) {
        return Ok(file_or_url.into());
    }
    Ok(serde_json::from_slice(&std::fs::read(file_or_url)?)?)
}

async fn list(client: &Client) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    for user in items(&client.get(&["users"]).await?) {
        let text = |value: &serde_json::Value| if value.is_null() { String::new() } else { terminal::cell(value) };
        let none = json!({});
        for grant in items(&user["grants"]).chain(user["grants"][0].is_null().then_some(&none)) {
            let rights = items(&grant["rights"]).map(text).collect::<Vec<_>>().join(",");
            let rights = if rights.is_empty() { "none".into() } else { rights };
            rows.push(vec![
                text(&user["name"]),
                text(&grant["table"]),
                rights,
                text(&grant["where"]),
                text(&user["limits"]["queries"]),
                text(&user["limits"]["cores"]),
                text(&user["limits"]["total_queries"]),
                text(&user["limits"]["total_cores"]),
                text(&user["trust"]["issuer"]),
                text(&user["trust"]["audience"]),
            ]);
        }
    }
    let header =
        ["user", "table", "rights", "where", "queries", "cores", "total_queries", "total_cores", "issuer", "audience"];
    terminal::print(&terminal::table(&header, &rows));
    Ok(())
}
