//! A function's resume copy, which starts at any of its sites.
//!
//! Wasm cannot jump into a block, but a block may as well open earlier than it does. So the copy
//! opens, at the top of each *region* (the function, or a loop), every block of that region that
//! holds a site, and one more block for each site, ending just after its call. An `if` that holds a
//! site becomes two such blocks. One branch from the top then reaches any site of the region, or
//! the top of the loop that holds it:
//!
//! ```text
//!                               block $b  block $site_2  block $site_1
//!                                 (read the variables back)
//!                                 call $dispatcher; br_table $site_1 $site_2
//!   a; call $f                    a; call $f
//!                               end (test the flag)
//!   block $b
//!     b; call $g                  b; call $g
//!                               end (test the flag)
//!     c                           c
//!   end                         end
//! ```
//!
//! The dispatcher resumes the next frame inwards, so the native stack is rebuilt from the outside.
//!
//! A loop that is a region tests the flag on every iteration. Most are [peeled](super::peeling)
//! instead, and then the way in leads only through blocks:
//!
//! ```text
//! loop $l                       block $past  block $l  block $site
//!                                 br $l
//!   a; call $f                    a; call $f
//!                               end (test the flag)
//!   b; br_if $l                   b; br_if $l; br $past
//!                               end
//!                               loop $plain  a; call $f; (test the flag) b; br_if $plain  end
//! end                           end
//! ```

use std::collections::{BTreeMap, BTreeSet, HashMap};

use wasm_encoder::BlockType;

use super::code::Body;
use super::layout::Layout;
use super::plan::{BODY, Form, Op, Plan, Variable};
use super::rewriter::Rewriter;
use super::{Result, count, take};
use crate::abi::Kind;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Label {
    /// Where the guest's branches to this construct go.
    Of(usize),
    /// Where this `if` goes when its condition is false.
    Otherwise(usize),
    /// Just ahead of this loop.
    Before(usize),
    /// Just after both versions of this peeled loop.
    Past(usize),
    /// Just after the call at this site.
    After(usize),
}

pub(super) fn write(layout: &Layout, plan: &Plan) -> Result<Body> {
    let mut out = Rewriter::new(layout, plan);
    let mut by_number: Vec<_> = plan.sites.iter().map(|site| site.region).collect();
    by_number.sort_unstable();
    let mut copier = Copier {
        choice: out.add_local(Kind::I32),
        out,
        early: early_labels(plan),
        levels: HashMap::new(),
        peeling: Vec::new(),
        regions_by_number: by_number,
    };
    copier.open_region(BODY);
    (0..plan.steps.len()).for_each(|at| copier.step(at));
    let signature = layout.source.signature_of(plan.function);
    copier.out.finish(layout.shape_type(signature.shape), &signature.params)
}

/// The labels that open at the top of each region, in the order in which they close.
fn early_labels(plan: &Plan) -> HashMap<usize, Vec<Label>> {
    let mut early = HashMap::<_, Vec<_>>::new();
    for step in &plan.steps {
        let index = match step.op {
            Op::Site(site) => {
                early.entry(plan.sites[site].region).or_default().push(Label::After(site));
                continue;
            }
            Op::Open(index) | Op::Else(index) | Op::End(index) => index,
            _ => continue,
        };
        let construct = &plan.constructs[index];
        if index == BODY || !construct.has_sites() {
            continue;
        }
        let labels = early.entry(construct.region).or_default();
        match (&step.op, construct.form) {
            (Op::End(_), _) if construct.is_peeled => {
                labels.extend([Label::Of(index), Label::Past(index)])
            }
            (Op::Open(_), Form::Loop) if !construct.is_peeled => labels.push(Label::Before(index)),
            (Op::Else(_), _) => labels.push(Label::Otherwise(index)),
            (Op::End(_), Form::If) => labels.extend([Label::Otherwise(index), Label::Of(index)]),
            (Op::End(_), Form::Block | Form::IfElse) => labels.push(Label::Of(index)),
            _ => {}
        }
    }
    early
}

