//! Founding a cluster, joining one, and handing its deep storage to another catalog.

use super::{
    CatalogAddress, CatalogHome, FIRST_SNAPSHOTS, IN_NODE_FOLDER, Identity, JoinError, Mismatch, Owner, TAKEOVERS,
    checked_line,
    confirmations::{self, Notes},
    deletions,
    judge::{CatalogFindings, Findings, Verdict, judge},
    pulse::{PULSE_INTERVAL, Pulses},
    vouching,
};
use crate::{
    EtcdSequence, Store, StoreError, require_atomic_create, sequence::files::highest, store::probe::require_consistency,
};
use baton_types::{ClusterId, FileId, Format, Membership, Version};
use tokio::time::{sleep, timeout};

/// A node that is starting, with the places that its settings name.
pub struct JoiningNode<'a> {
    pub folder: &'a dyn Store,
    pub deep: &'a dyn Store,
    /// Where `deep` is, as the node's settings say.
    pub location: &'a str,
    /// `None` for the roles that never open the catalog.
    pub catalog: Option<&'a CatalogHome>,
    /// Names the node if it may found a cluster. It must be the same after a restart.
    pub founder: Option<&'a str>,
}

impl JoiningNode<'_> {
    /// Returns the cluster's identity if all places agree on it. After a mismatch, nothing has been written but
    /// the mark of an old copy, and questions to the running nodes.
    pub async fn join(&self) -> Result<Identity, JoinError> {
        self.join_knowing(None).await
    }

    /// Like [`Self::join`], for a node that needs no further word for its cluster, since a running coordinator has given it.
    pub async fn join_vouched(&self) -> Result<Identity, JoinError> {
        self.join_knowing(Some(Version(0))).await
    }

    /// `vouched` is the newest note of the node that has vouched for the cluster, once one has.
    async fn join_knowing(&self, mut vouched: Option<Version>) -> Result<Identity, JoinError> {
        let (mut last_mismatch, mut has_waited) = (None, false);
        loop {
            let mut found = self.survey().await?;
            found.notes.inherit(vouched.unwrap_or_default());
            let pulsed_elsewhere = found.catalog.as_ref().is_some_and(|catalog| catalog.pulsed_elsewhere);
            match judge(&found, self.founder) {
                Ok(Verdict::Join(identity))
                    if vouched.is_none()
                        && found.folder.as_ref().is_none_or(|it| it.membership != identity.membership)
                        && vouching::is_required(self.deep, &identity).await? =>
                {
                    let answer = vouching::ask(self.deep, &identity).await?;
                    vouched = Some(answer.ok_or(JoinError::Unvouched(identity.membership))?);
                }
                // A copy that has just been made has every pulse. If the original is in use, it will soon lack one.
                Ok(Verdict::Join(_)) if self.founder.is_some() && pulsed_elsewhere && !has_waited => {
                    sleep(2 * PULSE_INTERVAL).await;
                    has_waited = true;
                }
                Ok(Verdict::Join(identity)) => {
                    self.remember(&identity, &found).await;
                    if vouched.is_some() {
                        // What is left goes with the old notes.
                        _ = timeout(confirmations::NOTE_TIMEOUT, vouching::withdraw(self.deep, &identity)).await;
                    }
                    return Ok(identity);
                }
                Ok(Verdict::Found) => self.found().await?,
                Ok(Verdict::Publish(identity)) => self.publish(&identity).await?,
                Ok(Verdict::Wait) => return Err(JoinError::NotFounded),
                Err(Mismatch::UnknownOwner) if found.owner_is_damaged => return Err(JoinError::DamagedOwner),
                // The places are read one after the other, so a founding in between looks like a mismatch, but only once.
                Err(mismatch) if last_mismatch.as_ref() == Some(&mismatch) => {
                    let lacks_change = matches!(mismatch, Mismatch::LostCommits { .. } | Mismatch::OtherHistory { .. });
                    let head = found.catalog.as_ref().map(|catalog| catalog.head);
                    if lacks_change
                        && let Some(owner) = &found.deep
                        && let Some(version) = found.notes.raise_doubt(self, owner).await?
                    {
                        return Err(JoinError::InDoubt(version));
                    }
                    if lacks_change
                        && let Some(owner) = &found.deep
                        && let Err(error) = found.notes.mark_old_copy(head, self, owner).await
                    {
                        tracing::warn!(%error, "cannot mark deep storage as an old copy");
                    }
                    return Err(mismatch.into());
                }
                Err(mismatch) => last_mismatch = Some(mismatch),
            }
        }
    }

    /// Reads the identity in each of the three places.
    async fn survey(&self) -> Result<Findings, StoreError> {
        let owner = Owner::of(self.deep).await?;
        let mut found = Findings { folder: Identity::of_folder(self.folder).await?, ..Findings::default() };
        if owner.identity.is_none() {
            found.owner_is_damaged = owner.generation > 0;
            found.deep_is_used = found.owner_is_damaged
                || !self.deep.list(FIRST_SNAPSHOTS).await?.is_empty()
                || !self.deep.list(FileId::FOLDER).await?.is_empty();
        }
        found.deep = owner.identity;
        // Notes and snapshots are read first: they are made after their commits, so the head cannot be behind by a race.
        if let Some(owner) = &found.deep {
            found.notes = Notes::read(self, owner).await?;
        }
        if let Some(home) = self.catalog {
            let identity = home.identity(self.deep).await?;
            let has_snapshots = match &found.deep {
                Some(owner) => !self.deep.list(&owner.snapshots).await?.is_empty(),
                None => false,
            };
            let head = home.head(self.deep).await?;
            let pulses = match (home, &found.deep) {
                (CatalogHome::Etcd(etcd), Some(owner)) => Some(Pulses::read(self.deep, etcd, owner).await?),
                _ => None,
            };
            found.catalog = Some(CatalogFindings {
                address: home.address(),
                identity,
                head,
                has_snapshots,
                old_copy: pulses.as_ref().and_then(Pulses::mismatch),
                pulsed_elsewhere: pulses.is_some_and(|pulses| pulses.was_last_elsewhere(self.location)),
            });
        }
        Ok(found)
    }

    /// Founds a new cluster. Of racing founders one wins, by a write to wherever the catalog is. The next survey tells
    /// who that was.
    async fn found(&self) -> Result<(), StoreError> {
        let (Some(home), Some(founder)) = (self.catalog, self.founder) else { unreachable!("only founders found") };
        require_consistency(self.deep).await?;
        let identity = Identity {
            membership: Membership { cluster: ClusterId(rand::random()), token: rand::random() },
            generation: 1,
            catalog: home.address(),
            snapshots: FIRST_SNAPSHOTS.into(),
            made_by: founder.into(),
            format: Format::OLDEST,
        };
        match home {
            CatalogHome::Etcd(etcd) => etcd.set_first_identity(checked_line(&identity)).await,
            CatalogHome::Files => {
                require_atomic_create(self.deep).await?;
                add_owner(self.deep, &identity).await
            }
        }
    }

    /// Writes the catalog's identity to deep storage, as the record of its owner.
    async fn publish(&self, identity: &Identity) -> Result<(), JoinError> {
        match identity.catalog {
            CatalogAddress::Etcd { .. } => add_owner(self.deep, identity).await?,
            CatalogAddress::Files if Owner::of(self.deep).await?.generation > identity.generation => {
                return Err(Mismatch::UnknownOwner.into());
            }
            CatalogAddress::Files => self.deep.restore(&identity.owner_path(), checked_line(identity)).await?,
        }
        // The record is read back in the next survey. On a store that does not list it yet, that must not spin.
        match Owner::of(self.deep).await?.identity {
            Some(_) => Ok(()),
            None => Err(StoreError::Failed(format!("{} was written but is not listed", identity.owner_path())).into()),
        }
    }

    /// Writes the copies of the identity that are missing or old. A full disk must not keep a node from starting.
    async fn remember(&self, identity: &Identity, found: &Findings) {
        // With the identity the node will vouch for others, so the note that it has inherited comes first.
        let write_folder = async {
            found.notes.keep_inherited(self.folder, identity).await?;
            self.folder.restore(IN_NODE_FOLDER, checked_line(identity)).await
        };
        if found.folder.as_ref() != Some(identity)
            && let Err(error) = write_folder.await
        {
            tracing::warn!(%error, "cannot note the cluster's identity in this node's folder");
        }
        if let (Some(home @ CatalogHome::Files), Some(catalog)) = (self.catalog, &found.catalog)
            && catalog.identity.as_ref() != Some(identity)
            && let Err(error) = home.set_identity(self.deep, identity).await
        {
            tracing::warn!(%error, "cannot note the cluster's identity in the catalog");
        }
        let mended = timeout(confirmations::NOTE_TIMEOUT, found.notes.mend(self.deep, identity)).await;
        if !matches!(mended, Ok(Ok(()))) {
            tracing::warn!(?mended, "cannot write a lost note of a confirmed change again");
        }
        if self.catalog.is_some() {
            let recorded = timeout(confirmations::NOTE_TIMEOUT, confirmations::record_location(self)).await;
            if !matches!(recorded, Ok(Ok(()))) {
                tracing::warn!(?recorded, "cannot note where deep storage is");
            }
        }
    }
}

