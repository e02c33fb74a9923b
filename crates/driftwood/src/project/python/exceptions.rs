//! Removes exceptions from a function: handlers go, and a throw becomes a trap.
//!
//! Wheels for Pyodide use them for Rust's panics and C++'s `throw`, and never for Python's own
//! exceptions. So a program that would have met one of those two ends instead.

use wasmparser::Operator;

/// Takes one function's operators, in order.
#[derive(Default)]
pub struct Remover {
    /// How many blocks are open in the handlers that are being dropped, counting their own.
    handler_depth: u32,
}

impl Remover {
    /// What takes the operator's place, if anything.
    pub fn rewrite<'a>(&mut self, operator: Operator<'a>) -> Option<Operator<'a>> {
        use Operator::*;
        if self.handler_depth > 0 {
            match operator {
                Block { .. } | Loop { .. } | If { .. } | Try { .. } => self.handler_depth += 1,
                End | Delegate { .. } => self.handler_depth -= 1,
                _ => {}
            }
            return (self.handler_depth == 0).then_some(End);
        }
        match operator {
            // Still a block, so that branches count their labels as before.
            Try { blockty } => Some(Block { blockty }),
            TryTable { try_table } => Some(Block { blockty: try_table.ty }),
            Delegate { .. } => Some(End),
            Catch { .. } | CatchAll => {
                self.handler_depth = 1;
                None
            }
            Throw { .. } | ThrowRef => Some(Unreachable),
            other => Some(other),
        }
    }
}
