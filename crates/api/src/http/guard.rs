//! The extractors that authenticate and authorize a request before its handler runs. A handler gets the [`Service`]
//! only from one of these, so it cannot skip the check.

use super::{
    idempotency::KeyedRequest,
    message::{self, Reply},
};
use crate::{ApiError, Caller, Code, Credential, Service, commit::Target};
use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, header, request::Parts, uri::Authority},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use baton_catalog::{Op, Right, Table, TableOp};
use serde_json::{Value, json};
use std::{marker::PhantomData, net::IpAddr, ops::Deref, sync::Arc};

/// Rejects cross-site requests and DNS rebinding. A browser names another site's page in `Origin`. If that page has
/// pointed its own name at this machine instead, the name is in `Host`.
pub fn same_site(headers: &HeaderMap, host_names: Option<&[String]>) -> Result<(), ApiError> {
    let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or("?"));
    let host = text(header::HOST);
    if text(header::ORIGIN).is_some_and(|origin| host.is_none() || origin.split_once("://").map(|it| it.1) != host) {
        return Err(Code::Forbidden.because("a page of another site may not use this cluster"));
    }
    if host.zip(host_names).is_some_and(|(host, names)| !is_known(host, names)) {
        let why = "without --admin-token-file, call this node localhost, by its address, or by one of its --host-names";
        return Err(Code::Forbidden.because(why));
    }
    Ok(())
}

fn is_known(host: &str, names: &[String]) -> bool {
    let is_address = |name: &str| name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let is_named = |name: &str| name == "localhost" || names.iter().any(|it| it.eq_ignore_ascii_case(name));
    host.parse::<Authority>().is_ok_and(|it| is_address(it.host()) || is_named(it.host()))
}

/// What the `Authorization` header holds.
pub struct Login {
    pub name: Option<String>,
    pub token: String,
}

pub fn login(headers: &HeaderMap) -> Option<Login> {
    match headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        (scheme, token) if scheme.eq_ignore_ascii_case("bearer") => {
            Some(Login { name: None, token: token.trim().into() })
        }
        (scheme, pair) if scheme.eq_ignore_ascii_case("basic") => {
            let pair = String::from_utf8(BASE64_STANDARD.decode(pair.trim()).ok()?).ok()?;
            pair.split_once(':').map(|(name, token)| Login { name: Some(name.into()), token: token.into() })
        }
        _ => None,
    }
}

pub async fn credential(headers: &HeaderMap, service: &Service) -> Result<Credential, ApiError> {
    let Some(Login { name, token }) = login(headers) else { return Ok(Credential::default()) };
    service.credential(name.as_deref(), &token).await
}

/// Any user who is about to run a query. This check is only a cheap first one: [`Service::run`] authenticates again and
/// decides what the query sees.
pub struct QueryCaller {
    pub service: Arc<Service>,
    pub credential: Credential,
}

impl FromRequestParts<Arc<Service>> for QueryCaller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, ApiError> {
        let credential = credential(&parts.headers, service).await?;
        service.recognise(&credential).await?;
        Ok(Self { service: service.clone(), credential })
    }
}

/// Any user, authenticated against the catalog's head.
pub struct Known {
    pub service: Arc<Service>,
    pub credential: Credential,
    pub caller: Caller,
    keyed: Option<KeyedRequest>,
    /// The table that the path names.
    table_name: Option<String>,
}

impl FromRequestParts<Arc<Service>> for Known {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, ApiError> {
        let known = Self::on_any_broker(parts, service).await?;
        service.broker.until_known(&known.caller.catalog).await?;
        Ok(known)
    }
}

/// An admin who looks at the nodes or forgets one. A new broker serves that too, since it may be what lets that broker join.
pub struct Operator(pub Known);

impl FromRequestParts<Arc<Service>> for Operator {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, ApiError> {
        let known = Known::on_any_broker(parts, service).await?;
        known.caller.require_admin().map(|()| Self(known))
    }
}

/// An admin of the cluster.
pub struct Admin(pub Known);

