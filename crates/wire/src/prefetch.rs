//! Starts loading memory into the cache while other work goes on.

const CACHE_LINE_SIZE: usize = 64;

/// The addresses of a value. It does not borrow the value, because a prefetch reads nothing that a program can observe.
#[derive(Clone, Copy, Default)]
pub struct PrefetchRange {
    start: usize,
    end: usize,
}

impl PrefetchRange {
    #[inline(always)]
    pub fn from_value<T: ?Sized>(value: &T) -> Self {
        let start = std::ptr::from_ref(value).addr();
        Self { start, end: start + size_of_val(value) }
    }

    /// Does nothing on other processors than x86-64.
    #[inline(always)]
    pub fn prefetch_lines(self) {
        let mut address = self.start - self.start % CACHE_LINE_SIZE;
        while address < self.end {
            prefetch_line(address);
            address += CACHE_LINE_SIZE;
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_line(address: usize) {
    use fearless_simd::{Level, kernel};
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    kernel!(
        #[inline(always)]
        fn issue_prefetch(_simd: Sse2, address: usize) {
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address))
        }
    );
    Level::baseline().as_sse2().into_iter().for_each(|simd| issue_prefetch(simd, address));
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_address: usize) {}
