//! `baton catalog`: commands that work on etcd and deep storage directly, while no node can run on them.

mod recover;

use crate::{node::Storage, security::Security, terminal};
use anyhow::{Context, ensure};
use baton_catalog::{Catalog, Replica, Snapshots};
use baton_storage::{CatalogHome, Gap, Store, StoreError, Takeover};
use baton_types::{FileRef, SystemEnv, Version, time};
use futures::{StreamExt, TryStreamExt, future, stream};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// How many missing files a message names.
const FILES_SHOWN: usize = 5;
const FILES_CHECKED_AT_ONCE: usize = 64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Makes a restored catalog the owner of a deep storage; the nodes of the former owner then stop
    TakeOver(TakeOver),
    /// Replaces a lost etcd: fills an empty one from the newest version that deep storage or any running node has
    Recover(recover::Recover),
}

#[derive(clap::Args)]
pub struct TakeOver {
    // This lets a script take over without being asked. The gain was not measured. It is off because a takeover stops
    // the former owner's nodes. Turn it on in a scripted restore. journal/identity.md covers takeovers, but no entry
    // covers this flag.
    /// Do not ask
    #[arg(long)]
    yes: bool,
    // This lets a restore go on with the files that are left. The gain was not measured. It is off because the restored
    // catalog then names rows that may be lost. Turn it on only when no backup has those files. No journal entry covers
    // it.
    /// Go on even if deep storage lacks files that the catalog needs
    #[arg(long)]
    allow_missing_files: bool,
    #[command(flatten)]
    storage: Storage,
    #[command(flatten)]
    security: Security,
}

/// What a takeover would do, as of one look at the storage.
struct Survey {
    takeover: Takeover,
    gap: Option<Gap>,
    catalog: Arc<Catalog>,
}

/// Reads the catalog and checks its files. It changes nothing.
async fn survey(args: &TakeOver, deep: &Arc<dyn Store>, home: &CatalogHome) -> anyhow::Result<Survey> {
    let (location, address) = (args.storage.location()?, home.address());
    let takeover = Takeover::plan(&**deep, home).await?;
    let gap = if matches!(home, CatalogHome::Files) { Gap::find(&**deep, &takeover.snapshots).await? } else { None };
    let (head, sequence) = match &gap {
        Some(gap) => (Version(gap.at.0 - 1), gap.commits_before(deep.clone()).await?),
        None => (home.head(&**deep).await?, args.storage.open_sequence(home, Duration::ZERO).await?),
    };
    ensure!(
        head.0 > 0,
        "the catalog {address} is empty, and would take every file for garbage; restore it first, or replace a lost etcd \
         with `baton catalog recover`"
    );

    // Later snapshots are the former owner's, from a history that this catalog does not have.
    let snapshots = Snapshots::new(Arc::new(SystemEnv), deep.clone(), &takeover.snapshots).up_to(head);
    let catalog = Replica::start_with(&SystemEnv, sequence, snapshots).head().await.with_context(|| {
        format!("cannot read the catalog; copy its snapshots from the backup to {location}/{}", takeover.snapshots)
    })?;
    if !args.allow_missing_files {
        let present = takeover.segments(&**deep).await?;
        let faults = [missing_files(&catalog, &present), truncated_files(&catalog, &present, &**deep).await?];
        let faults: String = faults.into_iter().flatten().map(|fault| fault + "\n").collect();
        ensure!(
            faults.is_empty(),
            "{faults}Nothing was changed. Copy them from the backup, or add --allow-missing-files"
        );
    }
    Ok(Survey { takeover, gap, catalog })
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::TakeOver(args) => take_over(args).await,
        Command::Recover(args) => recover::run(args).await,
    }
}

