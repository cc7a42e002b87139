//! Has the linker put `src/kafka/inflation.rs` between librdkafka and some of its own functions. A linker's arguments
//! apply to one package only, so the package of the `baton` binary uses this script too.

fn main() {
    println!("cargo::rerun-if-changed=../log/build.rs");
    // Some tests of the binary's package link librdkafka without this crate.
    let targets = if env!("CARGO_PKG_NAME") == "baton-log" { "" } else { "-bins" };
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        for function in [
            "rd_gz_decompress",
            "rd_kafka_lz4_decompress",
            "rd_kafka_zstd_decompress",
            "rd_kafka_op_new_fetch_msg",
            "rd_kafka_buf_new_shadow",
        ] {
            println!("cargo::rustc-link-arg{targets}=-Wl,--wrap={function}");
        }
    }
}
