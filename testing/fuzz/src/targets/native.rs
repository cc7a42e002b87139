//! Druid's native queries, sent to a running cluster that has the table of the clients' tests.

use super::Target;
use crate::mutate;
use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use reqwest::{Client, StatusCode};
use serde_json::{Map, Value as Json};
use tokio::runtime::Runtime;

const QUESTIONS: &str = include_str!("../../../../crates/cli/tests/clients/druid/questions.txt");
/// The fields that the questions leave out.
const USUAL: &str = r#"{"dataSource": "visits", "intervals": ["2024-03-01/2024-04-01"], "granularity": "all"}"#;

pub struct Queries {
    runtime: Runtime,
    client: Client,
    url: String,
}

impl Queries {
    pub fn new(url: &str) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { runtime, client: Client::builder().no_proxy().build()?, url: format!("{url}/druid/v2") })
    }
}

impl Target for Queries {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let complete = |line| {
            let read = |text| serde_json::Deserializer::from_str(text).into_iter::<Map<_, _>>().next()?.ok();
            let query: Map<_, _> = read(USUAL)?.into_iter().chain(read(line)?).collect();
            Some(Json::from(query).to_string().into())
        };
        QUESTIONS.lines().filter(|line| line.contains("queryType")).filter_map(complete).collect()
    }

    fn mutate(&self, input: Vec<u8>, other: &[u8], random: &mut SmallRng) -> Vec<u8> {
        mutate::text(input, other, "\"", random)
    }

    fn run(&self, input: &[u8]) -> Result<()> {
        self.runtime.block_on(async {
            let request = self.client.post(&self.url).header("content-type", "application/json").body(input.to_vec());
            let reply = match request.send().await {
                Err(error) if error.is_connect() => panic!("the cluster is gone: {error}"),
                reply => reply?,
            };
            let (status, body) = (reply.status(), reply.bytes().await.expect("a reply is whole"));
            let body: Json = serde_json::from_slice(&body).expect("a reply is JSON");
            assert!(status != StatusCode::INTERNAL_SERVER_ERROR, "{body}");
            ensure!(status.is_success(), "{}", body["errorMessage"]);
            Ok(())
        })
    }
}
