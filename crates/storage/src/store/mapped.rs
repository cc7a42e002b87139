//! Files mapped into memory, without the process dying when one is cut off or its disk fails.
//!
//! The kernel reports both with SIGBUS. Our handler puts zeros in the place of the page, so that the reader can go on,
//! and counts the fault. Fingerprints include that count, so whatever was read meanwhile is thrown away.

use memmap2::Mmap;
use std::{
    collections::BTreeMap,
    ffi::{c_int, c_void},
    fs::File,
    io, ptr,
    sync::{
        Mutex, Once, PoisonError,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
};

/// The end address of each mapping, by its start address. The signal handler may lock this, since no thread reads a
/// mapping while it holds the lock.
static MAPPINGS: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());
static FAULTS: AtomicU64 = AtomicU64::new(0);
static PAGE: AtomicUsize = AtomicUsize::new(0);

/// How many reads of a mapped file have faulted in this process.
pub(super) fn faults() -> u64 {
    FAULTS.load(SeqCst)
}

/// A mapped file that the SIGBUS handler knows of.
pub(super) struct Mapping(Mmap);

impl Mapping {
    pub fn of(file: &File) -> io::Result<Self> {
        static INSTALLED: Once = Once::new();
        INSTALLED.call_once(install);
        // SAFETY: files here are written once, before they get their name. Readers compare fingerprints to notice damage.
        let map = unsafe { Mmap::map(file) }?;
        let start = map.as_ptr() as usize;
        MAPPINGS.lock().unwrap_or_else(PoisonError::into_inner).insert(start, start + map.len());
        Ok(Self(map))
    }
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        MAPPINGS.lock().unwrap_or_else(PoisonError::into_inner).remove(&(self.0.as_ptr() as usize));
    }
}

fn install() {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` asks for.
    unsafe {
        PAGE.store(libc::sysconf(libc::_SC_PAGESIZE) as usize, SeqCst);
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut());
    }
}

extern "C" fn on_fault(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`.
    let address = unsafe { (*info).si_addr() } as usize;
    let mappings = MAPPINGS.lock().unwrap_or_else(PoisonError::into_inner);
    let end = mappings.range(..=address).next_back().map(|(_, end)| *end).filter(|end| address < *end);
    // Counted first: from the next step on, other threads read zeros without a fault of their own.
    FAULTS.fetch_add(1, SeqCst);
    let from = address & !(PAGE.load(SeqCst) - 1);
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: replaces only pages of a mapping of ours, which the faulting thread keeps alive. Any other fault is
    // given the default action, and ends the process when it happens again on return.
    unsafe {
        if end.is_none_or(|end| libc::mmap(from as _, end - from, libc::PROT_READ, flags, -1, 0) == libc::MAP_FAILED) {
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn a_file_that_is_cut_off_reads_as_zeros_and_is_counted() {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&[7; 1 << 20]).unwrap();
        let (mapping, before) = (Mapping::of(&file).unwrap(), faults());
        file.set_len(1 << 16).unwrap();
        assert_eq!(mapping.as_ref().iter().map(|byte| usize::from(*byte)).sum::<usize>(), 7 << 16);
        assert!(faults() > before);
    }
}
