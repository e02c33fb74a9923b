//! Reads a function's body into a [`Plan`].

use std::ops::Range;

use wasmparser::{BlockType, FuncValidator, Operator, OperatorsReader, ValidatorResources};

use super::analysis::{Analysis, Segment};
use super::budget::{Budget, ModuleBudget};
use super::plan::{BODY, Construct, Form, Op, Operands, Plan, Site, Step, Variable};
use super::source::{Function, Source};
use super::{Result, exits, liveness, peeling, take};
use crate::abi::Kind;

/// In a function of this size, a loop that is innermost and calls nothing gets no tick. It is an
/// interpreter's inlined copy or search, and sites in all of those can slow the whole function by a quarter.
const INTERPRETER_BYTES: usize = 48 << 10;

pub(super) fn plan(
    source: &Source,
    analysis: &Analysis,
    function: &Function,
    module_budget: &ModuleBudget,
) -> Result<Plan> {
    let mut planner = Planner {
        source,
        analysis,
        validator: function.validator(),
        budget: Budget::of(function),
        open: Vec::new(),
        saved_operands: Vec::new(),
        plan: Plan { function: function.index(), ..Plan::default() },
    };
    planner.read(function)?;
    if planner.plan.is_resumable() {
        peeling::choose(source, &mut planner.plan, function.body.range().len());
        planner.number_sites();
        planner.choose_exits()?;
    }
    planner.budget.charge_to(module_budget)?;
    let mut plan = planner.plan;
    plan.steps.retain(|step| !matches!(step.op, Op::Read(_) | Op::Write(_) | Op::Trap));
    plan.steps.shrink_to_fit();
    Ok(plan)
}

/// Whether the loop that has just been opened holds no loop and no call.
fn is_bare_loop(mut operators: OperatorsReader) -> bool {
    let mut open = 1;
    while open > 0 {
        match operators.read() {
            Ok(Operator::Block { .. } | Operator::If { .. }) => open += 1,
            Ok(Operator::End) => open -= 1,
            Ok(Operator::Loop { .. } | Operator::Call { .. } | Operator::CallIndirect { .. })
            | Err(_) => return false,
            Ok(_) => {}
        }
    }
    true
}

struct Planner<'a> {
    source: &'a Source<'a>,
    analysis: &'a Analysis,
    /// Knows the types on the operand stack.
    validator: FuncValidator<&'a ValidatorResources>,
    budget: Budget,
    /// The constructs around the current instruction, outermost first.
    open: Vec<usize>,
    /// By site: the whole operand stack under its arguments.
    saved_operands: Vec<Vec<Kind>>,
    plan: Plan,
}

