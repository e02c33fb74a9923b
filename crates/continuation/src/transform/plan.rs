//! One function, reduced to the instructions that the transform cares about.

use std::collections::BTreeMap;
use std::ops::Range;

use wasmparser::BlockType;

use super::analysis::Segment;
use super::exits::Exit;
use crate::abi::{Kind, PerKind};

#[derive(Default)]
pub(super) struct Plan {
    pub function: u32,
    /// The declarations of locals: how many, and of what.
    pub locals: Vec<(u32, Kind)>,
    /// Where the first instruction lies in the module.
    pub start: usize,
    /// What lies between two steps is copied byte for byte.
    pub steps: Vec<Step>,
    /// In order of opening; [`BODY`] is the first.
    pub constructs: Vec<Construct>,
    pub sites: Vec<Site>,
    pub exits: Vec<Exit>,
    /// The slot, among those of its kind, of each variable that any site saves.
    pub slots: BTreeMap<Variable, u32>,
    pub slots_used: PerKind<u32>,
    /// The number of its parameters and locals, plus the greatest height of its operand stack.
    pub most_values: u32,
    pub calls_indirectly: bool,
    pub tail_calls_indirectly: bool,
}

/// The construct that is the function itself.
pub(super) const BODY: usize = 0;

pub(super) struct Step {
    pub bytes: Range<usize>,
    pub op: Op,
}

/// Control instructions name their construct, not a depth.
pub(super) enum Op {
    Open(usize),
    Else(usize),
    End(usize),
    Br(usize),
    BrIf(usize),
    /// The default comes last.
    BrTable(Box<[usize]>),
    Trap,
    /// A return, or an indirect tail call.
    Return,
    Read(u32),
    Write(u32),
    Site(usize),
    Call(u32),
    TailCall(u32),
    RefFunc(u32),
    ReadSteps,
    InitFrom(Segment),
    Drop(Segment),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    Block,
    Loop,
    If,
    IfElse,
}

pub(super) struct Construct {
    pub form: Form,
    pub ty: BlockType,
    pub beneath: Operands,
    /// The innermost loop around it that is not peeled, or else [`BODY`].
    pub region: usize,
    /// The sites within it, at any depth.
    pub sites: Range<usize>,
    pub is_dead: bool,
    /// Whether it is a loop that the resume copy holds twice: once to finish the interrupted
    /// iteration, and once, untouched, for all the others.
    pub is_peeled: bool,
}

pub(super) struct Site {
    /// `None` for an indirect call, or a tick.
    pub callee: Option<u32>,
    /// Whether it is a [tick](crate::TICK), which stands for no instruction of the guest's.
    pub is_tick: bool,
    pub shape: u32,
    pub arguments: Vec<Kind>,
    pub beneath: Operands,
    pub region: usize,
    /// What the flag holds while rewinding to here. Numbers follow `(region, shape)`, so that one
    /// range covers a loop's sites and one covers each shape in it.
    pub number: u32,
    /// An index into [`Plan::exits`].
    pub exit: usize,
}

/// The operands of the enclosing construct that an instruction leaves where they are.
#[derive(Default)]
pub(super) struct Operands {
    /// How far up the function's operand stack the first one is.
    pub height: usize,
    pub kinds: Vec<Kind>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Variable {
    Local(u32, Kind),
    /// An added local, which stands in for the operand at this height.
    Operand(usize, Kind),
}

impl Variable {
    pub fn kind(self) -> Kind {
        let (Self::Local(_, kind) | Self::Operand(_, kind)) = self;
        kind
    }
}

impl Plan {
    /// Whether the function can be on a saved stack. One that only tail-calls cannot.
    pub fn is_resumable(&self) -> bool {
        !self.sites.is_empty()
    }

    pub fn has_tail_calls(&self) -> bool {
        self.tail_calls_indirectly || self.steps.iter().any(|it| matches!(it.op, Op::TailCall(_)))
    }
}

impl Construct {
    pub fn has_sites(&self) -> bool {
        !self.sites.is_empty()
    }
}

impl Operands {
    /// The height of whatever lies on top of them.
    pub fn top(&self) -> usize {
        self.height + self.kinds.len()
    }
}
