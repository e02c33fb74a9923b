//! Fetches a program's past through the API: what a failover would read from the stores.

use anyhow::{Context, ensure};
use bytes::{Bytes, BytesMut};
use driftwood_controller::api::Client;
use driftwood_controller::view::{ProgramState, Refusal};
use driftwood_executor::{chunks_in_segment, decode_entry};
use driftwood_image::Image;
use driftwood_protocol::control::{Assignment, Incarnation};
use driftwood_protocol::{Lineage, ProgramId, Spec};
use driftwood_runtime::{Code, Program};
use futures::TryStreamExt;
use futures::future::try_join_all;

use crate::commands::print::spinner;
use crate::discovery::Discovery;
use crate::report::Help;
use crate::solo::{self, compile};

const RETRY_ADVICE: &str = "if the program is running, it may have outrun the download; try again";

/// Chunks of records, each with a description of its location, for error messages.
type Tail = Vec<(String, Bytes)>;

/// A program as it was at a checkpoint, and all that it has journaled since.
pub struct Past {
    pub program: Program,
    pub tail: Tail,
    pub has_failed: bool,
}

pub async fn past(cluster: &Discovery, name: &str, from_fallback: bool) -> anyhow::Result<Past> {
    let client = &cluster.endpoints()?.client();
    let progress = spinner("fetching and compiling the module".to_owned());
    let inspection = client.inspect(name).await?;
    let code = match inspection.module.base() {
        Some(base) => compile::code(&solo::engine(), &module(client, &base).await?)?
            .overlaid(&module(client, &inspection.module).await?)?,
        None => compile::code(&solo::engine(), &module(client, &inspection.module).await?)?,
    };

    // Asked for only now, because a live program's old checkpoints are deleted within seconds.
    progress.set_message("fetching the checkpoint and the journal");
    let Assignment { spec, history, .. } = client.past(name).await?;
    let lineage = if from_fallback { history.fallback } else { Some(history.latest) };
    let lineage = lineage.context("it has no checkpoint before its latest")?;
    let (program, tail) = fetch(client, &code, &spec, &lineage).await?;
    Ok(Past { program, tail, has_failed: inspection.program.state == ProgramState::Failed })
}

async fn module(client: &Client, hash: &driftwood_protocol::ModuleHash) -> anyhow::Result<Bytes> {
    let module = client.object(&hash.key()).await?;
    anyhow::ensure!(
        driftwood_runtime::module_hash(&module) == *hash,
        "the store's copy of module {hash} is corrupt; deploy it again",
    );
    Ok(module)
}

async fn fetch(
    client: &Client,
    code: &Code,
    spec: &Spec,
    lineage: &Lineage,
) -> anyhow::Result<(Program, Tail)> {
    if let Some(parent) = &lineage.parent {
        let (parents, past) = (parent.spec(spec), parent.lineage());
        let (mut program, chunks) = Box::pin(fetch(client, code, &parents, &past)).await?;
        let (end, cut) = parent.last_rescue().map_or((u64::MAX, None), |it| (it.chunks, it.cut));
        let reached = past.checkpoint.chunks + chunks.len() as u64;
        let checked = parent.last_rescue().map_or(Ok(()), |it| it.check_reached(reached));
        checked.map_err(anyhow::Error::msg)?;
        cut.into_iter().for_each(|cut| program.cut_replay(cut));
        for (_, (place, chunk)) in (past.checkpoint.chunks..end).zip(chunks) {
            program.replay(&chunk).with_context(|| format!("in its parent's past, {place}"))?;
        }
        program.fork(spec, &parent.terms());
        return Ok((program, tail(client, spec.id, lineage).await?));
    }
    let (layers, tail) =
        tokio::join!(layers(client, spec.id, lineage), tail(client, spec.id, lineage));
    let program = match layers.help(RETRY_ADVICE)? {
        layers if layers.is_empty() => Program::new(code, spec)?,
        layers => {
            let image = Image::open(layers).context("its checkpoint cannot be used")?;
            Program::restore(code, spec, image)?
        }
    };
    Ok((program, tail?))
}

async fn layers(client: &Client, id: ProgramId, lineage: &Lineage) -> Result<Vec<Bytes>, Refusal> {
    let layers = lineage.checkpoint.layers.iter();
    try_join_all(layers.map(async |layer| {
        let key = layer.key(id);
        client.object_in_pieces(&key, layer.bytes).try_collect().await.map(BytesMut::freeze)
    }))
    .await
}

async fn tail(client: &Client, program: ProgramId, lineage: &Lineage) -> anyhow::Result<Tail> {
    let (mut tail, first) = (Tail::new(), lineage.checkpoint.chunks);
    for segment in &lineage.segments {
        let key = segment.key(program);
        let object: BytesMut = client.object_in_pieces(&key, segment.bytes).try_collect().await?;
        let chunks = chunks_in_segment(&object, segment).with_context(|| format!("in `{key}`"))?;
        for (found, records) in chunks.into_iter().filter(|it| it.0 >= first) {
            let due = first + tail.len() as u64;
            ensure!(found == due, "in `{key}`: chunk {due} is due, but found {found}");
            tail.push((format!("in `{key}`, chunk {found}"), records));
        }
    }
    let unstored = first + tail.len() as u64;
    for span in &lineage.spans {
        let (incarnation, mut rest) = (Incarnation { program, epoch: span.epoch }, span.range());
        while !rest.is_empty() {
            let entries = client.entries(span.log, rest.clone()).await.help(RETRY_ADVICE)?;
            ensure!(!entries.is_empty(), "log {} ends before position {}", span.log, rest.start);
            for entry in entries {
                let place =
                    format!("at epoch {}, log {}, position {}", span.epoch, span.log, rest.start);
                let (_, mut chunks) = decode_entry(&entry).with_context(|| place.clone())?;
                // A checkpoint can fall between two chunks of one entry.
                chunks
                    .retain(|chunk| chunk.incarnation == incarnation && chunk.sequence >= unstored);
                for chunk in chunks {
                    let (due, found) = (first + tail.len() as u64, chunk.sequence);
                    ensure!(found == due, "{place}: chunk {due} is due, but found {found}");
                    // A slice would keep the whole entry, with every other program's chunks.
                    tail.push((place.clone(), Bytes::copy_from_slice(&chunk.records)));
                }
                rest.start = rest.start.next();
            }
        }
    }
    Ok(tail)
}
