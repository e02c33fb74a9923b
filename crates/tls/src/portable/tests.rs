//! rustls plays the peer, in each suite and on each side.

use std::io::{Read, Write};

use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::{RootCertStore, SupportedCipherSuite};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::handshake::provider;

fn configs(suite: SupportedCipherSuite) -> Option<(ClientConfig, ServerConfig)> {
    let made = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
    let provider = Arc::new(CryptoProvider { cipher_suites: vec![suite], ..(*provider()).clone() });
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![made.cert.der().clone()],
            PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap(),
        )
        .unwrap();
    // These differ from the others only in the handshake, and would need another certificate.
    (!format!("{suite:?}").contains("RSA")).then_some((client, server))
}

/// Our end and rustls's, of every kind of connection.
async fn pairs() -> Vec<(Records, Connection)> {
    let mut pairs = Vec::new();
    for (client, server) in provider().cipher_suites.iter().copied().filter_map(configs) {
        let (mut near, far) = tokio::io::duplex(1 << 16);
        let theirs =
            TlsConnector::from(Arc::new(client.clone())).connect("a".try_into().unwrap(), far);
        let (ours, theirs) = tokio::join!(Records::accept(&server, &mut near), theirs);
        let (mut far, theirs) = theirs.unwrap().into_inner();
        let (mut theirs, mut tickets) = (Connection::from(theirs), Vec::new());
        drop(near);
        far.read_to_end(&mut tickets).await.unwrap();
        handle_record(&mut theirs, &tickets).unwrap();
        pairs.push((ours.unwrap(), theirs));

        let (mut near, far) = tokio::io::duplex(1 << 16);
        let theirs = TlsAcceptor::from(Arc::new(server)).accept(far);
        let (ours, theirs) = tokio::join!(Records::connect(&client, "a", &[], &mut near), theirs);
        let (mut ours, (_, theirs)) = (ours.unwrap().0, theirs.unwrap().into_inner());
        let mut tickets = Vec::new();
        near.read_to_end(&mut tickets).await.unwrap();
        ours.handle_received(&tickets);
        pairs.push((ours, theirs.into()));
    }
    assert_eq!(pairs.len(), 12);
    pairs
}

fn sent_by(theirs: &mut Connection, data: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    theirs.writer().write_all(data).unwrap();
    while theirs.write_tls(&mut bytes).unwrap() > 0 {}
    bytes
}

fn read_by(theirs: &mut Connection, ours: &mut Records) -> (Vec<u8>, io::Result<usize>) {
    let (mut data, mut ending) = (Vec::new(), Ok(0));
    for piece in ours.unsent().chunks(1000) {
        handle_record(theirs, piece).unwrap();
        ending = theirs.reader().read_to_end(&mut data);
    }
    ours.handle_sent(ours.unsent().len());
    (data, ending)
}

fn read_all(ours: &mut Records) -> (Vec<u8>, Option<io::Result<()>>) {
    let mut data = Vec::new();
    loop {
        let before = data.len();
        let read = ours.read(999, |bytes| data.extend_from_slice(bytes));
        if data.len() == before {
            return (data, read);
        }
    }
}

fn moved(ours: &Records) -> Records {
    postcard::from_bytes(&postcard::to_stdvec(ours).unwrap()).unwrap()
}

#[tokio::test]
async fn a_connection_goes_on_from_a_copy_made_at_any_point_through_key_updates_to_a_clean_end() {
    for (mut ours, mut theirs) in pairs().await {
        for length in [1, 300, 16_384, 40_000] {
            let data: Vec<u8> = (0..=255).cycle().take(length).collect();
            let is_updated = theirs.refresh_traffic_keys().is_ok();
            assert_eq!(is_updated, ours.sending.is_tls_13());
            for piece in sent_by(&mut theirs, &data).chunks(1 + length / 50) {
                ours.handle_received(piece);
                ours = moved(&ours);
            }
            assert!(matches!(read_all(&mut ours), (read, None) if read == data));

            ours.write(&data).unwrap();
            ours = moved(&ours);
            assert_eq!(read_by(&mut theirs, &mut ours).0, data);
            let records = length.div_ceil(16_384) as u64;
            assert!(!is_updated || ours.sending.sequence == records, "it kept its old key");
        }
        theirs.send_close_notify();
        ours.handle_received(&sent_by(&mut theirs, b""));
        assert!(matches!(read_all(&mut moved(&ours)), (_, Some(Ok(())))));
        ours.close().unwrap();
        assert!(read_by(&mut theirs, &mut ours).1.is_ok());
    }
}

