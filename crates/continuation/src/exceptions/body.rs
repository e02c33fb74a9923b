//! One function without its exceptions. The code in a `try` is put in a *pad*, which is a block
//! that ends where the handlers begin. The whole function is in one too, whose handler returns.
//!
//! ```text
//! try $l                     block $l  block $pad
//!   call $f                    call $f; (if something is thrown) br $pad
//!                              br $l
//!                            end (move the exception to a local)
//! catch $tag                 (if it has that tag)
//!   handle it                  handle it; br $l
//! end                        (otherwise throw it again) end
//! ```

use wasm_encoder::reencode::Reencode;
use wasm_encoder::{BlockType, Encode, Function, Instruction, InstructionSink, ValType};
use wasmparser::{Catch, FunctionBody, Operator};

use super::survey::Survey;
use super::{AsNumbers, Result};
use crate::transform::{count, take, zero};

pub(super) fn lower(survey: &Survey, function: u32, body: &FunctionBody) -> Result<Function> {
    let mut locals = Vec::new();
    for declaration in body.get_locals_reader()? {
        let (count, ty) = declaration?;
        locals.push((count, AsNumbers.val_type(ty)?));
    }
    let declared: u32 = locals.iter().map(|(count, _)| count).sum();
    let is_tested = count(survey.signature_of(function).params().len()) + declared;
    let mut lowering = Lowering {
        survey,
        function,
        code: Vec::new(),
        open: vec![Construct { label: 0, pad: 1, caught: 0, form: Form::Body }],
        labels: 1,
        is_tested,
        most_caught: 0,
    };
    lowering.enter();
    for operator in body.get_operators_reader()? {
        lowering.operator(operator?)?;
    }
    locals.extend([(1, ValType::I32), (lowering.most_caught, ValType::I64)]);
    let mut function = Function::new(locals);
    function.raw(lowering.code);
    Ok(function)
}

/// One of the guest's constructs. A label is named by how many labels lie outside it.
struct Construct {
    /// Where the guest's branches to it go.
    label: u32,
    /// Where an exception that is thrown inside it goes.
    pad: u32,
    /// How many locals hold the exceptions of the handlers around its code, its own included.
    caught: u32,
    form: Form,
}

enum Form {
    Body,
    Plain,
    /// With the handlers that follow it: a tag if there is one, the target, and whether the target
    /// takes the exception too.
    TryTable(Vec<(Option<u32>, u32, bool)>),
    Try,
    Catch,
}

struct Lowering<'a> {
    survey: &'a Survey<'a>,
    function: u32,
    code: Vec<u8>,
    open: Vec<Construct>,
    /// How many labels are open in the new code.
    labels: u32,
    /// The first added local: whether this function's caller will test for an exception. Those for
    /// caught exceptions follow it.
    is_tested: u32,
    most_caught: u32,
}

