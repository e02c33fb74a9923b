//! Scatters calls to an import through a module, so that a test can suspend it between any two
//! instructions, whatever is on the operand stack.

use std::convert::Infallible;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{CodeSection, EntityType, ImportSection, Module, SectionId, TypeSection};
use wasmparser::{CustomSectionReader, FunctionBody, Parser, TypeSectionReader};

/// The added import, which takes and returns nothing.
pub const IMPORT: (&str, &str) = ("scattered", "pause");

/// Thousands of pauses among thousands of live locals would be refused as too large.
const MAX_PER_FUNCTION: f64 = 500.0;

/// Puts a pause before each instruction of a valid module with probability `density`. A quarter of
/// the functions get none, so that some suspend only through others, and some not at all.
pub fn scatter(wasm: &[u8], density: f64, seed: u64) -> Vec<u8> {
    let mut scatter =
        Scatter { random: SmallRng::seed_from_u64(seed), density, ty: None, imported: false };
    let mut module = Module::new();
    scatter.parse_core_module(&mut module, Parser::new(0), wasm).unwrap();
    module.finish()
}

struct Scatter {
    random: SmallRng,
    density: f64,
    ty: Option<u32>,
    imported: bool,
}

impl Scatter {
    fn add_type(&mut self, types: &mut TypeSection) {
        self.ty = Some(types.len());
        types.ty().function([], []);
    }

    fn add_import(&mut self, imports: &mut ImportSection) {
        imports.import(IMPORT.0, IMPORT.1, EntityType::Function(self.ty.unwrap()));
        self.imported = true;
    }
}

impl Reencode for Scatter {
    type Error = Infallible;

    fn function_index(&mut self, function: u32) -> Result<u32, Error> {
        Ok(function + 1)
    }

    fn parse_type_section(
        &mut self,
        new: &mut TypeSection,
        old: TypeSectionReader,
    ) -> Result<(), Error> {
        utils::parse_type_section(self, new, old)?;
        self.add_type(new);
        Ok(())
    }

    fn parse_import_section(
        &mut self,
        new: &mut ImportSection,
        old: wasmparser::ImportSectionReader,
    ) -> Result<(), Error> {
        self.add_import(new);
        utils::parse_import_section(self, new, old)
    }

    fn intersperse_section_hook(
        &mut self,
        module: &mut Module,
        _: Option<SectionId>,
        next: Option<SectionId>,
    ) -> Result<(), Error> {
        if self.ty.is_none() && next != Some(SectionId::Type) {
            let mut types = TypeSection::new();
            self.add_type(&mut types);
            module.section(&types);
        }
        if !self.imported && !matches!(next, Some(SectionId::Type | SectionId::Import)) {
            let mut imports = ImportSection::new();
            self.add_import(&mut imports);
            module.section(&imports);
        }
        Ok(())
    }

    fn parse_function_body(
        &mut self,
        code: &mut CodeSection,
        body: FunctionBody,
    ) -> Result<(), Error> {
        let most = MAX_PER_FUNCTION / body.range().len() as f64;
        let density = if self.random.random_ratio(1, 4) { 0.0 } else { self.density.min(most) };
        let mut function = self.new_function_with_parsed_locals(&body)?;
        let mut operators = body.get_operators_reader()?;
        while !operators.eof() {
            if self.random.random_bool(density) {
                function.instructions().call(0);
            }
            function.instruction(&self.parse_instruction(&mut operators)?);
        }
        code.function(&function);
        Ok(())
    }

    fn parse_custom_section(
        &mut self,
        _: &mut Module,
        _: CustomSectionReader,
    ) -> Result<(), Error> {
        Ok(())
    }
}
