//! What a reader makes of ciphertexts that are sound, damaged, misplaced, too new or too old.

use driftwood_encryption::{Error, Keys, Place, TRAILER_BYTES};
use driftwood_protocol::control::Secret;
use driftwood_protocol::{Boot, FormatLevel, KeyId, KeyProgress, KeyRing, Position, fixtures};
use rand::SeedableRng;
use rand::rngs::StdRng;
use ring::{aead, hmac};

const OBJECT: Place = Place::Object("programs/1/layer");
const ENTRY: Place = Place::Entry(Boot(1), Position(2));

fn ring(ids: &[u64], current: u64) -> KeyRing {
    let keys = ids.iter().map(|&id| (KeyId(id), Secret(format!("key {id}")))).collect();
    KeyRing { keys, current: KeyId(current), label_key: Secret("label".into()) }
}

fn node(ring: &KeyRing) -> Keys {
    let keys = Keys::new(StdRng::seed_from_u64(1));
    keys.set(ring);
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
    for size in [0, 1, 4095, 4096, (256 << 10) - 1, 256 << 10, (1 << 20) + 1] {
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
    let (keys, next) = (node(&ring(&[1], 1)), FormatLevel(FormatLevel::CURRENT.0 + 1));
    keys.set_as_level(&ring(&[1], 1), next);
    let refusal = decrypt(&keys, OBJECT, &encrypt(&keys, OBJECT, b"text").await).await;
    assert!(matches!(refusal, Err(Error::Unsupported(format)) if format.level == next));
}

#[test]
fn a_key_is_in_use_until_the_last_write_that_began_with_it_has_ended() {
    let keys = node(&ring(&[1], 1));
    let upload = keys.for_writing().unwrap();
    keys.set(&ring(&[1, 2], 2));
    keys.set(&ring(&[1, 2, 3], 2));
    assert_eq!(keys.progress(), KeyProgress { reads: KeyId(3), writes: KeyId(1) });
    drop(upload);
    assert_eq!(keys.progress(), KeyProgress { reads: KeyId(3), writes: KeyId(2) });
}

#[tokio::test]
async fn any_range_is_read_from_the_segments_that_hold_it_and_no_damaged_one_is() {
    let keys = node(&ring(&[1], 1));
    for size in [0, 100, 3 * 4096, 3 * 4096 + 5] {
        let plaintext: Vec<u8> = (0..251).cycle().take(size).collect();
        let sound = encrypt(&keys, OBJECT, &plaintext).await;
        let end = &sound[sound.len() - TRAILER_BYTES..];
        let key = keys.for_ranges(OBJECT, sound.len(), end).unwrap().unwrap();
        let misplaced = keys.for_ranges(ENTRY, sound.len(), end).unwrap().unwrap();
        assert_eq!(key.plaintext_bytes(), size);

        let edges = [0, 1, 4095, 4096, 4097, 8192, 3 * 4096, size].map(|at| at.min(size));
        let ranges = edges.iter().flat_map(|&start| edges.map(|end| start..end));
        for range in ranges.filter(|range| range.start < range.end || range.start == size) {
            let range = range.start..range.end.max(range.start);
            let stored = &sound[key.stored_range(&range)];
            assert!(stored.len() < range.len() + 2 * 4096 + 100);
            assert_eq!(
                key.open(range.clone(), &mut stored.to_vec()),
                Ok(&plaintext[range.clone()])
            );
            assert_eq!(misplaced.open(range.clone(), &mut stored.to_vec()), Err(Error::Corrupt));
            assert_eq!(key.open(range.clone(), &mut stored[1..].to_vec()), Err(Error::Corrupt));
            for at in [0, stored.len() / 2, stored.len() - 1] {
                let mut damaged = stored.to_vec();
                damaged[at] ^= 1;
                assert_eq!(key.open(range.clone(), &mut damaged), Err(Error::Corrupt));
            }
        }
    }
}

/// The size of the object whose end is in the fixtures. It has several segments at each level.
const LARGE_BYTES: usize = (256 << 10) + 3;

/// The end of that object, and a whole entry, for each level.
fn stored_ciphertexts() -> Vec<[Vec<u8>; 2]> {
    let lines = |text: String| Vec::from_iter(text.lines().map(|it| hex::decode(it).unwrap()));
    fixtures::read_all("ciphertexts").map(|text| lines(text).try_into().unwrap()).collect()
}

#[tokio::test]
async fn ciphertexts_are_as_in_their_fixtures() {
    let keys = node(&ring(&[258], 258));
    let object = encrypt(&keys, OBJECT, &vec![7; LARGE_BYTES]).await;
    if fixtures::is_writing() {
        let entry = encrypt(&keys, ENTRY, b"an entry").await;
        let lines = [&object[object.len() - 80..], &entry].map(hex::encode);
        fixtures::write("ciphertexts", &(lines.join("\n") + "\n"));
    }
    let stored = stored_ciphertexts();
    assert!(object.ends_with(&stored.last().unwrap()[0]));
    for [_, entry] in stored {
        assert_eq!(decrypt(&keys, ENTRY, &entry).await.unwrap(), b"an entry");
    }
}

/// The fixture has only the object's end, with both tags. The rest is made again as 0.3.0 made it.
#[tokio::test]
async fn an_object_of_level_1_with_two_segments_is_decrypted_and_only_whole() {
    let end = &fixtures::read_all("ciphertexts").next().unwrap();
    let end = &hex::decode(end.lines().next().unwrap()).unwrap();
    let trailer = &end[end.len() - TRAILER_BYTES..];
    let facts = [trailer, &(LARGE_BYTES as u64).to_be_bytes(), b"oprograms/1/layer"].concat();
    let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"key 258"), &facts);
    let key = aead::UnboundKey::new(&aead::AES_256_GCM, key.as_ref()).unwrap();
    let (mut object, nonce) = (vec![7; 256 << 10], aead::Nonce::assume_unique_for_key([0; 12]));
    let key = aead::LessSafeKey::new(key);
    _ = key.seal_in_place_separate_tag(nonce, aead::Aad::empty(), &mut object).unwrap();
    object.extend(&end[end.len() - (3 + 2 * 16 + TRAILER_BYTES)..]);
    assert!(object.ends_with(end));

    let keys = node(&ring(&[258], 258));
    assert!(decrypt(&keys, OBJECT, &object).await.unwrap() == [7; LARGE_BYTES]);
    assert!(keys.for_ranges(OBJECT, object.len(), end).unwrap().is_none());
    for at in [0, 256 << 10, LARGE_BYTES, LARGE_BYTES + 16] {
        let mut damaged = object.clone();
        damaged[at] ^= 1;
        assert_eq!(decrypt(&keys, OBJECT, &damaged).await, Err(Error::Corrupt));
    }
}