impl Lowering<'_> {
    fn operator(&mut self, operator: Operator) -> Result<()> {
        match operator {
            Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => {
                self.copy(operator)?;
                let (label, &Construct { pad, caught, .. }) = (take(&mut self.labels), self.at(0));
                self.open.push(Construct { label, pad, caught, form: Form::Plain });
            }
            Operator::Try { blockty } => self.open_try(blockty, Form::Try)?,
            Operator::TryTable { try_table } => {
                let handlers = try_table.catches.iter().map(|&catch| match catch {
                    Catch::One { tag, label } => (Some(tag), self.at(label).label, false),
                    Catch::OneRef { tag, label } => (Some(tag), self.at(label).label, true),
                    Catch::All { label } => (None, self.at(label).label, false),
                    Catch::AllRef { label } => (None, self.at(label).label, true),
                });
                self.open_try(try_table.ty, Form::TryTable(handlers.collect()))?;
            }
            Operator::Catch { tag_index } => self.catch(Some(tag_index)),
            Operator::CatchAll => self.catch(None),
            Operator::End => self.end(0)?,
            Operator::Delegate { relative_depth } => self.end(relative_depth)?,

            Operator::Throw { tag_index } => {
                self.emit().i64_const(i64::from(tag_index + 1) << 32);
                if self.survey.has_payload(tag_index) {
                    let thrown = self.survey.thrown();
                    self.emit().global_set(thrown).i64_extend_i32_u().global_get(thrown).i64_or();
                }
                self.throw_to(self.at(0).pad);
            }
            Operator::Rethrow { relative_depth } => {
                let exception = self.is_tested + self.at(relative_depth).caught;
                self.emit().local_get(exception);
                self.throw_to(self.at(0).pad);
            }
            Operator::ThrowRef => {
                let thrown = self.survey.thrown();
                self.emit().global_set(thrown);
                self.test();
                // The reference was null.
                self.emit().unreachable();
            }

            Operator::Br { relative_depth } => self.br(self.at(relative_depth).label),
            Operator::BrIf { relative_depth } => {
                let depth = self.depth(self.at(relative_depth).label);
                self.emit().br_if(depth);
            }
            Operator::BrTable { targets } => {
                let depth = |old| self.depth(self.at(old).label);
                let depths = targets.targets().map(|old| old.map(depth));
                let depths: Vec<_> = depths.collect::<wasmparser::Result<_>>()?;
                let default = depth(targets.default());
                self.emit().br_table(depths, default);
            }

            Operator::Call { function_index } if self.survey.may_throw(function_index) => {
                if self.survey.is_exposed(function_index) {
                    self.announce(Instruction::I32Const(1));
                }
                self.copy(operator)?;
                self.test();
            }
            Operator::CallIndirect { .. } => {
                self.announce(Instruction::I32Const(1));
                self.copy(operator)?;
                // An exposed callee has done this, but no other has.
                self.announce(Instruction::I32Const(0));
                self.test();
            }
            Operator::ReturnCall { function_index } if !self.survey.is_exposed(function_index) => {
                self.copy(operator)?;
            }
            Operator::ReturnCall { .. } | Operator::ReturnCallIndirect { .. } => {
                self.announce(match self.survey.is_exposed(self.function) {
                    true => Instruction::LocalGet(self.is_tested),
                    false => Instruction::I32Const(1),
                });
                self.copy(operator)?;
            }
            _ => self.copy(operator)?,
        }
        Ok(())
    }

    fn enter(&mut self) {
        if self.survey.is_exposed(self.function) {
            let (will_test, is_tested) = (self.survey.will_test(), self.is_tested);
            self.emit().global_get(will_test).local_set(is_tested);
            self.announce(Instruction::I32Const(0));
        }
        self.open_block(BlockType::Empty);
    }

    fn leave(&mut self) -> Result<()> {
        self.emit().return_();
        self.close();
        if self.survey.is_exposed(self.function) {
            let is_tested = self.is_tested;
            self.emit().local_get(is_tested).i32_eqz().if_(BlockType::Empty).unreachable().end();
        }
        for &ty in self.survey.signature_of(self.function).results() {
            match AsNumbers.val_type(ty)? {
                ValType::I64 => Instruction::I64Const(0),
                _ => zero(ty.into()),
            }
            .encode(&mut self.code);
        }
        Ok(())
    }

    fn open_try(&mut self, ty: wasmparser::BlockType, form: Form) -> Result<()> {
        let label = self.open_block(AsNumbers.block_type(ty)?);
        let pad = self.open_block(BlockType::Empty);
        self.open.push(Construct { label, pad, caught: self.at(0).caught, form });
        Ok(())
    }

    fn catch(&mut self, tag: Option<u32>) {
        let Construct { label, form, .. } = self.open.pop().expect("the code is valid");
        self.br(label);
        self.close();
        let &Construct { pad, caught, .. } = self.at(0);
        if let Form::Try = form {
            self.take_exception();
        }
        self.open_handler(tag);
        self.open.push(Construct { label, pad, caught: caught + 1, form: Form::Catch });
    }

    /// What no handler takes goes on as if it were thrown in the construct at `outer`, which counts
    /// from outside the one that ends.
    fn end(&mut self, outer: u32) -> Result<()> {
        let Construct { label, form, .. } = self.open.pop().expect("the code is valid");
        match form {
            Form::Body => self.leave()?,
            Form::Plain => {}
            Form::Try | Form::TryTable(_) | Form::Catch => {
                self.br(label);
                self.close();
                let exception = self.next_exception();
                if !matches!(form, Form::Catch) {
                    self.take_exception();
                }
                let handlers = if let Form::TryTable(handlers) = form { handlers } else { vec![] };
                for (tag, target, takes_exception) in handlers {
                    self.open_handler(tag);
                    if takes_exception {
                        self.emit().local_get(exception);
                    }
                    self.br(target);
                    self.close();
                }
                self.emit().local_get(exception);
                self.throw_to(self.at(outer).pad);
            }
        }
        self.close();
        Ok(())
    }

    /// The local for an exception that is caught directly inside the innermost construct.
    fn next_exception(&self) -> u32 {
        self.is_tested + self.at(0).caught + 1
    }

    fn take_exception(&mut self) {
        self.most_caught = self.most_caught.max(self.at(0).caught + 1);
        let (thrown, exception) = (self.survey.thrown(), self.next_exception());
        self.emit().global_get(thrown).local_set(exception).i64_const(0).global_set(thrown);
    }

    /// Opens a block that is entered if the exception has this tag, with its payload on the stack.
    fn open_handler(&mut self, tag: Option<u32>) {
        let Some(tag) = tag else {
            self.open_block(BlockType::Empty);
            return;
        };
        let exception = self.next_exception();
        self.emit().local_get(exception).i64_const(32).i64_shr_u();
        self.emit().i64_const(i64::from(tag + 1)).i64_eq().if_(BlockType::Empty);
        self.labels += 1;
        if self.survey.has_payload(tag) {
            self.emit().local_get(exception).i32_wrap_i64();
        }
    }

    /// Throws the exception that is on the stack.
    fn throw_to(&mut self, pad: u32) {
        let thrown = self.survey.thrown();
        self.emit().global_set(thrown);
        self.br(pad);
    }

    fn test(&mut self) {
        let (thrown, depth) = (self.survey.thrown(), self.depth(self.at(0).pad));
        self.emit().global_get(thrown).i64_const(0).i64_ne().br_if(depth);
    }

    /// Tells the next exposed function that is entered whether its caller will test.
    fn announce(&mut self, will_test: Instruction) {
        will_test.encode(&mut self.code);
        Instruction::GlobalSet(self.survey.will_test()).encode(&mut self.code);
    }

    fn at(&self, depth: u32) -> &Construct {
        &self.open[self.open.len() - 1 - depth as usize]
    }

    fn depth(&self, label: u32) -> u32 {
        self.labels - 1 - label
    }

    fn br(&mut self, label: u32) {
        Instruction::Br(self.depth(label)).encode(&mut self.code);
    }

    fn open_block(&mut self, ty: BlockType) -> u32 {
        self.emit().block(ty);
        take(&mut self.labels)
    }

    fn close(&mut self) {
        self.emit().end();
        self.labels -= 1;
    }

    fn copy(&mut self, operator: Operator) -> Result<()> {
        AsNumbers.instruction(operator)?.encode(&mut self.code);
        Ok(())
    }

    fn emit(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.code)
    }
}