/// The variables that any of these sites saves.
fn saved_at(plan: &Plan, sites: &[usize]) -> BTreeSet<Variable> {
    let mut passed = BTreeSet::new();
    for &site in sites {
        let mut next = Some(plan.sites[site].exit);
        while let Some(exit) = next.filter(|&exit| passed.insert(exit)) {
            next = plan.exits[exit].next;
        }
    }
    passed.into_iter().flat_map(|exit| &plan.exits[exit].saves).copied().collect()
}

struct Copier<'a> {
    out: Rewriter<'a>,
    early: HashMap<usize, Vec<Label>>,
    /// How many labels lie outside each of the added ones.
    levels: HashMap<Label, u32>,
    /// The steps at which the peeled loops around this one began.
    peeling: Vec<usize>,
    /// The region of each site, in order of the sites' numbers.
    regions_by_number: Vec<usize>,
    /// A local that remembers the site while the frames further in run.
    choice: u32,
}

impl Copier<'_> {
    fn step(&mut self, at: usize) {
        let plan = self.out.plan;
        let step = &plan.steps[at];
        let has_sites = |index: usize| plan.constructs[index].has_sites();
        self.out.advance_to(step);
        match step.op {
            Op::Open(index) if has_sites(index) => self.open(index, at),
            Op::Else(index) if has_sites(index) => self.otherwise(index),
            Op::End(index) if has_sites(index) => self.end(index, at),
            Op::Site(site) => {
                let site = &plan.sites[site];
                self.out.spill(&site.beneath, &site.arguments);
                self.out.instruction(step);
                self.out.close();
                self.out.test_flag(site);
            }
            _ => self.out.instruction(step),
        }
    }

    /// The start of a construct that holds a site. Unless it is a region, its labels are open.
    fn open(&mut self, index: usize, at: usize) {
        let construct = &self.out.plan.constructs[index];
        let (height, params) = self.params(index);
        self.out.spill_under(construct);
        match construct.form {
            Form::Block => {}
            Form::Loop if construct.is_peeled => {
                self.br(Label::Of(index));
                self.peeling.push(at);
            }
            Form::If | Form::IfElse => {
                self.out.store(height + params.len(), &[Kind::I32]);
                self.out.store(height, &params);
                self.out.load(height + params.len(), &[Kind::I32]);
                self.out.code.emit().i32_eqz();
                self.br_if(Label::Otherwise(index));
                self.out.load(height, &params);
            }
            Form::Loop => {
                self.out.store(height, &params);
                self.out.close();
                self.out.load(height, &params);
                self.out.open(index, &self.out.plan.steps[at]);
                self.out.store(height, &params);
                self.open_region(index);
                self.out.count_step();
                self.out.load(height, &params);
            }
        }
    }

    fn otherwise(&mut self, index: usize) {
        let (height, params) = self.params(index);
        self.br(Label::Of(index));
        self.out.close();
        self.out.load(height, &params);
    }

    fn end(&mut self, index: usize, at: usize) {
        let plan = self.out.plan;
        let construct = &plan.constructs[index];
        if construct.form == Form::If {
            self.otherwise(index);
        } else if construct.is_peeled {
            let start = self.peeling.pop().expect("the loop was opened");
            self.br(Label::Past(index));
            self.out.close();
            self.out.return_to(&plan.steps[start]);
            self.out.instruction(&plan.steps[start]);
            plan.steps[start + 1..at].iter().for_each(|step| self.out.plain(step));
            self.out.advance_to(&plan.steps[at]);
            self.out.close();
        }
        self.out.close();
        self.out.reload_under(construct);
    }

    fn open_region(&mut self, region: usize) {
        let (layout, plan) = (self.out.layout, self.out.plan);
        let labels = self.early.remove(&region).unwrap_or_default();
        for &label in labels.iter().rev() {
            let ty = self.block_type(label);
            self.out.code.emit().block(ty);
            self.opened(label);
        }
        if region != BODY {
            self.out.code.emit().global_get(layout.flag());
            self.out.code.unlikely_if();
            self.out.labels += 1;
        }
        let mut by_shape = BTreeMap::<_, Vec<_>>::new();
        for label in labels {
            match label {
                Label::Before(inner) => {
                    let first = 1 + self.regions_by_number.partition_point(|&other| other < inner);
                    self.flag_is_among(count(first), plan.constructs[inner].sites.len());
                    self.br_if(label);
                }
                Label::After(site) => {
                    by_shape.entry(plan.sites[site].shape).or_default().push(site)
                }
                Label::Of(_) | Label::Otherwise(_) | Label::Past(_) => {}
            }
        }
        for (shape, sites) in by_shape {
            self.resume_at_one_of(&sites, shape);
        }
        self.out.code.emit().unreachable();
        if region != BODY {
            self.out.close();
        }
    }

    /// Sites that share a region and a shape also share one call to the dispatcher, and one reading
    /// of their variables. That keeps the copy about as large as the original.
    fn resume_at_one_of(&mut self, sites: &[usize], shape: u32) {
        let (layout, plan) = (self.out.layout, self.out.plan);
        self.flag_is_among(plan.sites[sites[0]].number, sites.len());
        self.out.code.unlikely_if();
        self.out.labels += 1;
        for variable in saved_at(plan, sites) {
            let (slot, local) = (self.out.slot(variable), self.out.local(variable));
            self.out.code.emit().global_get(slot).local_set(local);
        }
        self.out.code.emit().call(layout.dispatcher(shape)).local_get(self.choice);
        let depths = sites.iter().map(|&site| self.depth(Label::After(site))).collect();
        self.out.code.br_table(depths);
        self.out.close();
    }

    /// Tests whether the flag names one of `len` sites, and leaves which of them in `choice`.
    fn flag_is_among(&mut self, first: u32, len: usize) {
        self.out.code.emit().global_get(self.out.layout.flag());
        self.out.code.constant(first).i32_sub().local_tee(self.choice);
        self.out.code.constant(count(len)).i32_lt_u();
    }

    /// Opened early, a block has its results but no parameters: those arrive later.
    fn block_type(&self, label: Label) -> BlockType {
        let (layout, plan) = (self.out.layout, self.out.plan);
        let of_shape = |shape| BlockType::FunctionType(layout.shape_type(shape));
        match label {
            Label::After(site) => of_shape(plan.sites[site].shape),
            Label::Before(_) | Label::Otherwise(_) => BlockType::Empty,
            Label::Of(index) if plan.constructs[index].is_peeled => BlockType::Empty,
            Label::Of(index) | Label::Past(index) => match plan.constructs[index].ty {
                wasmparser::BlockType::Empty => BlockType::Empty,
                wasmparser::BlockType::Type(ty) => BlockType::Result(Kind::from(ty).into()),
                wasmparser::BlockType::FuncType(ty) => {
                    of_shape(layout.source.signatures[ty as usize].shape)
                }
            },
        }
    }

    /// A construct's parameters, and their height on the operand stack.
    fn params(&self, index: usize) -> (usize, Vec<Kind>) {
        let construct = &self.out.plan.constructs[index];
        (construct.beneath.top(), self.out.layout.source.block_signature(construct.ty).0.to_vec())
    }

    fn opened(&mut self, label: Label) {
        let level = take(&mut self.out.labels);
        match label {
            Label::Of(construct) => self.out.levels[construct] = level,
            _ => _ = self.levels.insert(label, level),
        }
    }

    fn depth(&self, label: Label) -> u32 {
        let level = match label {
            Label::Of(construct) => self.out.levels[construct],
            _ => self.levels[&label],
        };
        self.out.labels - 1 - level
    }

    fn br(&mut self, label: Label) {
        let depth = self.depth(label);
        self.out.code.emit().br(depth);
    }

    fn br_if(&mut self, label: Label) {
        let depth = self.depth(label);
        self.out.code.emit().br_if(depth);
    }
}
