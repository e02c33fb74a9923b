//! Follows a component's instantiations and aliases, as an engine would, but running nothing.

use std::collections::BTreeMap;
use std::rc::Rc;

use wasmparser::component_types::{ComponentEntityType, ComponentFuncTypeId};
use wasmparser::types::TypesRef;
use wasmparser::{
    CanonicalFunction, CanonicalOption, ComponentAlias, ComponentExternalKind as Kind,
    ComponentInstance, ComponentOuterAliasKind, ComponentType, Payload,
};

use super::source::{Component, Module, Section};
use super::spaces::{Extern, Function, Spaces, Totals};
use super::{Result, signature};
use crate::abi::{Import, Shape, Type};
use crate::{DROP, FlattenError};

/// One module or component can be instantiated many times, so their size bounds nothing.
const MAX_INSTANTIATED_BYTES: usize = 512 << 20;
const MAX_INSTANCES: usize = 256;
const MAX_LOWERINGS: usize = 4096;
const MAX_DEPTH: usize = 16;

/// A component with all of its instantiations and aliases resolved.
pub(super) struct Wiring<'a> {
    /// In the order of their instantiation.
    pub instances: Vec<(&'a Module<'a>, Spaces)>,
    pub lowerings: Vec<Lowering>,
    pub totals: Totals,
    /// The core function behind `wasi:cli/run`.
    pub run: Function,
}

/// A core function that calls the host.
pub(super) struct Lowering {
    pub import: Import,
    pub allocator: Option<Function>,
}

#[derive(Clone)]
enum Item<'a> {
    Module(&'a Module<'a>),
    Component(&'a Component<'a>),
    Instance(Rc<Items<'a>>),
    Imported { interface: &'a str, function: &'a str, ty: ComponentFuncTypeId },
    Lifted(Function),
    Type,
}

type Items<'a> = BTreeMap<&'a str, Item<'a>>;

/// The index spaces of one instance of a component.
#[derive(Default)]
struct Scope<'a> {
    /// By [`Kind`]. Only the validator needs types, so their indices are not kept.
    items: [Vec<Item<'a>>; 6],
    core_instances: Vec<BTreeMap<&'a str, Extern>>,
    core: Spaces,
    exports: Items<'a>,
}

struct Resolver<'a> {
    types: TypesRef<'a>,
    instances: Vec<(&'a Module<'a>, Spaces)>,
    lowerings: Vec<Lowering>,
    totals: Totals,
    instantiations: usize,
    instantiated_bytes: usize,
    depth: usize,
}

impl<'a> Wiring<'a> {
    pub fn of(root: &'a Component<'a>, types: TypesRef<'a>) -> Result<Self> {
        let mut resolver = Resolver {
            types,
            instances: Vec::new(),
            lowerings: Vec::new(),
            totals: Totals::default(),
            instantiations: 0,
            instantiated_bytes: 0,
            depth: 0,
        };
        let exports = resolver.instantiate(root, None)?;
        let run = resolver.entry(&exports).ok_or_else(|| FlattenError::Unsupported {
            problem: "does not export `wasi:cli/run@0.2`".into(),
            remedy: "build a command: its world must have `export wasi:cli/run@0.2.0`",
        })?;
        let Resolver { instances, lowerings, totals, .. } = resolver;
        Ok(Self { instances, lowerings, totals, run })
    }
}

