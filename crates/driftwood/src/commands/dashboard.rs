//! `driftwood dashboard`.

use super::print::emit;
use crate::discovery::Discovery;

/// The token goes in the fragment, which a browser sends to no server.
pub(super) async fn run(discovery: &Discovery) -> anyhow::Result<()> {
    let endpoints = discovery.endpoints()?;
    let fragment = endpoints.token.as_deref().map(|token| format!("#token={}", escape(token)));
    let client = endpoints.client();
    client.status().await?;
    emit(format!("{}/{}\n", client.live_api().await, fragment.unwrap_or_default()).as_bytes())
        .map(drop)
}

fn escape(token: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    token.bytes().map(escape).collect()
}
