//! The `tidewater` binary.

fn main() -> std::process::ExitCode {
    tidewater::cli::main()
}
