//! What the module's code can do: which functions can suspend, and which state can change.

use std::collections::BTreeSet;

use rayon::prelude::*;
use wasmparser::{ConstExpr, ElementItems, Operator, OperatorsReader, Payload};

use super::source::{Function, Source};
use super::{Result, count};
use crate::abi;

pub(super) struct Analysis {
    /// By function index.
    pub suspends: Vec<bool>,
    /// By type index: whether an indirect call of that type can suspend.
    pub suspends_indirectly: Vec<bool>,
    /// Whether each loop begins with a [tick](crate::TICK).
    pub has_ticks: bool,
    /// The functions that begin with one.
    pub ticks_at_entry: BTreeSet<u32>,
    /// The functions to which the guest can hold a reference.
    pub referenced: BTreeSet<u32>,
    pub changed_tables: BTreeSet<u32>,
    pub dropped_segments: BTreeSet<Segment>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Segment {
    Data(u32),
    Element(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Calls(u32),
    CallsType(u32),
    /// An indirect tail call, which can make a loop of any functions.
    JumpsToType(u32),
    Loops,
    References(u32),
    ChangesTable(u32),
    Drops(Segment),
}

impl Analysis {
    pub fn of(source: &Source, import_suspends: impl Fn(&str, &str) -> bool) -> Result<Self> {
        let facts: Vec<_> = source.functions.par_iter().map(facts).collect();
        let mut analysis = Self {
            suspends: Vec::new(),
            suspends_indirectly: Vec::new(),
            has_ticks: import_suspends(abi::IMPORTS, abi::TICK) && source.steps_view.is_none(),
            ticks_at_entry: BTreeSet::new(),
            referenced: referenced_outside_code(&source.sections)?,
            changed_tables: BTreeSet::new(),
            dropped_segments: BTreeSet::new(),
        };

        // A graph of who may call whom, with a node for each function and then one for each type.
        // An indirect call goes to its type, and a type to every referenced function that has it.
        let functions = source.function_types.len();
        let type_node = |ty: u32| functions + source.signatures[ty as usize].canonical as usize;
        let mut callers = vec![Vec::new(); functions + source.signatures.len()];
        let (mut looping, mut jumping) = (Vec::new(), Vec::new());
        for (caller, facts) in (source.imported_functions.len()..).zip(facts) {
            for fact in facts? {
                match fact {
                    Fact::Calls(callee) => callers[callee as usize].push(caller),
                    Fact::CallsType(ty) => callers[type_node(ty)].push(caller),
                    Fact::JumpsToType(ty) => {
                        callers[type_node(ty)].push(caller);
                        jumping.push(caller);
                    }
                    Fact::Loops => looping.push(caller),
                    Fact::References(function) => _ = analysis.referenced.insert(function),
                    Fact::ChangesTable(table) => _ = analysis.changed_tables.insert(table),
                    Fact::Drops(segment) => _ = analysis.dropped_segments.insert(segment),
                }
            }
        }
        let mut roots = Vec::new();
        if analysis.has_ticks {
            let entries = [on_every_cycle(&callers[..functions]), jumping].concat();
            analysis.ticks_at_entry = entries.iter().map(|&function| count(function)).collect();
            roots = [entries, looping].concat();
        }
        for function in analysis.referenced.iter().map(|&function| function as usize) {
            callers[function].push(type_node(source.function_types[function]));
        }

        let imports = source.imported_functions.iter().enumerate();
        let suspending = imports.filter(|(_, import)| import_suspends(import.module, import.name));
        let reached = reach(&callers, suspending.map(|(node, _)| node).chain(roots).collect());
        analysis.suspends = reached[..functions].to_vec();
        analysis.suspends_indirectly = (source.signatures.iter())
            .map(|signature| reached[type_node(signature.canonical)])
            .collect();
        Ok(analysis)
    }
}

/// Which nodes can be reached from `frontier`, itself included.
pub(crate) fn reach(edges: &[Vec<usize>], mut frontier: Vec<usize>) -> Vec<bool> {
    let mut reached = vec![false; edges.len()];
    while let Some(node) = frontier.pop() {
        if !std::mem::replace(&mut reached[node], true) {
            frontier.extend(&edges[node]);
        }
    }
    reached
}

/// At least one node of each cycle: those at which a depth-first search meets its own path.
fn on_every_cycle(edges: &[Vec<usize>]) -> Vec<usize> {
    let (mut is_seen, mut is_on_path) = (vec![false; edges.len()], vec![false; edges.len()]);
    let (mut found, mut path) = (Vec::new(), Vec::new());
    for root in 0..edges.len() {
        let mut next = Some(root);
        loop {
            match next {
                Some(node) if is_on_path[node] => found.push(node),
                Some(node) if is_seen[node] => {}
                Some(node) => {
                    (is_seen[node], is_on_path[node]) = (true, true);
                    path.push((node, edges[node].iter()));
                }
                None => path.pop().into_iter().for_each(|(node, _)| is_on_path[node] = false),
            }
            let Some((_, rest)) = path.last_mut() else { break };
            next = rest.next().copied();
        }
    }
    found
}

/// Validates a function, so that the indices in its facts can be trusted.
fn facts(function: &Function) -> Result<BTreeSet<Fact>> {
    let mut validator = function.validator();
    let mut reader = function.body.get_binary_reader();
    validator.read_locals(&mut reader)?;
    let mut operators = OperatorsReader::new(reader);
    let mut facts = BTreeSet::new();
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        validator.op(offset, &operator)?;
        facts.extend(fact(&operator));
    }
    operators.finish()?;
    Ok(facts)
}

fn fact(operator: &Operator) -> Option<Fact> {
    Some(match *operator {
        Operator::Call { function_index } | Operator::ReturnCall { function_index } => {
            Fact::Calls(function_index)
        }
        Operator::CallIndirect { type_index, .. } => Fact::CallsType(type_index),
        Operator::ReturnCallIndirect { type_index, .. } => Fact::JumpsToType(type_index),
        Operator::Loop { .. } => Fact::Loops,
        Operator::RefFunc { function_index } => Fact::References(function_index),
        Operator::TableSet { table }
        | Operator::TableGrow { table }
        | Operator::TableFill { table }
        | Operator::TableInit { table, .. }
        | Operator::TableCopy { dst_table: table, .. } => Fact::ChangesTable(table),
        Operator::DataDrop { data_index } => Fact::Drops(Segment::Data(data_index)),
        Operator::ElemDrop { elem_index } => Fact::Drops(Segment::Element(elem_index)),
        _ => return None,
    })
}

pub(crate) fn referenced_outside_code(sections: &[Payload]) -> Result<BTreeSet<u32>> {
    let mut referenced = BTreeSet::new();
    for section in sections {
        match section {
            Payload::GlobalSection(globals) => {
                for global in globals.clone() {
                    referenced.extend(reference_in(&global?.init_expr)?);
                }
            }
            Payload::ElementSection(segments) => {
                for segment in segments.clone() {
                    add_elements(segment?.items, &mut referenced)?;
                }
            }
            _ => {}
        }
    }
    Ok(referenced)
}

fn add_elements(items: ElementItems, referenced: &mut BTreeSet<u32>) -> Result<()> {
    match items {
        ElementItems::Functions(functions) => {
            for function in functions {
                referenced.insert(function?);
            }
        }
        ElementItems::Expressions(_, expressions) => {
            for expression in expressions {
                referenced.extend(reference_in(&expression?)?);
            }
        }
    }
    Ok(())
}

/// No constant operator consumes a reference, so one that makes a reference stands alone.
fn reference_in(expression: &ConstExpr) -> Result<Option<u32>> {
    Ok(match expression.get_operators_reader().read()? {
        Operator::RefFunc { function_index } => Some(function_index),
        _ => None,
    })
}
