//! Work that a node can't do without.
//!
//! A runtime swallows a task's panic. The node would then go on without its index, its beacons or its
//! server, and nothing would say so. One that has ended is seen to have, and loses nothing.

/// That of any Rust program whose main thread panics.
const PANIC_STATUS: i32 = 101;

/// Ends the process if a panic drops it.
pub struct Vital;

impl Drop for Vital {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::exit(PANIC_STATUS);
        }
    }
}

/// A task whose panic ends the process.
pub async fn vital<T>(task: impl Future<Output = T>) -> T {
    let _vital = Vital;
    task.await
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    #[test]
    fn a_panic_in_work_that_was_put_aside_ends_the_process() {
        if env::var_os("TIDEWATER_TEST_PANICS").is_some() {
            let run = |work| drop(std::thread::spawn(work).join());
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            return drop(runtime.block_on(crate::aside::<()>(run, || panic!("a bug"))));
        }
        let mut again = Command::new(env::current_exe().unwrap());
        let ended = again.arg("vital::tests").env("TIDEWATER_TEST_PANICS", "1").output().unwrap();
        assert_eq!(ended.status.code(), Some(super::PANIC_STATUS));
    }
}