async fn take_over(args: TakeOver) -> anyhow::Result<()> {
    let (storage, location) = (&args.storage, args.storage.location()?);
    let deep = storage.open_deep(Duration::ZERO).await?;
    let home = storage.open_home(&args.security, Duration::ZERO).await?;
    let (shown, address) = (survey(&args, &deep, &home).await?, home.address());
    if let Some(gap) = &shown.gap {
        let effect = format!(
            "Commit {} is missing, as it can be from the end of a backup, so no later commit can be read. Those will be set \
             aside, and the changes from that version on are undone.",
            gap.at
        );
        terminal::confirm(&effect, args.yes)?;
    }
    let (owner, version) = (shown.takeover.former.clone(), shown.catalog.version);
    let former = owner.as_ref().map_or("no known catalog".into(), |it| format!("the catalog {}", it.catalog));
    let (cluster, at) = (shown.takeover.next.membership.cluster, time::format(shown.catalog.at));
    let effect = format!(
        "{location} is owned by {former}. From now on the catalog {address} will own it, at version {version} of {at}. \
         Every node of cluster {cluster} that uses it now will stop, and files that were written after that version \
         will be deleted."
    );
    terminal::confirm(&effect, args.yes)?;

    // While the question was open, a running cluster may have deleted the commits and files that were seen.
    let shown_gap = shown.gap.as_ref().map(|gap| gap.at);
    let Survey { takeover, gap, catalog } = if args.yes { shown } else { survey(&args, &deep, &home).await? };
    ensure!(
        takeover.former == owner
            && catalog.version >= version
            && gap.as_ref().is_none_or(|it| Some(it.at) == shown_gap),
        "the owner or the catalog has changed since the question. Nothing was changed; run this again"
    );
    // Nothing is moved before this point. The missing commit may yet be found, and the catalog must not end with it then.
    if let Some(gap) = &gap {
        let folder = gap.set_aside(&*deep).await?;
        terminal::report(&format!("Commit {} is missing. The later ones are now in {location}/{folder}.\n", gap.at));
    }
    takeover.announce(&*deep).await?;
    Snapshots::new(Arc::new(SystemEnv), deep.clone(), &takeover.next.snapshots).store(catalog.clone()).await?;
    baton_storage::note_restore(&*deep, baton_types::Env::now(&SystemEnv)).await?;
    takeover.commit(&*deep, &home).await?;
    terminal::report(&format!("The catalog {address} owns {location} now. Start its nodes.\n"));
    if !catalog.users.is_empty() {
        terminal::report(
            "Its users, tokens and grants are those of the backup. Before clients can connect, revoke again what you have \
             revoked since.\n",
        );
    }
    // The former owner may have been deleting files until a moment ago.
    if let Some(missing) = missing_files(&catalog, &takeover.segments(&*deep).await?) {
        terminal::report(&format!(
            "{missing}\nCopy them from the backup, unless servers still have them, and run this again.\n"
        ));
    }
    Ok(())
}

/// Describes the files that `catalog` refers to and that are not among the sorted paths, if there are any.
fn missing_files(catalog: &Catalog, present: &[String]) -> Option<String> {
    let absent =
        catalog.files().filter(|file| file.objects().all(|object| present.binary_search(&object.path()).is_err()));
    Some(format!("Deep storage lacks {}.", describe(absent.collect())?))
}

/// Describes the files of `catalog` that are `present` but end too early, as an interrupted copy leaves them.
async fn truncated_files(catalog: &Catalog, present: &[String], deep: &dyn Store) -> anyhow::Result<Option<String>> {
    let if_truncated = |file: FileRef| async move {
        let mut truncated = None;
        for object in file.objects().filter(|object| present.binary_search(&object.path()).is_ok()) {
            let end = if object == file.id { file.bytes as usize } else { file.range().end };
            match deep.get_range(&object.path(), end.saturating_sub(1)..end).await {
                Ok(last_byte) if last_byte.is_empty() => truncated = Some(file),
                Err(StoreError::Unreadable(_)) => truncated = Some(file),
                // One that is not found has a spare copy, which was written whole.
                Ok(_) | Err(StoreError::NotFound(_)) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(truncated)
    };
    let checked = stream::iter(catalog.files()).map(if_truncated).buffer_unordered(FILES_CHECKED_AT_ONCE);
    let truncated: Vec<_> = checked.try_filter_map(future::ok).try_collect().await?;
    Ok(describe(truncated).map(|files| format!("Deep storage has only a part of {files}.")))
}

/// Counts the objects that these files were written to, and names a few. `None` if there are none.
fn describe(files: Vec<FileRef>) -> Option<String> {
    let paths = Vec::from_iter(files.iter().map(|file| file.object().path()).collect::<BTreeSet<_>>());
    let shown = paths[..paths.len().min(FILES_SHOWN)].join(", ");
    (!paths.is_empty()).then(|| format!("{} files that this catalog needs, such as {shown}", paths.len()))
}
