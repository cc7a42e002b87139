//! Serves the web console's files, which are built from `console/` and embedded in the binary. They hold no data, so
//! they need no token.

use axum::{
    http::header,
    routing::{MethodRouter, get},
};

/// The content security policy: the page runs only these files, talks only to this broker, and cannot be framed.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! built {
    ($name:literal) => {
        include_bytes!(concat!("../../../../console/dist/", $name))
    };
}

const FILES: [(&str, &str, &[u8]); 5] = [
    ("/", "text/html; charset=utf-8", built!("index.html")),
    ("/console.js", "text/javascript; charset=utf-8", built!("console.js")),
    ("/vendor.js", "text/javascript; charset=utf-8", built!("vendor.js")),
    ("/console.css", "text/css; charset=utf-8", built!("console.css")),
    ("/icon.svg", "image/svg+xml", built!("icon.svg")),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> impl Iterator<Item = (&'static str, MethodRouter<S>)> {
    FILES.into_iter().map(|(path, kind, bytes)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            // The files' names stay the same from one release to the next, so browsers must not reuse a cached copy.
            (header::CACHE_CONTROL, "no-cache"),
        ];
        (path, get(async move || (headers, bytes)))
    })
}
