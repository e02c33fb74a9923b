//! Programs with a part that another version of Driftwood wrote.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_encryption::Keys;
use driftwood_protocol::control::{Report, Status};
use driftwood_protocol::{Boot, FormatLevel, Position, envelope};
use driftwood_runtime::module_hash;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rig::{PROGRAM, Rig};

/// One that is too old, and the next release's.
const OTHER_LEVELS: [FormatLevel; 2] = [FormatLevel(0), FormatLevel(FormatLevel::CURRENT.0 + 1)];

/// Assigns the program, which must be refused for its `part` and in no other way.
async fn assert_refused(rig: &mut Rig, part: &str, level: FormatLevel) {
    rig.assign();
    let is_verdict = |report: &Report| match report {
        Report::Status(_, status) => *status != Status::Restoring,
        report => matches!(report, Report::Diverged(..) | Report::RefusedCode(..)),
    };
    let verdict = rig.until(is_verdict).await;
    let Report::Status(_, Status::Unreadable(_, why)) = verdict else { panic!("{verdict:?}") };
    assert!(why.contains(part) && why.contains(&format!("format level {level}")), "{why}");
}

/// A program whose past is this one entry, in the log of an executor that has died.
async fn after_entry(entry: Vec<u8>) -> Rig {
    let (mut rig, log) = (Rig::new().await, Boot(7));
    let mut writer = rig.journal.create(log).await.unwrap();
    writer.append(entry.into());
    writer.committed().await.unwrap();
    rig.program.epoch = rig.program.epoch.next();
    rig.program.history.open(rig.program.epoch, log, Position(0));
    let mut sealed = rig.journal.seal(log).await;
    while sealed.as_ref().is_err_and(|it| it.to_string().contains("answer was lost")) {
        sealed = rig.journal.seal(log).await;
    }
    rig.program.history.close(sealed.unwrap(), Default::default());
    rig
}

fn layer_at(level: FormatLevel, layer: &[u8]) -> Bytes {
    let (mut layer, trailer) = (layer.to_vec(), layer.len() - 12);
    let index = trailer - u32::from_le_bytes(*layer[trailer..].first_chunk().unwrap()) as usize;
    let checksum = xxh3_64_with_seed(&layer[index..trailer], level.0.into());
    layer[4] = level.version();
    layer[trailer + 4..].copy_from_slice(&checksum.to_le_bytes());
    layer.into()
}

#[tokio::test(start_paused = true)]
async fn a_layer_of_another_level_is_refused_and_left_as_it_is() {
    let (mut rig, mut user) = Rig::with_user().await;
    user.ask(b'f').await;
    rig.until_status(|status| *status == Status::Sleeping).await;
    rig.release().await;
    let checkpoint = rig.program.history.latest.checkpoint.clone();
    let (cache, key) = (rig.cache.clone(), checkpoint.layers[0].key(PROGRAM));
    let sound = cache.store().get(&key).await.unwrap();

    for level in OTHER_LEVELS {
        cache.store().put(&key, layer_at(level, &sound)).await.unwrap();
        crate::rig::lose_files(&cache, "");
        assert_refused(&mut rig, "layer", level).await;
        assert_eq!(cache.store().get(&key).await.unwrap(), layer_at(level, &sound));
        assert_eq!(rig.program.history.latest.checkpoint, checkpoint);
    }

    // The layer is of this level, and only its encryption is of the next.
    cache.store().keys().set_as_level(&Keys::ring_for_tests(), OTHER_LEVELS[1]);
    cache.store().put(&key, sound.clone()).await.unwrap();
    assert_refused(&mut rig, "layer", OTHER_LEVELS[1]).await;

    cache.store().put(&key, sound).await.unwrap();
    crate::rig::lose_files(&cache, "");
    rig.assign();
    assert_eq!(rig.during(user.ask(b'r')).await, b'f');
}

#[tokio::test(start_paused = true)]
async fn an_entry_or_a_chunk_of_another_level_is_refused_and_not_called_a_divergence() {
    for level in OTHER_LEVELS {
        assert_refused(&mut after_entry(envelope::wrap(level, b"?")).await, "entry", level).await;

        // With no unique id to seed its checksum, a program's first chunk is laid out as an envelope.
        let chunk = envelope::wrap(level, b"?");
        let (uptime, header) = ([0; 8], [1, 1, 0, chunk.len().try_into().unwrap()]);
        let body = zstd::bulk::compress(&[&uptime[..], &header, &chunk].concat(), 1).unwrap();
        let entry = envelope::wrap(FormatLevel::V1, &body);
        assert_refused(&mut after_entry(entry).await, "journal", level).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_entry_whose_version_is_damaged_is_not_taken_for_a_newer_one() {
    let mut entry =
        envelope::wrap(FormatLevel::CURRENT, &zstd::bulk::compress(&[0; 8], 1).unwrap());
    entry[0] += 1;
    let mut rig = after_entry(entry).await;
    rig.assign();
    let report = rig
        .until(|it| matches!(it, Report::Diverged(..) | Report::Status(_, Status::Unreadable(..))))
        .await;
    assert!(matches!(&report, Report::Diverged(_, why) if why.contains("damaged")), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_module_of_another_level_is_refused_as_such() {
    for level in OTHER_LEVELS {
        let section =
            String::from_iter(envelope::wrap(level, b"?").iter().map(|it| format!("\\{it:02x}")));
        let module =
            wat::parse_str(format!(r#"(module (@custom "driftwood" "{section}"))"#)).unwrap();
        let mut rig = Rig::new().await;
        Arc::make_mut(&mut rig.program.spec).module = module_hash(&module);
        rig.cache.store().put(&rig.program.spec.module.key(), module.into()).await.unwrap();
        assert_refused(&mut rig, "module", level).await;
    }
}
