//! `baton user`: creates and removes users, and sets their tokens, rights and limits.

use crate::{
    client::{Client, Connection},
    sql::items,
    terminal,
};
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
    /// Sets a user's rights on a table
    Grant {
        user: String,
        /// `*` is every table that the user has no other grant on; admin on `*` alone rules the cluster
        table: String,
        #[arg(required = true, value_delimiter = ',', value_parser = ["read", "write", "admin"])]
        rights: Vec<String>,
        // This switch is explained at `NewGrant::condition` in crates/api/src/http/users.rs.
        /// The only rows that the user may read, as in SQL's WHERE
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
        // This switch and the next are explained at `NewLimits` in crates/api/src/http/users.rs.
        /// The queries that it may run at a time
        #[arg(long, value_name = "N")]
        queries: Option<std::num::NonZero<u32>>,
        /// The cores that its queries may use on average, such as 8 or 0.5
        #[arg(long, value_name = "N")]
        cores: Option<f64>,
    },
    /// Removes a user
    Drop { user: String },
    /// Prints the users, their rights and their limits
    List,
}

pub async fn run(Args { command, connection }: Args) -> anyhow::Result<()> {
    let client = Client::new(&connection)?;
    let reply = match command {
        Command::Create { user } => client.post_change(&["users"], &json!({"name": user})).await?,
        Command::Token { user } => client.post_change(&["users", &user, "token"], &json!({})).await?,
        Command::Grant { user, table, rights, condition } => {
            let grant = json!({"table": table, "rights": rights, "where": condition});
            client.post_change(&["users", &user, "grants"], &grant).await?
        }
        Command::Revoke { user, table, inherit } => {
            client
                .post_change(&["users", &user, "grants"], &json!({"table": table, "rights": [], "inherit": inherit}))
                .await?
        }
        Command::Limit { user, queries, cores } => {
            client.post_change(&["users", &user, "limits"], &json!({"queries": queries, "cores": cores})).await?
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
            ]);
        }
    }
    terminal::print(&terminal::table(&["user", "table", "rights", "where", "queries", "cores"], &rows));
    Ok(())
}
