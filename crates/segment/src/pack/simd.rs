//! Which vector instructions this processor has.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    Portable,
    Avx2,
    Avx512,
}

/// Invariant: the processor has all the instructions of this level.
#[derive(Clone, Copy, Debug)]
pub struct Simd(Level);

impl Simd {
    /// The best level that the processor has, capped by `BATON_SIMD` if that is `portable` or `avx2`.
    #[inline]
    pub fn best() -> Self {
        static BEST: LazyLock<Simd> = LazyLock::new(|| {
            // The cap lets one machine run the kernels of lesser processors. It is off because it gains no speed:
            // comparing a block of 3-bit values took 35 ns with AVX-512, 140 with AVX2 and 1,470 without either
            // (journal/segment-format.md). Set it to test or time those kernels, as journal/selective-scans.md does.
            Simd::up_to(match std::env::var("BATON_SIMD").as_deref() {
                Ok("portable") => Level::Portable,
                Ok("avx2") => Level::Avx2,
                _ => Level::Avx512,
            })
        });
        *BEST
    }

    pub fn up_to(most: Level) -> Self {
        Self(most.min(detect()))
    }

    /// Whether [`f64::mul_add`] is one instruction within [`vectorized`].
    #[inline]
    pub fn has_fused_multiply(self) -> bool {
        self.0 > Level::Portable || cfg!(target_arch = "aarch64")
    }

    #[inline]
    pub fn level(self) -> Level {
        self.0
    }
}

fn detect() -> Level {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! has {
            ($($feature:tt)*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        if has!("avx2" "bmi1" "bmi2" "fma" "lzcnt" "popcnt") {
            let has_avx512 = has!("avx512vl" "avx512dq" "avx512cd" "avx512vbmi" "avx512vbmi2");
            return if has_avx512 { Level::Avx512 } else { Level::Avx2 };
        }
    }
    Level::Portable
}

/// Returns from the calling function with the kernel's result, if `simd` is at exactly the kernel's level.
macro_rules! on {
    ($simd:expr, $level:ident => $kernel:expr) => {
        if $simd.level() == $crate::pack::simd::Level::$level {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: a `Simd` proves that the processor has the kernel's instructions.
            return unsafe { $kernel };
        }
    };
}
pub(super) use on;

/// Runs `work` compiled for the best vector instructions that the processor has. That applies only to code that is
/// inlined into this call, which is why callers mark their closures `#[inline(always)]`.
#[inline]
pub fn vectorized<R>(work: impl FnOnce() -> R) -> R {
    let simd = Simd::best();
    on!(simd, Avx512 => super::avx512::run(work));
    on!(simd, Avx2 => super::avx2::run(work));
    work()
}

/// Starts loading `items[index]` into the cache. The index may be out of bounds.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    let _address = items.as_ptr().wrapping_add(index);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, whatever the address, and SSE is part of x86-64.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(_address.cast());
    }
}