impl<'a> Resolver<'a> {
    /// Without `arguments`, the imports are the host's.
    fn instantiate(
        &mut self,
        component: &'a Component<'a>,
        arguments: Option<&Items<'a>>,
    ) -> Result<Items<'a>> {
        self.depth += 1;
        self.charge(component.bytes)?;
        let mut scope = Scope::default();
        for section in &component.sections {
            match section {
                Section::Module(module) => scope.push(Item::Module(module)),
                Section::Component(component) => scope.push(Item::Component(component)),
                Section::Other(Payload::ComponentImportSection(imports)) => {
                    for import in imports.clone() {
                        let (name, kind) = import.map(|it| (it.name.name, it.ty.kind()))?;
                        scope.push(match arguments {
                            _ if kind == Kind::Type => Item::Type,
                            Some(arguments) => named(arguments, name)?,
                            None => self.interface(name)?,
                        });
                    }
                }
                Section::Other(payload) => self.section(payload, &mut scope)?,
            }
        }
        self.depth -= 1;
        Ok(scope.exports)
    }

    fn section(&mut self, payload: &Payload<'a>, scope: &mut Scope<'a>) -> Result<()> {
        match payload {
            Payload::InstanceSection(all) => {
                all.clone().into_iter().try_for_each(|each| self.core_instance(each?, scope))
            }
            Payload::ComponentInstanceSection(all) => {
                all.clone().into_iter().try_for_each(|each| self.instance(each?, scope))
            }
            Payload::ComponentCanonicalSection(all) => {
                all.clone().into_iter().try_for_each(|each| self.canonical(each?, scope))
            }
            Payload::ComponentAliasSection(all) => {
                all.clone().into_iter().try_for_each(|each| scope.alias(each?))
            }
            Payload::ComponentExportSection(all) => all.clone().into_iter().try_for_each(|each| {
                let (name, item) = each.map(|it| (it.name.name, scope.get(it.kind, it.index)))?;
                scope.push(item.clone());
                scope.exports.insert(name, item);
                Ok(())
            }),
            // Resources defined by the component are refused. Every handle then belongs to the
            // host, and dropping one needs no type.
            Payload::ComponentTypeSection(all) => {
                all.clone().into_iter().try_for_each(|each| match each? {
                    ComponentType::Resource { .. } => {
                        Err(FlattenError::unsupported("defines a resource of its own"))
                    }
                    _ => Ok(()),
                })
            }
            _ => Ok(()),
        }
    }

    fn interface(&self, interface: &'a str) -> Result<Item<'a>> {
        let import = self.types.component_item_for_import(interface);
        let Some(ComponentEntityType::Instance(id)) = import.map(|item| item.ty) else {
            return Err(FlattenError::unsupported(format!(
                "imports `{interface}`, not an interface"
            )));
        };
        let exports = self.types.get(id).into_iter().flat_map(|instance| &instance.exports);
        let functions = exports.filter_map(|(function, item)| match item.ty {
            ComponentEntityType::Func(ty) => {
                Some((function.as_str(), Item::Imported { interface, function, ty }))
            }
            _ => None,
        });
        Ok(Item::Instance(Rc::new(functions.collect())))
    }

    fn instance(&mut self, instance: ComponentInstance<'a>, scope: &mut Scope<'a>) -> Result<()> {
        let exports = match instance {
            ComponentInstance::FromExports(exports) => {
                exports.iter().map(|it| (it.name.name, scope.get(it.kind, it.index))).collect()
            }
            ComponentInstance::Instantiate { component_index, args } => {
                let Item::Component(component) = scope.get(Kind::Component, component_index) else {
                    unreachable!("an index space holds one kind of item")
                };
                let arguments = args.iter().map(|it| (it.name, scope.get(it.kind, it.index)));
                self.instantiate(component, Some(&arguments.collect()))?
            }
        };
        scope.push(Item::Instance(Rc::new(exports)));
        Ok(())
    }

    fn core_instance(
        &mut self,
        instance: wasmparser::Instance<'a>,
        scope: &mut Scope<'a>,
    ) -> Result<()> {
        let exports = match instance {
            wasmparser::Instance::FromExports(exports) => {
                exports.iter().map(|it| (it.name, scope.core.get(it.kind, it.index))).collect()
            }
            wasmparser::Instance::Instantiate { module_index, args } => {
                let Item::Module(module) = scope.get(Kind::Module, module_index) else {
                    unreachable!("an index space holds one kind of item")
                };
                self.charge(module.bytes)?;
                let args: BTreeMap<_, _> = args.iter().map(|it| (it.name, it.index)).collect();
                let import = |from: &str, name: &str| {
                    named(&scope.core_instances[named(&args, from)? as usize], name)
                };
                let (spaces, exports) = Spaces::instantiate(module, import, &mut self.totals)?;
                self.instances.push((module, spaces));
                exports
            }
        };
        scope.core_instances.push(exports);
        Ok(())
    }

    fn canonical(&mut self, function: CanonicalFunction, scope: &mut Scope<'a>) -> Result<()> {
        let lowering = match function {
            CanonicalFunction::Lift { core_func_index, .. } => {
                scope.push(Item::Lifted(scope.core.functions[core_func_index as usize]));
                return Ok(());
            }
            CanonicalFunction::Lower { func_index, options } => {
                self.lowering(&scope.get(Kind::Func, func_index), &options, &scope.core)?
            }
            CanonicalFunction::ResourceDrop { .. } => {
                let (interface, function) = (DROP.0.into(), DROP.1.into());
                let params = Shape::Record(vec![Shape::U32.into()]).into();
                let import = Import { interface, function, params, result: Type::unit() };
                Lowering { import, allocator: None }
            }
            other => return Err(FlattenError::unsupported(format!("uses the built-in {other:?}"))),
        };
        if self.lowerings.len() == MAX_LOWERINGS {
            return Err(FlattenError::unsupported("imports too many functions"));
        }
        scope.core.push(Extern::Function(Function::Lowered(self.lowerings.len())));
        self.lowerings.push(lowering);
        Ok(())
    }

    fn lowering(
        &self,
        item: &Item,
        options: &[CanonicalOption],
        core: &Spaces,
    ) -> Result<Lowering> {
        let Item::Imported { interface, function, ty } = *item else {
            return Err(FlattenError::unsupported("calls from one component into another"));
        };
        let import = signature::import(self.types, interface, function, ty).ok_or_else(|| {
            FlattenError::Unsupported {
                problem: format!("imports `{interface}#{function}` with a type unlike WASI's"),
                remedy: "import only WASI 0.2",
            }
        })?;
        let mut allocator = None;
        for option in options {
            match *option {
                // There is only one memory.
                CanonicalOption::UTF8 | CanonicalOption::Memory(_) => {}
                CanonicalOption::Realloc(index) => allocator = Some(core.functions[index as usize]),
                other => {
                    return Err(FlattenError::unsupported(format!("uses the option {other:?}")));
                }
            }
        }
        Ok(Lowering { import, allocator })
    }

    fn entry(&self, exports: &Items<'a>) -> Option<Function> {
        let is_run = |name: &str| name.starts_with("wasi:cli/run@0.2.");
        let (name, Item::Instance(instance)) = exports.iter().find(|(name, _)| is_run(name))?
        else {
            return None;
        };
        let ComponentEntityType::Instance(id) = self.types.component_item_for_export(name)?.ty
        else {
            return None;
        };
        let (ComponentEntityType::Func(ty), Item::Lifted(run)) =
            (self.types[id].exports.get("run")?.ty, instance.get("run")?)
        else {
            return None;
        };
        let Import { params, result, .. } = signature::import(self.types, name, "run", ty)?;
        (params == Type::unit() && result == Type::outcome()).then_some(*run)
    }

    fn charge(&mut self, bytes: usize) -> Result<()> {
        self.instantiations += 1;
        self.instantiated_bytes += bytes;
        let within = self.instantiations <= MAX_INSTANCES
            && self.instantiated_bytes <= MAX_INSTANTIATED_BYTES
            && self.depth <= MAX_DEPTH;
        if within { Ok(()) } else { Err(FlattenError::unsupported("instantiates too much")) }
    }
}