/// Writes an owner's record. This also succeeds if another record has this generation, so the caller must read the
/// owner afterwards.
async fn add_owner(deep: &dyn Store, identity: &Identity) -> Result<(), StoreError> {
    let path = identity.owner_path();
    if deep.get_if_exists(&path).await?.is_some() {
        return Ok(());
    }
    match deep.create(&path, checked_line(identity)).await {
        Ok(()) | Err(StoreError::Exists(_)) => Ok(()),
        // With the catalog in etcd, the store need not have conditional writes.
        Err(_) if identity.catalog != CatalogAddress::Files && deep.get_if_exists(&path).await?.is_none() => {
            deep.create_unique(&path, checked_line(identity)).await
        }
        Err(error) => Err(error),
    }
}

/// An operator's decision that a catalog is to own a deep storage from now on.
pub struct Takeover {
    /// The present owner, if an intact record names one.
    pub former: Option<Identity>,
    /// The folder that has the catalog's snapshots so far. One must be in `next.snapshots` before [`Self::commit`].
    pub snapshots: String,
    pub next: Identity,
}

impl Takeover {
    /// Works out the next identity. It only reads, so an operator can look at the plan first.
    pub async fn plan(deep: &dyn Store, home: &CatalogHome) -> Result<Self, JoinError> {
        let owner = Owner::of(deep).await?;
        let in_catalog = home.identity(deep).await?;
        if let (Some(deep), Some(catalog)) = (&owner.identity, &in_catalog)
            && deep.membership.cluster != catalog.membership.cluster
        {
            let (catalog, deep) = (catalog.membership.cluster, deep.membership.cluster);
            return Err(Mismatch::ForeignCatalog { catalog, deep }.into());
        }
        // A catalog without an identity was rebuilt by hand from the owner's newest snapshot.
        let known = in_catalog.as_ref().or(owner.identity.as_ref());
        let cluster = known.map_or_else(|| ClusterId(rand::random()), |identity| identity.membership.cluster);
        let snapshots = known.map_or(FIRST_SNAPSHOTS, |identity| &identity.snapshots).to_owned();
        let token = rand::random();
        let catalog = home.address();
        // A catalog in files that already owns its deep storage has no rival history there, unless it has lost commits.
        let keeps_snapshots = catalog == CatalogAddress::Files
            && owner.identity.as_ref().is_none_or(|former| former.catalog == CatalogAddress::Files)
            && highest(&deep.list(&snapshots).await?) <= home.head(deep).await?;
        let next = Identity {
            membership: Membership { cluster, token },
            generation: owner.generation + 1,
            catalog,
            snapshots: if keeps_snapshots { snapshots.clone() } else { format!("{FIRST_SNAPSHOTS}-{token:016x}") },
            made_by: "baton catalog take-over".into(),
            format: known.map_or(Format::OLDEST, |identity| identity.format),
        };
        Ok(Self { former: owner.identity, snapshots, next })
    }

