//! The access to S3 that a client lends to the servers which run its load.
//!
//! It is a few values, and not the client's environment, since other variables would make a server read its own files or
//! ask its own machine for credentials. No type here can be printed.

use super::foreign::ForeignBuckets;
use crate::StoreError;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Keys {
    id: String,
    secret: String,
    token: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3Access {
    /// `None` for Amazon's own.
    endpoint: Option<String>,
    region: Option<String>,
    virtual_hosted: bool,
    requester_pays: bool,
    /// Without keys, requests are not signed.
    pub keys: Option<S3Keys>,
}

impl S3Access {
    /// What the variables of this process say, without its keys.
    fn of(builder: &AmazonS3Builder) -> Self {
        let value = |key| builder.get_config_value(&key);
        Self {
            endpoint: value(AmazonS3ConfigKey::S3Endpoint).or_else(|| value(AmazonS3ConfigKey::Endpoint)),
            region: value(AmazonS3ConfigKey::Region),
            virtual_hosted: is_on(builder, AmazonS3ConfigKey::VirtualHostedStyleRequest),
            requester_pays: is_on(builder, AmazonS3ConfigKey::RequestPayer),
            keys: None,
        }
    }

    /// Whether it leads to Amazon, or to the endpoint that this process has been given too.
    pub fn has_usual_endpoint(&self) -> bool {
        let own = Self::of(&AmazonS3Builder::from_env()).endpoint;
        match &self.endpoint {
            Some(endpoint) => own.is_some_and(|own| own.trim_end_matches('/') == endpoint.trim_end_matches('/')),
            // The region becomes a part of the host's name.
            None => self.region.iter().flat_map(|it| it.chars()).all(|it| it.is_ascii_alphanumeric() || it == '-'),
        }
    }

    /// The buckets that it opens. They use nothing of this process's own.
    pub fn buckets(&self) -> ForeignBuckets {
        // Without any keys the library would look for those of the machine.
        let unused = S3Keys { id: "none".into(), secret: "none".into(), token: None };
        let S3Keys { id, secret, token } = self.keys.clone().unwrap_or(unused);
        let variables = [
            ("AWS_ENDPOINT_URL", self.endpoint.clone()),
            ("AWS_REGION", self.region.clone()),
            ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", Some(self.virtual_hosted.to_string())),
            ("AWS_REQUEST_PAYER", Some(self.requester_pays.to_string())),
            ("AWS_SKIP_SIGNATURE", Some(self.keys.is_none().to_string())),
            ("AWS_ACCESS_KEY_ID", Some(id)),
            ("AWS_SECRET_ACCESS_KEY", Some(secret)),
            ("AWS_SESSION_TOKEN", token),
        ];
        ForeignBuckets::new(variables.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect())
    }

    /// Takes the session token out of a message, since S3 quotes it in some errors. The secret is never sent.
    pub fn hide_in(&self, message: String) -> String {
        match self.keys.as_ref().and_then(|keys| keys.token.as_ref()).filter(|token| !token.is_empty()) {
            Some(token) => message.replace(token, "(hidden)"),
            None => message,
        }
    }
}

fn is_on(builder: &AmazonS3Builder, key: AmazonS3ConfigKey) -> bool {
    let value = builder.get_config_value(&key).unwrap_or_default().to_ascii_lowercase();
    ["1", "true", "on", "yes", "y", "requester"].contains(&value.as_str())
}

/// This process's own access to S3, whether its keys are in variables or belong to a role.
pub struct S3Lender {
    access: S3Access,
    /// `None` if requests are not to be signed.
    signer: Option<AmazonS3>,
}

impl S3Lender {
    pub fn of_environment() -> Result<Self, StoreError> {
        let builder = AmazonS3Builder::from_env().with_bucket_name("any");
        let (access, signs) = (S3Access::of(&builder), !is_on(&builder, AmazonS3ConfigKey::SkipSignature));
        Ok(Self { access, signer: signs.then(|| builder.build()).transpose().map_err(no_credentials)? })
    }

    /// The store that its keys are for: an endpoint, or a region of Amazon's.
    pub fn store(&self) -> &str {
        let S3Access { endpoint, region, .. } = &self.access;
        endpoint.as_ref().or(region.as_ref()).map_or("", |it| it.trim_end_matches('/'))
    }

    /// Its access, with the keys that are valid now.
    pub async fn lend(&self) -> Result<S3Access, StoreError> {
        let Some(signer) = &self.signer else { return Ok(self.access.clone()) };
        let keys = signer.credentials().get_credential().await.map_err(no_credentials)?;
        let keys = S3Keys { id: keys.key_id.clone(), secret: keys.secret_key.clone(), token: keys.token.clone() };
        Ok(S3Access { keys: Some(keys), ..self.access.clone() })
    }
}

fn no_credentials(error: object_store::Error) -> StoreError {
    StoreError::Failed(format!("cannot get credentials for S3: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ObjectVersion;

    #[test]
    fn neither_a_region_nor_a_bucket_can_name_another_host() {
        let in_region = |region: &str| S3Access { region: Some(region.into()), ..S3Access::default() };
        assert!(in_region("eu-west-1").has_usual_endpoint());
        assert!(!in_region("a.invalid/").has_usual_endpoint());
        let opens = |address: &str| {
            in_region("eu-west-1")
                .buckets()
                .open(ObjectVersion { address: address.into(), bytes: 1, etag: None })
                .is_ok()
        };
        assert_eq!(
            ["s3://a.b-c/k", "s3://a.invalid#/k", "s3://a.invalid?/k", "s3://../k"].map(opens),
            [true, false, false, false]
        );
    }
}
