//! Cargo starts on a binary only once all its dependencies are built, but on a library much sooner. So the code is in `lib.rs`.

fn main() -> std::process::ExitCode {
    baton::main()
}