    /// The sorted paths of the segments that the new owner will be able to read.
    pub async fn segments(&self, deep: &dyn Store) -> Result<Vec<String>, StoreError> {
        deletions::list_segments(deep, 1..=self.next.generation).await
    }

    /// Records the folder `next.snapshots` before anything is put there, so that it can be found if the takeover fails.
    pub async fn announce(&self, deep: &dyn Store) -> Result<(), StoreError> {
        deep.create_unique(&format!("{TAKEOVERS}/{:016x}", self.next.membership.token), checked_line(&self.next)).await
    }

    /// Carries the takeover out. From its first write on, the former owner's nodes begin no deletion. If it fails
    /// halfway, plan and commit again.
    pub async fn commit(&self, deep: &dyn Store, home: &CatalogHome) -> Result<(), StoreError> {
        self.replace_owner(deep).await?;
        home.set_identity(deep, &self.next).await
    }

    /// Like [`Self::commit`], for an empty etcd that is to go on from the snapshot of `version`. After a failure it is still empty.
    pub async fn commit_to_empty(
        &self,
        deep: &dyn Store,
        etcd: &EtcdSequence,
        version: Version,
    ) -> Result<(), StoreError> {
        self.replace_owner(deep).await?;
        etcd.begin_after(version, checked_line(&self.next)).await
    }

    async fn replace_owner(&self, deep: &dyn Store) -> Result<(), StoreError> {
        add_owner(deep, &self.next).await?;
        if Owner::of(deep).await?.identity.as_ref() != Some(&self.next) {
            return Err(StoreError::Failed("another takeover of this deep storage came first".into()));
        }
        deletions::make_spares(deep, self.next.generation).await
    }
}
