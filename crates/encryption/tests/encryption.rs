//! What a reader makes of ciphertexts that are sound, damaged, misplaced, too new or too old.

use driftwood_encryption::{Error, Keys, Place};
use driftwood_protocol::control::Secret;
use driftwood_protocol::{
    Boot, FormatLevel, FormatRange, KeyId, KeyProgress, KeyRing, Position, fixtures,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

const OBJECT: Place = Place::Object("programs/1/layer");
const ENTRY: Place = Place::Entry(Boot(1), Position(2));

fn ring(ids: &[u64], current: u64) -> KeyRing {
    let keys = ids.iter().map(|&id| (KeyId(id), Secret(format!("key {id}")))).collect();
    KeyRing { keys, current: KeyId(current), label_key: Secret("label".into()) }
}

fn node(ring: &KeyRing) -> Keys {
    let keys = Keys::new(StdRng::seed_from_u64(1));
    keys.set(ring, FormatLevel::OLDEST);
    keys
}

async fn encrypt(keys: &Keys, place: Place<'_>, plaintext: &[u8]) -> Vec<u8> {
    keys.for_writing().unwrap().encrypt_to_vec(place, plaintext).await
}

async fn decrypt(keys: &Keys, place: Place<'_>, ciphertext: &[u8]) -> Result<Vec<u8>, Error> {
    let mut message = ciphertext.to_vec();
    let (length, _) = keys.decrypt(place, &mut message).await?;
    Ok(message[..length].to_vec())
}

#[tokio::test]
async fn messages_of_any_size_come_back_and_no_two_ciphertexts_are_alike() {
    let keys = node(&ring(&[1], 1));
    for size in [0, 1, (256 << 10) - 1, 256 << 10, (1 << 20) + 1] {
        let plaintext: Vec<u8> = (0..251).cycle().take(size).collect();
        let first = encrypt(&keys, OBJECT, &plaintext).await;
        assert!(decrypt(&keys, OBJECT, &first).await.unwrap() == plaintext);
        assert_ne!(first[..16], encrypt(&keys, OBJECT, &plaintext).await[..16]);
    }
}

#[tokio::test]
async fn any_changed_byte_or_length_is_corruption_even_in_the_key_id_or_the_version() {
    let keys = node(&ring(&[1, 2], 1));
    let sound = encrypt(&keys, OBJECT, b"a conversation").await;
    for at in 0..sound.len() {
        let longer = [&sound[..at], b"x", &sound[at..]].concat();
        for resized in [&sound[..at], &sound[at + 1..], &longer] {
            assert_eq!(decrypt(&keys, OBJECT, resized).await, Err(Error::Corrupt));
        }
        for mask in 1..=u8::MAX {
            let mut damaged = sound.clone();
            damaged[at] ^= mask;
            assert_eq!(decrypt(&keys, OBJECT, &damaged).await, Err(Error::Corrupt), "at {at}");
        }
    }
}

#[tokio::test]
async fn a_ciphertext_opens_only_in_its_own_place() {
    let keys = node(&ring(&[1], 1));
    let places = [
        OBJECT,
        Place::Object("programs/2/layer"),
        ENTRY,
        Place::Entry(Boot(1), Position(3)),
        Place::Entry(Boot(2), Position(2)),
    ];
    for (from, &written_at) in places.iter().enumerate() {
        let ciphertext = encrypt(&keys, written_at, b"text").await;
        for (to, &read_at) in places.iter().enumerate() {
            let error = decrypt(&keys, read_at, &ciphertext).await.err();
            assert_eq!(error, (from != to).then_some(Error::Corrupt));
        }
    }
}

#[tokio::test]
async fn a_key_that_has_yet_to_arrive_is_awaited_but_a_retired_or_foreign_one_is_not() {
    let ciphertext = encrypt(&node(&ring(&[1, 2], 2)), ENTRY, b"text").await;
    let read_with = async |keys: Keys| decrypt(&keys, ENTRY, &ciphertext).await.err();
    let foreign = KeyRing::new(Secret("other".into()), Secret("cluster".into()));

    assert_eq!(read_with(Keys::new(StdRng::seed_from_u64(1))).await, Some(Error::NoKeys));
    assert_eq!(read_with(node(&ring(&[1], 1))).await, Some(Error::KeyNotReceived(KeyId(2))));
    assert_eq!(read_with(node(&ring(&[1, 2], 1))).await, None);
    assert_eq!(read_with(node(&ring(&[2, 3], 3))).await, None);
    assert_eq!(read_with(node(&ring(&[3], 3))).await, Some(Error::Corrupt));
    assert_eq!(read_with(node(&foreign)).await, Some(Error::Corrupt));
}

#[tokio::test]
async fn what_a_newer_version_wrote_is_unsupported_and_not_corrupt() {
    let (keys, next) = (node(&ring(&[1], 1)), FormatLevel(FormatLevel::NEWEST.0 + 1));
    keys.set(&ring(&[1], 1), next);
    let refusal = decrypt(&keys, OBJECT, &encrypt(&keys, OBJECT, b"text").await).await;
    assert!(matches!(refusal, Err(Error::Unsupported(format)) if format.level == next));
}

#[test]
fn a_key_is_in_use_until_the_last_write_that_began_with_it_has_ended() {
    let keys = node(&ring(&[1], 1));
    let upload = keys.for_writing().unwrap();
    keys.set(&ring(&[1, 2], 2), FormatLevel::V1);
    keys.set(&ring(&[1, 2, 3], 2), FormatLevel::V1);
    assert_eq!(keys.progress(), KeyProgress { reads: KeyId(3), writes: KeyId(1) });
    drop(upload);
    assert_eq!(keys.progress(), KeyProgress { reads: KeyId(3), writes: KeyId(2) });
}

/// Of a message with two segments, the fixture has only the end, which holds both tags.
#[tokio::test]
async fn ciphertexts_are_as_in_the_fixtures_of_each_level() {
    const END_BYTES: usize = 80;
    let (keys, large) = (node(&ring(&[258], 258)), vec![7; (256 << 10) + 3]);
    if fixtures::is_writing() {
        let object = encrypt(&keys, OBJECT, &large).await;
        let entry = encrypt(&keys, ENTRY, b"an entry").await;
        let lines = [&object[object.len() - END_BYTES..], &entry].map(hex::encode);
        fixtures::write("ciphertexts", &(lines.join("\n") + "\n"));
    }
    for (level, fixture) in FormatRange::READABLE.levels().zip(fixtures::read_all("ciphertexts")) {
        let lines: Vec<_> = fixture.lines().map(|line| hex::decode(line).unwrap()).collect();
        let keys = node(&ring(&[258], 258));
        keys.set(&ring(&[258], 258), level);
        assert!(encrypt(&keys, OBJECT, &large).await.ends_with(&lines[0]));
        assert_eq!(decrypt(&keys, ENTRY, &lines[1]).await.unwrap(), b"an entry");
    }
}
