//! Decides from the three identities whether a node may start. This module is pure, and `join` does the I/O.

use super::{CatalogAddress, Identity, Mismatch, confirmations::Notes};
use baton_types::{Format, Version};

/// What a node found in the places that its settings name.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub folder: Option<Identity>,
    pub deep: Option<Identity>,
    /// Deep storage has segments, snapshots or a damaged record. Looked at only if `deep` is `None`.
    pub deep_is_used: bool,
    /// There is a record of its owner, but what was read of it is damaged.
    pub owner_is_damaged: bool,
    /// What deep storage and the node's folder know to have been confirmed to clients.
    pub notes: Notes,
    /// `None` for the roles that never open the catalog.
    pub catalog: Option<CatalogFindings>,
}

/// What a node found in the catalog.
#[derive(Clone, Debug)]
pub struct CatalogFindings {
    pub address: CatalogAddress,
    pub identity: Option<Identity>,
    pub head: Version,
    /// Deep storage has a snapshot of its owner, so that catalog has had commits.
    pub has_snapshots: bool,
    /// What the pulses say, if they show this catalog or deep storage to be an old copy.
    pub old_copy: Option<Mismatch>,
    /// The last pulse was noted under another `--deep-storage`.
    pub pulsed_elsewhere: bool,
}

/// What a starting node is to do next.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// All places agree on this identity.
    Join(Identity),
    /// Nothing belongs to a cluster yet, so this node founds one.
    Found,
    /// Deep storage lacks the record that the catalog has, and is known to be this catalog's.
    Publish(Identity),
    /// Another node must found the cluster first.
    Wait,
}

/// Decides what a starting node does. `founder` names this node if it may found a cluster.
pub fn judge(found: &Findings, founder: Option<&str>) -> Result<Verdict, Mismatch> {
    let in_catalog = found.catalog.as_ref().and_then(|catalog| catalog.identity.as_ref());
    for (place, identity) in
        [("--deep-storage", found.deep.as_ref()), ("the catalog", in_catalog), ("--dir", found.folder.as_ref())]
    {
        if identity.is_some_and(|identity| identity.format < Format::OLDEST) {
            return Err(Mismatch::BeforeFirstRelease(place));
        }
    }
    let verdict = match (&found.deep, &found.catalog) {
        (Some(deep), Some(catalog)) => {
            check_catalog(deep, catalog)?;
            found.notes.mismatch(Some(catalog.head)).map_or(Ok(()), Err)?;
            if catalog.head == Version(0) && catalog.has_snapshots {
                return Err(Mismatch::EmptyCatalog);
            }
            Verdict::Join(deep.clone())
        }
        (Some(deep), None) => found.notes.mismatch(None).map_or(Ok(Verdict::Join(deep.clone())), Err)?,
        (None, Some(catalog)) => without_owner(catalog, found.deep_is_used, founder)?,
        (None, None) => Verdict::Wait,
    };
    let Some(folder) = found.folder.as_ref().map(|identity| identity.membership.cluster) else { return Ok(verdict) };
    match &verdict {
        Verdict::Join(identity) | Verdict::Publish(identity) if identity.membership.cluster != folder => {
            Err(Mismatch::ForeignFolder { folder, deep: identity.membership.cluster })
        }
        Verdict::Join(_) | Verdict::Publish(_) => Ok(verdict),
        Verdict::Found | Verdict::Wait if found.deep_is_used => Err(Mismatch::UnknownOwner),
        Verdict::Found | Verdict::Wait => Err(Mismatch::FolderWithoutDeepStorage(folder)),
    }
}

fn check_catalog(deep: &Identity, catalog: &CatalogFindings) -> Result<(), Mismatch> {
    let cluster = deep.membership.cluster;
    let owner = deep.catalog.clone();
    match &catalog.identity {
        // A catalog in files lies inside the deep storage that it owns, so it cannot be another's.
        _ if catalog.address == CatalogAddress::Files && owner == CatalogAddress::Files => Ok(()),
        None => Err(Mismatch::UnknownToCatalog { cluster, owner, ours: catalog.address.clone() }),
        Some(ours) if ours.membership.cluster != cluster => {
            Err(Mismatch::ForeignCatalog { catalog: ours.membership.cluster, deep: cluster })
        }
        Some(ours) if ours != deep || catalog.address != owner => Err(Mismatch::NotTheOwner { cluster, owner }),
        // etcd derives its id from its members' addresses, so a copy on another machine can have the same one.
        Some(_) => catalog.old_copy.clone().map_or(Ok(()), Err),
    }
}

fn without_owner(catalog: &CatalogFindings, deep_is_used: bool, founder: Option<&str>) -> Result<Verdict, Mismatch> {
    let has_commits = catalog.head > Version(0);
    match (&catalog.address, &catalog.identity) {
        (CatalogAddress::Files, Some(identity)) => Ok(Verdict::Publish(identity.clone())),
        _ if deep_is_used => Err(Mismatch::UnknownOwner),
        (CatalogAddress::Files, None) if has_commits => Err(Mismatch::UnknownOwner),
        _ if has_commits => Err(Mismatch::CatalogWithoutDeepStorage),
        // Anybody else might have another deep storage, and would make a second cluster on this catalog.
        (_, Some(identity)) if founder == Some(&identity.made_by) => Ok(Verdict::Publish(identity.clone())),
        (_, None) if founder.is_some() => Ok(Verdict::Found),
        _ => Ok(Verdict::Wait),
    }
}
