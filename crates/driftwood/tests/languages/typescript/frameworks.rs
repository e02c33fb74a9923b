//! The frameworks that harnesses are written on, unchanged and at pinned releases.

use anyhow::Result;

use crate::project::Project;
use crate::turn::{Deployment, Tool};

mod longest {
    use super::*;

    #[test]
    fn each_typescript_framework_takes_a_turn_through_a_move_and_a_kill() -> Result<()> {
        let project = Project::copy_of("crates/driftwood/tests/languages/typescript/frameworks")?;
        project.build()?;
        let deployment = Deployment::new(&project.path("frameworks.wasm"))?;
        deployment.take_turn("vercel-ai", Tool::Local)?;
        deployment.take_turn("openai-agents", Tool::Local)?;
        deployment.take_turn("langgraph", Tool::Approved)?;
        deployment.take_turn("mastra", Tool::Local)?;
        deployment.take_turn("mcp", Tool::Mcp)?;
        deployment.take_turn("express", Tool::Local)
    }
}

#[test]
fn the_typescript_example_on_a_framework_takes_a_turn_through_a_move_and_a_kill() -> Result<()> {
    let project = Project::copy_of("examples/vercel-ai")?;
    project.build()?;
    Deployment::new(&project.path("agent.wasm"))?.take_turn("example", Tool::Local)
}
