//! Divides a broker's sessions among its users. A session is never closed for a new one, so one user could else take them all.

use crate::{ApiError, Code};
use baton_types::AccountId;
use parking_lot::Mutex;

/// Each share leaves room within the next: for a user's other subjects, for other users, and for admins and cancellations.
const SUBJECT_PERCENT: usize = 50;
const USER_PERCENT: usize = 75;
const ALL_USERS_PERCENT: usize = 95;

pub struct SessionShares {
    capacity: usize,
    /// The owner of each session that is not an admin's.
    owners: Mutex<Vec<AccountId>>,
}

/// Counts a session until it is dropped.
pub struct Counted<'a>(&'a SessionShares, AccountId);

impl SessionShares {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, owners: Mutex::default() }
    }

    pub fn take(&self, owner: AccountId) -> Result<Counted<'_>, ApiError> {
        let (AccountId(user, subject), mut owners) = (owner, self.owners.lock());
        for (whose, sessions, percent) in [
            ("this subject has", owners.iter().filter(|it| subject != 0 && **it == owner).count(), SUBJECT_PERCENT),
            ("this user has", owners.iter().filter(|it| it.0 == user).count(), USER_PERCENT),
            ("all users together have", owners.len(), ALL_USERS_PERCENT),
        ] {
            if sessions * 100 >= self.capacity * percent {
                return Err(
                    Code::Overloaded.because(format!("{whose} {sessions} sessions on this broker; close some first"))
                );
            }
        }
        owners.push(owner);
        Ok(Counted(self, owner))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut owners = self.0.owners.lock();
        let position = owners.iter().position(|it| *it == self.1).expect("it was counted");
        owners.swap_remove(position);
    }
}