impl FromRequestParts<Arc<Service>> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, ApiError> {
        let known = Known::from_request_parts(parts, service).await?;
        known.caller.require_admin().map(|()| Self(known))
    }
}

/// A user with a right on the table that the path names.
pub struct TableAccess<N> {
    pub by: Known,
    pub table: Arc<Table>,
    need: PhantomData<N>,
}

pub type TableViewer = TableAccess<AnyRight>;
pub type TableWriter = TableAccess<WriteRight>;
pub type TableAdmin = TableAccess<AdminRight>;

/// The right that a route needs on its table.
pub trait Need {
    /// `None` if any right will do.
    const RIGHT: Option<Right>;
}

pub struct AnyRight;
pub struct WriteRight;
pub struct AdminRight;

impl Need for AnyRight {
    const RIGHT: Option<Right> = None;
}

impl Need for WriteRight {
    const RIGHT: Option<Right> = Some(Right::Write);
}

impl Need for AdminRight {
    const RIGHT: Option<Right> = Some(Right::Admin);
}

impl<N: Need> FromRequestParts<Arc<Service>> for TableAccess<N> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, ApiError> {
        let by = Known::from_request_parts(parts, service).await?;
        let name = message::variables(parts).await?.swap_remove(0);
        if N::RIGHT.is_some() || !by.caller.knows(&name) {
            by.caller.rows(&name, N::RIGHT.unwrap_or(Right::Read))?;
        }
        Ok(Self { table: by.table(&name)?, by: Known { table_name: Some(name), ..by }, need: PhantomData })
    }
}

impl Known {
    /// Authenticates a request, also on a broker that may not show its version yet.
    pub(super) async fn on_any_broker(parts: &Parts, service: &Arc<Service>) -> Result<Self, ApiError> {
        let credential = credential(&parts.headers, service).await?;
        let keyed = parts.extensions.get().cloned();
        let caller = service.identify(&credential).await?;
        Ok(Self { caller, service: service.clone(), credential, keyed, table_name: None })
    }

    pub fn table(&self, name: &str) -> Result<Arc<Table>, ApiError> {
        let unknown = || Code::NotFound.because(format!("there is no table {name:?}; see `baton table list`"));
        self.caller.catalog.table(name).cloned().ok_or_else(unknown)
    }

    /// Fails if the caller has lost a right that let the request in. Those were checked when its headers came, and the
    /// client decides how much later its body comes.
    pub async fn confirm_rights(&self) -> Result<(), ApiError> {
        // Only a user's rights can be revoked.
        if self.caller.catalog.users.is_empty() {
            return Ok(());
        }
        self.service.allow(&self.caller, self.target()).await.map(drop)
    }

    fn target(&self) -> Target<'_> {
        self.table_name.as_deref().map_or(Target::Cluster, Target::Named)
    }

    pub async fn commit(&self, what: &str, op: Op) -> Reply {
        self.commit_with_reply(what, op, json!({})).await
    }

    /// `reply` is what the client is told beside the version. It is fixed before the commit, so that a repeated request is
    /// told the same.
    pub async fn commit_with_reply(&self, what: &str, op: Op, mut reply: Value) -> Reply {
        let receipt = self.keyed.as_ref().map(|keyed| keyed.receipt(&reply, &self.caller));
        let version = self.service.commit(&self.caller, self.target(), what, op, receipt).await?;
        reply["version"] = version.0.into();
        Ok(reply.into())
    }
}

impl<N> TableAccess<N> {
    pub async fn change(&self, what: &str, op: TableOp) -> Reply {
        self.change_with_reply(what, op, json!({})).await
    }

    pub async fn change_with_reply(&self, what: &str, op: TableOp, reply: Value) -> Reply {
        let what = format!("{what} of table {}", self.table.spec.name);
        self.commit_with_reply(&what, Op::Table(self.table.id, op), reply).await
    }
}

impl<N> Deref for TableAccess<N> {
    type Target = Known;

    fn deref(&self) -> &Known {
        &self.by
    }
}
