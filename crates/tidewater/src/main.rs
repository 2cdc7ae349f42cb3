//! The `tidewater` binary.

use std::alloc::System;

use zeroizing_alloc::ZeroAlloc;

/// Keys pass through frames, rows and other people's libraries, where no type of ours can wipe
/// them. So everything is wiped when it is freed.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

fn main() -> std::process::ExitCode {
    tidewater::cli::main()
}
