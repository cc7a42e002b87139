//! Makes the table of a load from its files, if it does not exist.

use super::{Args, input, with_formulas};
use crate::{
    client::{Client, Failure},
    infer,
    sql::items,
    terminal,
};
use anyhow::{Context, bail, ensure};
use baton_import::{infer::Hints, input::Input, sample::Sample};
use baton_types::TableSpec;
use serde_json::Value;

/// Creates the table from `inputs` unless it exists, and returns whether it did.
pub async fn if_absent(client: &Client, args: &Args, inputs: &[Input]) -> anyhow::Result<bool> {
    let name = &args.table;
    let exists = async || anyhow::Ok(items(&client.get(&["tables"]).await?).any(|table| table["name"] == *name));
    if exists().await? {
        if args.hints != Hints::default() {
            infer::note(&format!("table {name} exists, so its own file says where the time is and what is exploded"));
        }
        return Ok(false);
    }
    let table = infer_table(args, inputs).await;
    let table = table.with_context(|| format!("there is no table {name}, and none can be inferred"))?;
    match client.post_change(&["tables"], &table).await {
        Ok(_) => {
            let columns = terminal::count(items(&table["columns"]).count() as u64, "column");
            terminal::note(&format!("created table {name} with {columns}; `baton table show {name}` prints them"));
            Ok(true)
        }
        // Another load may have made it meanwhile.
        Err(Failure::Refused(_) | Failure::Denied(_)) if exists().await? => Ok(false),
        Err(failure) => Err(anyhow::Error::from(failure).context(format!("cannot create table {name}"))),
    }
}

/// Infers the table, and tries it on the first records so that a wrong flag does not leave a useless table behind.
async fn infer_table(args: &Args, inputs: &[Input]) -> anyhow::Result<Value> {
    let nulls = args.reading.null_markers();
    let proposal = infer::from_files(&args.table, inputs, &nulls, &args.hints).await?;
    ensure!(!proposal.lacks_times, "every row needs a time; correct the files, or name another --time-column");
    ensure!(
        !proposal.may_lack_header || args.reading.header,
        "line 1 may be a record; add a header, or --header if it is one"
    );
    ensure!(
        proposal.amounts_as_text.is_empty(),
        "the numbers in {} would be stored as text, since their decimal sign is unclear or they are not all plain numbers. Create \
         the table from what `baton infer` prints, where a column can stay a string or become a double with the format 1,234.5 or \
         1.234,5. Or name any placeholder with --null, and save the file without currency signs, % or brackets",
        proposal.amounts_as_text.join(", ")
    );
    ensure!(
        proposal.too_precise.is_empty(),
        "the numbers in {} have more digits than a double keeps. Create the table from what `baton infer` prints, where \
         they have the type string",
        proposal.too_precise.join(", ")
    );
    let (spec, first) = (with_formulas(TableSpec::from_json(&proposal.table.to_string())?).await?, inputs[0].clone());
    let preview = input::blocking(move || Sample::of_file(first, false, nulls)?.preview(&spec)).await?;
    if let Some(rejection) = preview.tally.rejections.first() {
        bail!("{}: {rejection}", inputs[0].name);
    }
    Ok(proposal.table)
}
