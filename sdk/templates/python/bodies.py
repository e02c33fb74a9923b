"""Lets the server of `websockets`, which refuses any request that has a body, take a POST such as a webhook."""

import asyncio

import h11
from websockets.asyncio.server import ServerConnection

MAX_BODY_BYTES = 16 << 20


class WithBody(ServerConnection):
    """Reads the request's body into `body`, and shows `websockets` only the head."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.body = bytearray()
        self._reader: h11.Connection | None = h11.Connection(h11.SERVER, max_incomplete_event_size=1 << 20)
        super().connection_made(transport)

    def data_received(self, data: bytes) -> None:
        if not (reader := self._reader):
            return super().data_received(data)
        reader.receive_data(data)
        try:
            is_whole = self._read_request(reader)
        except h11.RemoteProtocolError as error:
            self.transport.write(self.protocol.reject(error.error_status_hint, f"{error}\n").serialize())
            return self.transport.close()
        if is_whole:
            self._reader = None
            super().data_received(self._head + reader.trailing_data[0])
        elif reader.they_are_waiting_for_100_continue:
            self.transport.write(reader.send(h11.InformationalResponse(status_code=100, reason="Continue", headers=[])))

    def _read_request(self, reader: h11.Connection) -> bool:
        while (event := reader.next_event()) is not h11.NEED_DATA:
            if isinstance(event, h11.Request):
                fields = (it for it in event.headers if it[0] not in (b"content-length", b"transfer-encoding"))
                line = b"%s %s HTTP/%s" % (event.method, event.target, event.http_version)
                self._head = b"\r\n".join([line, *map(b": ".join, fields), b"", b""])
            elif isinstance(event, h11.Data):
                self.body += event.data
                if len(self.body) > MAX_BODY_BYTES:
                    raise h11.RemoteProtocolError("the request's body is too long", 413)
            else:
                return True
        return False