impl Planner<'_> {
    fn read(&mut self, function: &Function) -> Result<()> {
        for declaration in function.body.get_locals_reader()? {
            let (count, ty) = declaration?;
            self.plan.locals.push((count, ty.into()));
        }
        let mut reader = function.body.get_binary_reader();
        self.validator.read_locals(&mut reader)?;
        self.plan.start = reader.original_position();
        self.plan.constructs.push(Construct {
            form: Form::Block,
            ty: BlockType::Empty,
            beneath: Operands::default(),
            region: BODY,
            sites: 0..0,
            is_dead: false,
            is_peeled: false,
        });
        self.open.push(BODY);

        if self.analysis.ticks_at_entry.contains(&function.index()) {
            self.tick(self.plan.start)?;
        }
        let mut operators = OperatorsReader::new(reader);
        while !operators.eof() {
            let (operator, start) = operators.read_with_offset()?;
            if let Some(op) = self.op(&operator)? {
                self.plan.steps.push(Step { bytes: start..operators.original_position(), op });
            }
            self.validator.op(start, &operator)?;
            self.measure(&operator);
            if self.analysis.has_ticks
                && matches!(operator, Operator::Loop { .. })
                && !self.is_dead()
                && !(function.body.range().len() > INTERPRETER_BYTES
                    && is_bare_loop(operators.clone()))
            {
                self.tick(operators.original_position())?;
            }
        }
        Ok(())
    }

    fn tick(&mut self, at: usize) -> Result<()> {
        let op = self.add_site(None, self.source.empty_shape(), 0)?;
        self.plan.steps.push(Step { bytes: at..at, op });
        Ok(())
    }

    /// Notes what [`depth`](super::depth) needs to know.
    fn measure(&mut self, operator: &Operator) {
        let values =
            self.validator.len_locals().saturating_add(self.validator.operand_stack_height());
        self.plan.most_values = self.plan.most_values.max(values);
        self.plan.calls_indirectly |= matches!(operator, Operator::CallIndirect { .. });
        self.plan.tail_calls_indirectly |= matches!(operator, Operator::ReturnCallIndirect { .. });
    }

    fn op(&mut self, operator: &Operator) -> Result<Option<Op>> {
        Ok(Some(match *operator {
            Operator::Block { blockty } => self.open(Form::Block, blockty)?,
            Operator::Loop { blockty } => self.open(Form::Loop, blockty)?,
            Operator::If { blockty } => self.open(Form::If, blockty)?,
            Operator::Else => {
                let construct = self.target(0);
                self.plan.constructs[construct].form = Form::IfElse;
                Op::Else(construct)
            }
            Operator::End => {
                let construct = self.target(0);
                self.plan.constructs[construct].sites.end = self.plan.sites.len();
                self.open.pop();
                Op::End(construct)
            }
            Operator::Br { relative_depth } => Op::Br(self.target(relative_depth)),
            Operator::BrIf { relative_depth } => Op::BrIf(self.target(relative_depth)),
            Operator::BrTable { ref targets } => Op::BrTable(
                (targets.targets().chain([Ok(targets.default())]))
                    .map(|depth| Ok(self.target(depth?)))
                    .collect::<Result<_>>()?,
            ),
            Operator::Unreachable => Op::Trap,
            Operator::Return | Operator::ReturnCallIndirect { .. } => Op::Return,
            Operator::LocalGet { local_index } => Op::Read(local_index),
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                Op::Write(local_index)
            }
            Operator::Call { function_index: callee } => {
                if self.analysis.suspends[callee as usize] && !self.is_dead() {
                    self.site(Some(callee), self.source.function_types[callee as usize])?
                } else {
                    Op::Call(callee)
                }
            }
            Operator::CallIndirect { type_index, .. }
                if self.analysis.suspends_indirectly[type_index as usize] && !self.is_dead() =>
            {
                self.site(None, type_index)?
            }
            Operator::ReturnCall { function_index } => Op::TailCall(function_index),
            Operator::RefFunc { function_index } => Op::RefFunc(function_index),
            Operator::GlobalGet { global_index }
                if Some(global_index) == self.source.steps_view =>
            {
                Op::ReadSteps
            }
            Operator::MemoryInit { data_index, .. } => Op::InitFrom(Segment::Data(data_index)),
            Operator::TableInit { elem_index, .. } => Op::InitFrom(Segment::Element(elem_index)),
            Operator::DataDrop { data_index } => Op::Drop(Segment::Data(data_index)),
            Operator::ElemDrop { elem_index } => Op::Drop(Segment::Element(elem_index)),
            _ => return Ok(None),
        }))
    }

    fn open(&mut self, form: Form, ty: BlockType) -> Result<Op> {
        let (params, results) = self.source.block_signature(ty);
        let is_dead = self.is_dead();
        let mut beneath = Operands::default();
        if !is_dead && self.analysis.suspends[self.plan.function as usize] {
            self.budget.spend_on_values(params.len() + results.len())?;
            beneath = self.beneath(params.len() + usize::from(form == Form::If))?;
        }
        let (region, next_site) = (self.region(), self.plan.sites.len());
        let index = self.plan.constructs.len();
        let sites = next_site..next_site;
        self.plan.constructs.push(Construct {
            form,
            ty,
            beneath,
            region,
            sites,
            is_dead,
            is_peeled: false,
        });
        self.open.push(index);
        Ok(Op::Open(index))
    }

    fn site(&mut self, callee: Option<u32>, ty: u32) -> Result<Op> {
        let signature = &self.source.signatures[ty as usize];
        self.add_site(
            callee,
            signature.shape,
            signature.params.len() + usize::from(callee.is_none()),
        )
    }

    fn add_site(&mut self, callee: Option<u32>, shape: u32, taken: usize) -> Result<Op> {
        // An indirect call takes at least its index.
        let is_tick = callee.is_none() && taken == 0;
        self.budget.spend_on_values(self.source.results(shape).len())?;
        let mut operands = self.operands(0..self.height())?;
        let arguments = operands.split_off(operands.len() - taken);
        self.saved_operands.push(operands);
        let (beneath, region) = (self.beneath(taken)?, self.region());
        let site = Site { callee, is_tick, shape, arguments, beneath, region, number: 0, exit: 0 };
        self.plan.sites.push(site);
        Ok(Op::Site(self.plan.sites.len() - 1))
    }

    fn target(&self, depth: u32) -> usize {
        self.open[self.open.len() - 1 - depth as usize]
    }

    fn region(&self) -> usize {
        let innermost = self.target(0);
        let construct = &self.plan.constructs[innermost];
        if construct.form == Form::Loop { innermost } else { construct.region }
    }

    /// Dead code gets no sites. Its operands need not have types, so they could not be saved.
    fn is_dead(&self) -> bool {
        self.plan.constructs[self.target(0)].is_dead
            || self.validator.get_control_frame(0).is_some_and(|frame| frame.unreachable)
    }

    fn height(&self) -> usize {
        self.validator.operand_stack_height() as usize
    }

    fn beneath(&mut self, taken: usize) -> Result<Operands> {
        let height = self.validator.get_control_frame(0).map_or(0, |frame| frame.height);
        Ok(Operands { height, kinds: self.operands(height..self.height() - taken)? })
    }

    fn operands(&mut self, heights: Range<usize>) -> Result<Vec<Kind>> {
        self.budget.spend_on_values(heights.len())?;
        let ty = |height| self.validator.get_operand_type(self.height() - 1 - height).flatten();
        Ok(heights.map(|height| ty(height).expect("live operands have types").into()).collect())
    }

    fn number_sites(&mut self) {
        let mut sites: Vec<_> = self.plan.sites.iter_mut().collect();
        sites.sort_by_key(|site| (site.region, site.shape));
        for (number, site) in (1..).zip(sites) {
            site.number = number;
        }
    }

    fn choose_exits(&mut self) -> Result<()> {
        let local = |index| {
            let ty = self.validator.get_local_type(index).expect("the function was validated");
            Variable::Local(index, ty.into())
        };
        let live_locals = liveness::after_sites(&self.plan, &mut self.budget)?;
        let live = live_locals.into_iter().zip(&self.saved_operands).map(|(locals, operands)| {
            let operands = (0..).zip(operands).map(|(at, &kind)| Variable::Operand(at, kind));
            locals.into_iter().map(local).chain(operands).collect()
        });
        let (exits, taken) = exits::share(live.collect());
        let Plan { sites, slots, slots_used, .. } = &mut self.plan;
        sites.iter_mut().zip(taken).for_each(|(site, exit)| site.exit = exit);
        for &variable in exits.iter().flat_map(|exit| &exit.saves) {
            let used = &mut slots_used[variable.kind() as usize];
            slots.entry(variable).or_insert_with(|| take(used));
        }
        self.plan.exits = exits;
        Ok(())
    }
}
