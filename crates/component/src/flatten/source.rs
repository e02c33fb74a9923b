//! A valid component, as a tree.

use wasmparser::{Parser, Payload};

use super::Result;
use crate::FlattenError;

/// Toolchains nest one level deep.
const MAX_DEPTH: usize = 16;

pub(super) struct Component<'a> {
    pub sections: Vec<Section<'a>>,
    /// Not counting the modules and components inside it.
    pub bytes: usize,
}

pub(super) enum Section<'a> {
    Module(Module<'a>),
    Component(Component<'a>),
    Other(Payload<'a>),
}

pub(super) struct Module<'a> {
    pub payloads: Vec<Payload<'a>>,
    pub bytes: usize,
}

impl<'a> Component<'a> {
    pub fn parse(wasm: &'a [u8]) -> Result<Self> {
        Self::read(&mut Parser::new(0).parse_all(wasm), 0)
    }

    fn read(
        payloads: &mut impl Iterator<Item = wasmparser::Result<Payload<'a>>>,
        depth: usize,
    ) -> Result<Self> {
        if depth > MAX_DEPTH {
            return Err(FlattenError::unsupported("nests components too deeply"));
        }
        let (mut sections, mut bytes) = (Vec::new(), 0);
        while let Some(payload) = payloads.next() {
            sections.push(match payload? {
                Payload::End(_) => break,
                Payload::ComponentSection { .. } => {
                    Section::Component(Self::read(payloads, depth + 1)?)
                }
                Payload::ModuleSection { unchecked_range, .. } => {
                    let own = payloads.take_while(|next| !matches!(next, Ok(Payload::End(_))));
                    let payloads = own.collect::<wasmparser::Result<_>>()?;
                    Section::Module(Module { payloads, bytes: unchecked_range.len() })
                }
                other => {
                    bytes += other.as_section().map_or(0, |(_, range)| range.len());
                    Section::Other(other)
                }
            });
        }
        Ok(Self { sections, bytes })
    }
}
