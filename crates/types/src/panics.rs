//! Catches panics that a damaged file may have caused.
//!
//! A mapped file that is overwritten while it is read can fail a bounds check. That is damage and not a bug, but only
//! the reader's caller can tell, by looking at the file afterwards. So such a panic is handed to that caller,
//! unreported. If the files are as they were, the caller must panic again.

use std::{
    backtrace::Backtrace,
    cell::Cell,
    panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind},
};

thread_local! {
    static CONTAINED: Cell<bool> = const { Cell::new(false) };
    static HELD: Cell<Option<String>> = const { Cell::new(None) };
}

/// Runs `work`, or returns the message of its panic. Whatever `work` has changed must then be thrown away.
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let outer = CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    CONTAINED.set(outer);
    outcome.map_err(|_| HELD.take().unwrap_or_else(|| "panicked".into()))
}

/// The panic hook calls this first. It returns whether [`contain`] will pass the panic on, so that the hook need not
/// report it.
pub fn hold(panic: &PanicHookInfo) -> bool {
    HELD.set(CONTAINED.get().then(|| format!("{panic}\n{}", Backtrace::capture())));
    CONTAINED.get()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    #[test]
    fn only_a_contained_panic_goes_unreported_and_its_message_is_passed_on() {
        static REPORTED: AtomicUsize = AtomicUsize::new(0);
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(|panic| _ = REPORTED.fetch_add(usize::from(!hold(panic)), Relaxed)));
        let (message, before) = (contain::<()>(|| panic!("out of range")).unwrap_err(), REPORTED.load(Relaxed));
        _ = catch_unwind(|| panic!("{message}"));
        std::panic::set_hook(usual);
        assert!(message.contains("out of range") && message.contains("panics.rs"));
        assert_eq!((before, REPORTED.load(Relaxed)), (0, 1));
    }
}
