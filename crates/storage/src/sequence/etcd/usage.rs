//! Reads how full etcd is from its members' metrics. Before etcd 3.6, nothing else tells its quota.

use crate::Usage;
use futures::future::join_all;
use std::{sync::OnceLock, time::Duration};
use tokio_rustls::rustls::ClientConfig;

const TIMEOUT: Duration = Duration::from_secs(1);
const USED: &str = "etcd_mvcc_db_total_size_in_use_in_bytes ";
const ALLOCATED: &str = "etcd_mvcc_db_total_size_in_bytes ";
const QUOTA: &str = "etcd_server_quota_backend_bytes ";

pub struct Meter {
    urls: Vec<String>,
    tls: Option<ClientConfig>,
    /// It is made when it is first needed, which only a leading coordinator does.
    client: OnceLock<reqwest::Result<reqwest::Client>>,
}

impl Meter {
    pub fn new(addresses: &[String], tls: Option<ClientConfig>) -> Self {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = |address: &String| {
            let address = address.split_once("://").map_or(&**address, |it| it.1);
            format!("{scheme}://{}/metrics", address.trim_end_matches('/'))
        };
        Self { urls: addresses.iter().map(url).collect(), tls, client: OnceLock::new() }
    }

    /// The worst figures among the members that answer. One full member stops them all.
    pub async fn read(&self) -> Option<Usage> {
        let client = self.client.get_or_init(|| {
            let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
            match self.tls.clone() {
                Some(tls) => builder.tls_backend_preconfigured(tls),
                None => builder.tls_certs_only([]),
            }
            .timeout(TIMEOUT)
            .build()
        });
        let of_member = async |url: &String| {
            let page = client.as_ref().ok()?.get(url).send().await.ok()?.text().await.ok()?;
            let bytes = |name| page.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok());
            // A negative quota means none.
            Some(Usage {
                used: bytes(USED)? as u64,
                allocated: bytes(ALLOCATED)? as u64,
                quota: bytes(QUOTA).filter(|quota| *quota > 0.0)? as u64,
            })
        };
        let all = join_all(self.urls.iter().map(of_member)).await;
        all.into_iter().flatten().reduce(|one, other| Usage {
            used: one.used.max(other.used),
            allocated: one.allocated.max(other.allocated),
            quota: one.quota.min(other.quota),
        })
    }
}
