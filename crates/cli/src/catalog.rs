//! `baton catalog`: commands that work on etcd and deep storage directly, while no node can run on them.

use crate::{node::Storage, security::Security, terminal};
use anyhow::{Context, ensure};
use baton_catalog::{Catalog, Replica, Snapshots};
use baton_storage::{CatalogHome, Gap, Takeover};
use baton_types::{SystemEnv, time};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// How many missing files a message names.
const FILES_SHOWN: usize = 5;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Makes a restored catalog the owner of a deep storage; the nodes of the former owner then stop
    TakeOver(TakeOver),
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

pub async fn run(Command::TakeOver(args): Command) -> anyhow::Result<()> {
    let (storage, location) = (&args.storage, args.storage.location()?);
    let deep = storage.open_deep(Duration::ZERO).await?;
    let home = storage.open_home(&args.security, Duration::ZERO).await?;
    let takeover = Takeover::plan(&*deep, &home).await?;
    let gap = if matches!(home, CatalogHome::Files) { Gap::find(&*deep, &takeover.snapshots).await? } else { None };
    if let Some(gap) = &gap {
        let effect = format!(
            "Commit {} is missing, as it can be from the end of a backup, so no later commit can be read. Those will be set \
             aside, and the changes from that version on are undone.",
            gap.at
        );
        terminal::confirm(&effect, args.yes)?;
        let folder = gap.set_aside(&*deep).await?;
        terminal::report(&format!("Commit {} is missing. The later ones are now in {location}/{folder}.\n", gap.at));
    }
    let address = home.address();
    let snapshots = |folder: &str| Snapshots::new(Arc::new(SystemEnv), deep.clone(), folder);
    let approved = async {
        let head = home.head(&*deep).await?;
        ensure!(head.0 > 0, "the catalog {address} is empty, and would take every file for garbage; restore it first");

        let sequence = storage.open_sequence(&home, Duration::ZERO).await?;
        // Later snapshots are the former owner's, from a history that this catalog does not have.
        let replica = Replica::start_with(&SystemEnv, sequence, snapshots(&takeover.snapshots).up_to(head));
        let catalog = replica.head().await.with_context(|| {
            format!("cannot read the catalog; copy its snapshots from the backup to {location}/{}", takeover.snapshots)
        })?;
        if let Some(missing) = missing_files(&catalog, &takeover.segments(&*deep).await?) {
            ensure!(
                args.allow_missing_files,
                "{missing}\nNothing was changed. Copy them from the backup, or add --allow-missing-files"
            );
        }

        let former =
            takeover.former.as_ref().map_or("no known catalog".into(), |it| format!("the catalog {}", it.catalog));
        let (cluster, version, at) = (takeover.next.membership.cluster, catalog.version, time::format(catalog.at));
        let effect = format!(
            "{location} is owned by {former}. From now on the catalog {address} will own it, at version {version} of {at}. \
         Every node of cluster {cluster} that uses it now will stop, and files that were written after that version \
         will be deleted."
        );
        terminal::confirm(&effect, args.yes)?;
        Ok(catalog)
    };
    let approved = approved.await;
    // The missing commit may yet be found, and the catalog must not end with it then.
    if let (Err(_), Some(gap)) = (&approved, &gap) {
        gap.put_back(&*deep).await?;
        terminal::report("The later commits have been put back.\n");
    }
    let catalog = approved?;
    snapshots(&takeover.next.snapshots).store(catalog.clone()).await?;
    takeover.commit(&*deep, &home).await?;
    terminal::report(&format!("The catalog {address} owns {location} now. Start its nodes.\n"));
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
    let missing = Vec::from_iter(absent.map(|file| file.object().path()).collect::<BTreeSet<_>>());
    if missing.is_empty() {
        return None;
    }
    let shown = missing[..missing.len().min(FILES_SHOWN)].join(", ");
    Some(format!("Deep storage lacks {} files that this catalog needs, such as {shown}.", missing.len()))
}
