//! A large request that asyncio writes, drains and closes has not been given up.

use anyhow::Result;
use driftwood_protocol::Offset;

use crate::in_process::compile;
use crate::project::Project;
use crate::rig::{FakeWorld, Rig, spec};

const SOURCE: &str = r#"
import asyncio
async def main():
    _, writer = await asyncio.open_connection("model", 80)
    for _ in range(3):
        writer.write(b"POST / HTTP/1.1\r\nContent-Length: 200000\r\n\r\n" + b"x" * 200000)
        await writer.drain()
    writer.close()
    await writer.wait_closed()
    print("closed", flush=True)
    await asyncio.sleep(3600)
asyncio.run(main())
"#;

#[test]
fn the_round_of_the_event_loop_after_a_drain_drops_no_request() -> Result<()> {
    let code = compile(&Project::bare("python", "main.py", SOURCE)?)?;
    let mut rig = Rig::new(&code, spec(), FakeWorld::running());
    rig.run_until_idle();
    assert_eq!(String::from_utf8_lossy(&rig.program.console(Offset(0)).bytes), "closed\n");
    Ok(())
}
