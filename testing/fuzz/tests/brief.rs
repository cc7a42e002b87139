//! The same few thousand inputs each time. The `native` target needs a cluster, and is run by hand.

use std::process::Command;

#[test]
fn no_input_panics_hangs_or_takes_unbounded_memory() {
    let inputs = [
        ("segment", 1_000),
        ("partial", 5_000),
        ("commit", 10_000),
        ("snapshot", 5_000),
        ("event", 5_000),
        ("json", 2_000),
        ("avro", 2_000),
        ("protobuf", 2_000),
        ("schema", 1_000),
        ("table", 2_000),
        ("sql", 300),
    ];
    for (target, inputs) in inputs {
        let mut fuzz = Command::new(env!("CARGO_BIN_EXE_baton-fuzz"));
        fuzz.args(["--target", target, "--inputs", &inputs.to_string(), "--out", env!("CARGO_TARGET_TMPDIR")]);
        assert!(fuzz.status().unwrap().success(), "{target}");
    }
}

/// Here, because it needs the fuzzer's cap on memory.
#[test]
fn nested_lists_cannot_claim_memory() {
    let (commit_of_a_delete, all_of_65_536) = ([1, 1, 0, 0, 1, 8, 1, 12, 0, 2], [0, 0x80, 0x80, 4]);
    let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/nested-lists");
    std::fs::write(path, [&commit_of_a_delete[..], &all_of_65_536.repeat(1 << 16)].concat()).unwrap();
    let replay = Command::new(env!("CARGO_BIN_EXE_baton-fuzz")).args(["--target", "commit", path]).status();
    assert!(replay.unwrap().success());
}
