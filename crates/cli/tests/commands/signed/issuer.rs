//! An issuer of signed tokens, written without the library that verifies them.

use aws_lc_rs::{
    rand::SystemRandom,
    rsa,
    signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RSA_PKCS1_SHA256},
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::{Arc, Mutex},
    time::UNIX_EPOCH,
};

pub const NAME: &str = "https://id.example";

pub fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

pub fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

type Sign = Box<dyn Fn(&[u8]) -> Vec<u8>>;

pub struct Key {
    pub public: Value,
    sign: Sign,
}

impl Key {
    pub fn new(algorithm: &str, id: &str) -> Self {
        let (mut public, sign): (_, Sign) = match algorithm {
            "RS256" => {
                let pair = rsa::KeyPair::generate(rsa::KeySize::Rsa2048).unwrap();
                // With a sign byte, as Java writes it.
                let n = base64([&[0], pair.public_key().modulus().big_endian_without_leading_zero()].concat());
                let sign = move |message: &[u8]| {
                    let mut signature = vec![0; pair.public_modulus_len()];
                    pair.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), message, &mut signature).unwrap();
                    signature
                };
                (json!({"kty": "RSA", "n": n, "e": "AQAB"}), Box::new(sign))
            }
            "ES256" => {
                let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
                let (x, y) = pair.public_key().as_ref()[1..].split_at(32);
                let public = json!({"kty": "EC", "crv": "P-256", "x": base64(x), "y": base64(y)});
                (public, Box::new(move |message| pair.sign(&SystemRandom::new(), message).unwrap().as_ref().into()))
            }
            _ => {
                let pair = Ed25519KeyPair::generate().unwrap();
                let public = json!({"kty": "OKP", "crv": "Ed25519", "x": base64(pair.public_key())});
                (public, Box::new(move |message| pair.sign(message).as_ref().into()))
            }
        };
        (public["alg"], public["kid"]) = (algorithm.into(), id.into());
        Self { public, sign }
    }

    /// A token for an hour, with these claims beside or in place of the usual ones. `"absent"` leaves one out.
    pub fn token(&self, subject: &str, claims: Value) -> String {
        let mut all = json!({"iss": NAME, "aud": "baton", "sub": subject, "exp": now() + 3_600});
        all.as_object_mut().unwrap().extend(claims.as_object().unwrap().clone());
        all.as_object_mut().unwrap().retain(|_, value| value != "absent");
        let header = json!({"alg": self.public["alg"], "kid": self.public["kid"]});
        let message = format!("{}.{}", base64(header.to_string()), base64(all.to_string()));
        format!("{message}.{}", base64((self.sign)(message.as_bytes())))
    }
}

pub fn key_set(keys: &[&Key]) -> String {
    json!({"keys": keys.iter().map(|key| &key.public).collect::<Vec<_>>()}).to_string()
}

/// Serves what `published` holds, or else a 503. Returns its URL.
pub fn publish(published: Arc<Mutex<Option<String>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/keys", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let (status, body) = published.lock().unwrap().clone().map_or((503, String::new()), |body| (200, body));
            _ = write!(stream, "HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        }
    });
    url
}
