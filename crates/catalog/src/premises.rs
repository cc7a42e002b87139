//! What a broker has taken for granted when it allowed a change. The commit's writer refuses the change unless that still holds.

use crate::{Catalog, Refusal, commit::require};
use baton_types::format::stable_hash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Premises {
    /// A name, and its [`Catalog::relation_tag`].
    relation: Option<(String, u64)>,
    /// A user's name, and a hash of its token, its rights and what it trusts.
    user: Option<(String, u64)>,
}

impl Catalog {
    /// Changes when the name comes to stand for another table, another view, or nothing.
    pub fn relation_tag(&self, name: &str) -> u64 {
        stable_hash(&(self.table(name).map(|table| table.id), self.view(name).map(|view| &view.sql)))
    }

    /// The premises that this name of a table or view, and this user, stay as they are in this version.
    pub fn premises(&self, relation: Option<&str>, user: Option<&str>) -> Premises {
        Premises {
            relation: relation.map(|name| (name.into(), self.relation_tag(name))),
            user: user.map(|name| (name.into(), stable_hash(&(self.users.get(name), self.trusts.get(name))))),
        }
    }

    pub(crate) fn require_premises(&self, taken: &Premises) -> Result<(), Refusal> {
        let [relation, user] = [&taken.relation, &taken.user].map(|it| it.as_ref().map(|(name, _)| name.as_str()));
        require!(self.premises(relation, user) == *taken, Stale, "a name or a right has changed meanwhile; try again");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::{Catalog, Draft, Op, Relation, RelationOp, UserOp};
    use baton_types::TableSpec;

    #[test]
    fn a_change_is_refused_once_its_name_or_its_user_stands_for_something_else() {
        let spec = TableSpec::from_json(r#"{"name": "t", "columns": [{"name": "__time", "type": "timestamp"}]}"#);
        let create = Op::CreateTable(spec.unwrap().succeeding(None).unwrap().into());
        let mut start = Draft::new(&Catalog::default(), 0, 0);
        start.add([create.clone(), Op::User("ann".into(), UserOp::Create([1; 32]))]).unwrap();
        let (id, premises) = (start.catalog().table("t").unwrap().id, start.catalog().premises(Some("t"), Some("ann")));
        let rename = Op::Relation(RelationOp::Rename { relation: Relation::Table(id), to: "kept".into() });
        for (between, is_accepted) in [
            (vec![Op::User("bob".into(), UserOp::Create([2; 32]))], true),
            (vec![rename.clone()], false),
            (vec![rename, create], false),
            (vec![Op::User("ann".into(), UserOp::NewToken([3; 32]))], false),
            (vec![Op::User("ann".into(), UserOp::Drop)], false),
        ] {
            let mut draft = start.clone();
            draft.add(between.clone()).unwrap();
            assert_eq!(
                draft.add([Op::Require(premises.clone()), Op::DropTable(id)]).is_ok(),
                is_accepted,
                "{between:?}"
            );
        }
    }
}
