//! Bounds on the time and memory that a module can make the transform spend.
//!
//! Sites times live values is quadratic in a function's size, and one short instruction can move a
//! thousand values. Compilers come nowhere near these bounds; a hostile module could.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::Result;
use super::source::Function;
use crate::TransformError;

/// For planning one function, in words of memory touched.
pub(super) struct Budget {
    function: u32,
    limit: usize,
    spent: usize,
}

impl Budget {
    const PER_BYTE: usize = 64;
    /// Lets a tiny function forward the thousand parameters that a type may have.
    const FREE_BYTES: usize = 256;
    /// A value costs more than a word of a bit set, as it also becomes code.
    const PER_VALUE: usize = 4;

    pub fn of(function: &Function) -> Self {
        let limit = (function.body.range().len() + Self::FREE_BYTES) * Self::PER_BYTE;
        Self { function: function.index(), limit, spent: 0 }
    }

    pub fn spend(&mut self, words: usize) -> Result<()> {
        self.spent += words;
        if self.spent > self.limit { Err(TransformError::TooLarge(self.function)) } else { Ok(()) }
    }

    pub fn spend_on_values(&mut self, values: usize) -> Result<()> {
        self.spend(values * Self::PER_VALUE)
    }

    pub fn charge_to(self, module_budget: &ModuleBudget) -> Result<()> {
        module_budget.spend(self.function, self.spent)
    }
}

/// A shared limit, so that a module's functions cannot all use up their own budgets. It counts the
/// words spent in planning, and then the bytes of code written.
pub(super) struct ModuleBudget {
    limit: usize,
    spent: AtomicUsize,
}

impl ModuleBudget {
    const PER_BYTE: usize = 16;
    const FREE: usize = 64 << 20;

    pub fn of(wasm: &[u8]) -> Self {
        Self { limit: wasm.len() * Self::PER_BYTE + Self::FREE, spent: AtomicUsize::new(0) }
    }

    pub fn spend(&self, function: u32, amount: usize) -> Result<()> {
        let spent = self.spent.fetch_add(amount, Ordering::Relaxed) + amount;
        if spent > self.limit { Err(TransformError::TooLarge(function)) } else { Ok(()) }
    }
}