impl<'a> Scope<'a> {
    fn push(&mut self, item: Item<'a>) {
        let kind = match item {
            Item::Module(_) => Kind::Module,
            Item::Component(_) => Kind::Component,
            Item::Instance(_) => Kind::Instance,
            Item::Imported { .. } | Item::Lifted(_) => Kind::Func,
            Item::Type => return,
        };
        self.items[kind as usize].push(item);
    }

    fn get(&self, kind: Kind, index: u32) -> Item<'a> {
        match kind {
            Kind::Type | Kind::Value => Item::Type,
            _ => self.items[kind as usize][index as usize].clone(),
        }
    }

    fn alias(&mut self, alias: ComponentAlias<'a>) -> Result<()> {
        match alias {
            ComponentAlias::InstanceExport { kind: Kind::Type, .. }
            | ComponentAlias::Outer {
                kind: ComponentOuterAliasKind::Type | ComponentOuterAliasKind::CoreType,
                ..
            } => {}
            ComponentAlias::InstanceExport { instance_index, name, .. } => {
                let Item::Instance(exports) = self.get(Kind::Instance, instance_index) else {
                    unreachable!("an index space holds one kind of item")
                };
                self.push(named(&exports, name)?);
            }
            ComponentAlias::CoreInstanceExport { instance_index, name, .. } => {
                self.core.push(named(&self.core_instances[instance_index as usize], name)?);
            }
            ComponentAlias::Outer { .. } => {
                return Err(FlattenError::unsupported("shares code between nested components"));
            }
        }
        Ok(())
    }
}

/// A lookup can fail even in a valid component: validation matches some names loosely, and allows
/// imports that are not functions.
fn named<T: Clone>(items: &BTreeMap<&str, T>, name: &str) -> Result<T> {
    let item = items.get(name).cloned();
    item.ok_or_else(|| FlattenError::unsupported(format!("needs `{name}`, which nothing provides")))
}
