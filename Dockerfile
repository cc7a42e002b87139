# An image that holds the one binary. See docs/guides/deploying.md.
FROM rust:1.95.0-bookworm AS build
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends cmake && rm -rf /var/lib/apt/lists/*
WORKDIR /src
COPY . .
RUN cargo build --locked --release --bin baton && strip target/release/baton

FROM debian:bookworm-slim
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --home-dir /var/lib/baton --create-home baton
COPY --from=build /src/target/release/baton /usr/bin/baton
USER 10001
WORKDIR /var/lib/baton
# Between nodes, HTTP, and PostgreSQL's protocol.
EXPOSE 7700 8888 5432
ENTRYPOINT ["baton"]
CMD ["--help"]
