//! Dials a server that has several addresses, of which some may be silent (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use driftwood_net::within;
use tokio::time::timeout;

const HEAD_START: Duration = Duration::from_millis(250);
/// Long enough for TCP to repeat a lost SYN.
const TURN: Duration = Duration::from_millis(1500);

/// The first connection that `dial` makes. The first address is waited for throughout, and the others
/// take turns beside it, so that one dial never holds more than two descriptors.
pub async fn dial_any<T, F: Future<Output = io::Result<T>>>(
    addresses: &[SocketAddr],
    dial: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let (&first, others) = addresses.split_first().ok_or(io::ErrorKind::NotFound)?;
    let mut others = others.to_vec();
    // A broken route silences a whole family.
    if let Some(index) = others.iter().position(|it| it.is_ipv4() != first.is_ipv4()) {
        others[..=index].rotate_right(1);
    }
    let mut preferred = pin!(dial(first));
    let Some(last) = others.pop() else { return preferred.await };
    // Boxed, or every effect's task would carry the room for it.
    let mut fallback = Box::pin(async {
        for address in others {
            if let Ok(Ok(connection)) = within(&mut { TURN }, dial(address)).await {
                return Ok(connection);
            }
        }
        dial(last).await
    });
    let outcome = match timeout(HEAD_START, &mut preferred).await {
        Ok(outcome) => outcome,
        Err(_) => tokio::select! {
            biased;
            outcome = &mut preferred => outcome,
            outcome = &mut fallback => return if outcome.is_ok() { outcome } else { preferred.await },
        },
    };
    if outcome.is_ok() { outcome } else { fallback.await }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_living_address_is_reached_whatever_the_others_do() {
        let [silent, silent_v6, refusing, slow, well] =
            ["127.0.0.1:1", "[::1]:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"]
                .map(|it| it.parse::<SocketAddr>().unwrap());
        let dial = |address: SocketAddr| async move {
            match address.port() {
                1 => std::future::pending().await,
                2 => return Err(io::ErrorKind::ConnectionRefused.into()),
                3 => sleep(4 * TURN).await,
                _ => {}
            }
            Ok(address)
        };
        for (addresses, reached) in [
            (vec![silent, well], Some(well)),
            (vec![refusing, silent, silent, well, silent], Some(well)),
            ([vec![silent_v6; 20], vec![well]].concat(), Some(well)),
            (vec![slow, silent], Some(slow)),
            (vec![slow, refusing], Some(slow)),
            (vec![refusing, refusing], None),
            (vec![], None),
        ] {
            let outcome = timeout(Duration::from_secs(10), dial_any(&addresses, dial)).await;
            assert_eq!(outcome.unwrap().ok(), reached, "{addresses:?}");
        }
    }
}