#[tokio::test]
async fn a_record_that_is_changed_repeated_or_left_out_is_an_error_after_the_data_before_it() {
    for (mut ours, mut theirs) in pairs().await {
        let [first, second, third] = [b"one", b"two", b"six"].map(|it| sent_by(&mut theirs, it));
        ours.handle_received(&first);
        let changed = (0..second.len()).map(|index| {
            let mut record = second.clone();
            record[index] ^= 1;
            // A record that is now longer must get its bytes before it can be judged.
            [record, vec![0; 256]].concat()
        });
        for bad in changed.chain([first.clone(), third]) {
            let mut ours = ours.clone();
            ours.handle_received(&bad);
            ours.handle_received(&second);
            assert!(matches!(read_all(&mut ours), (data, Some(Err(_))) if data == b"one"));
        }
    }
}

#[tokio::test]
async fn a_key_that_is_used_up_is_replaced_or_else_used_no_more() {
    for (mut ours, theirs) in pairs().await {
        let suite = format!("{:?}", theirs.negotiated_cipher_suite());
        ours.sending.sequence = (1 << 24) - 1;
        let mut peer = Records::new(ours.receiving.clone(), ours.sending.clone(), false, &[]);
        ours.write(b"more").unwrap();
        peer.handle_received(ours.unsent());
        assert_eq!(read_all(&mut peer).0, b"more");
        if suite.contains("AES") && !ours.sending.is_tls_13() {
            ours.sending.sealed_blocks = keys::AES_BLOCKS_MAX - 1024;
            ours.write(&[0; 16 << 10]).unwrap();
            assert!(ours.write(b"more").is_err(), "{suite}");
            assert!(matches!(read_all(&mut ours), (_, Some(Err(_)))), "it must not fall silent");
        } else {
            assert_eq!(ours.sending.sequence == 1, suite.contains("AES"), "{suite}");
        }
    }
}

#[tokio::test]
async fn a_flood_of_records_without_data_is_an_error_and_any_number_between_data_are_not() {
    for (ours, _) in pairs().await {
        let idle = |peer: &mut Keys, wire: &mut Vec<u8>, updates: bool| {
            if updates {
                peer.seal(22, &[24, 0, 0, 1, 0], wire).and_then(|()| peer.update()).unwrap();
            } else {
                peer.seal(records::APPLICATION_DATA, b"", wire).unwrap();
            }
        };
        for updates in [false, ours.receiving.is_tls_13()] {
            let (mut ours, mut peer, mut wire) = (ours.clone(), ours.receiving.clone(), Vec::new());
            for _ in 0..100 {
                (0..10).for_each(|_| idle(&mut peer, &mut wire, updates));
                peer.seal(records::APPLICATION_DATA, b".", &mut wire).unwrap();
            }
            ours.handle_received(&std::mem::take(&mut wire));
            let mut count = read_all(&mut ours).0.len();
            assert!(count < 10, "one call must not do all of that work");
            while ours.has_backlog() {
                ours.handle_received(&[]);
                count += read_all(&mut ours).0.len();
            }
            assert_eq!(count, 100);

            for _ in 0..100 {
                idle(&mut peer, &mut wire, updates);
                ours.handle_received(&std::mem::take(&mut wire));
                ours.write(b"a stream that only we write to").unwrap();
            }
            assert!(read_all(&mut ours).1.is_none());
            for _ in 0..100 {
                idle(&mut peer, &mut wire, updates);
                ours.handle_received(&std::mem::take(&mut wire));
            }
            assert!(matches!(read_all(&mut ours), (_, Some(Err(_)))));
        }
    }
}
