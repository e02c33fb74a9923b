//! `driftwood dashboard`.

use super::print::emit;
use crate::discovery::Discovery;

/// The token goes in the fragment, which a browser sends to no server.
pub(super) async fn run(discovery: &Discovery) -> anyhow::Result<()> {
    let endpoints = discovery.endpoints()?;
    let (mut token, client) = (endpoints.token.clone(), endpoints.client());
    client.status().await?;
    let api = client.live_api().await;
    // An open page keeps calling that port, which any user may take once the controller has ended.
    if discovery.is_local() && api.starts_with("http:") {
        token = Some(client.temporary_token(api).await?);
    }
    let fragment = token.map(|token| format!("#token={}", escape(&token)));
    emit(format!("{api}/{}\n", fragment.unwrap_or_default()).as_bytes()).map(drop)
}

fn escape(token: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    token.bytes().map(escape).collect()
}
