"""A mock of a faulty gateway. It serves with a gateway's own key, relays to that gateway's unchanged process, and can send one connection the settlements of another."""
import queue
import select
import socket
import ssl
import struct
import subprocess
import threading

# Field numbers in proto/kiwara/v1.
FRAME_MESSAGES, SETTLED_BATCH = 1, 8
BINARY_FRAME = 0x82


def decode_varint(data, offset):
    """Return the value at offset and the offset after it."""
    value = shift = 0
    while True:
        value, shift, offset = value | (data[offset] & 0x7F) << shift, shift + 7, offset + 1
        if data[offset - 1] < 0x80:
            return value, offset


def list_fields(message):
    """Return (number, encoded field, value) for each field of a message that has only varints and length-delimited fields."""
    fields, offset = [], 0
    while offset < len(message):
        start = offset
        key, offset = decode_varint(message, offset)
        value, offset = decode_varint(message, offset)
        if key & 7 == 2:
            value, offset = message[offset:offset + value], offset + value
        fields.append((key >> 3, message[start:offset], value))
    return fields


def split_settlements(frame):
    """Return two ServerFrames: the settled_batch messages of frame, and the rest."""
    settlements = others = b""
    for number, encoded, message in list_fields(frame):
        if number == FRAME_MESSAGES and any(field[0] == SETTLED_BATCH for field in list_fields(message)):
            settlements += encoded
        else:
            others += encoded
    return settlements, others


def send_frame(client, first_byte, payload):
    length = len(payload)
    encoded_length = bytes([length]) if length < 126 else struct.pack(">BH", 126, length) if length < 1 << 16 else struct.pack(">BQ", 127, length)
    client.sendall(bytes([first_byte]) + encoded_length + payload)


class GatewaySplicer:
    """While is_splicing is set, the second connection gets the settlements of the first instead of its own."""

    def __init__(self, key_path, published_port, target_port):
        certificate_path = key_path.with_name("splicer.crt")
        subprocess.run(["openssl", "req", "-x509", "-new", "-key", key_path, "-subj", "/CN=gateway", "-out", certificate_path], check=True, capture_output=True)
        self.server_context, self.client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.server_context.load_cert_chain(certificate_path, key_path)
        self.client_context.check_hostname, self.client_context.verify_mode = False, ssl.CERT_NONE
        self.target_port, self.is_splicing, self.copied_frames = target_port, False, queue.SimpleQueue()
        self.server = socket.create_server(("127.0.0.1", published_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        connection_index = 0
        while True:
            threading.Thread(target=self.relay_connection, args=(self.server.accept()[0], connection_index), daemon=True).start()
            connection_index += 1

    def relay_connection(self, accepted, connection_index):
        """Use one thread for both directions, because an SSL socket is not safe for concurrent use."""
        try:
            with self.server_context.wrap_socket(accepted, server_side=True) as client, \
                    self.client_context.wrap_socket(socket.create_connection(("127.0.0.1", self.target_port))) as gateway:
                buffer, has_upgraded = b"", False
                while True:
                    while connection_index == 1 and not self.copied_frames.empty():
                        send_frame(client, BINARY_FRAME, self.copied_frames.get())
                    for source in [end for end in (client, gateway) if end.pending()] or select.select([client, gateway], [], [], 0.02)[0]:
                        source.setblocking(False)
                        try:
                            data = source.recv(1 << 16)
                        except ssl.SSLWantReadError:
                            continue
                        finally:
                            source.setblocking(True)
                        if not data:
                            return
                        if source is client:
                            gateway.sendall(data)
                            continue
                        buffer += data
                        if not has_upgraded and b"\r\n\r\n" in buffer:
                            header, buffer = buffer.split(b"\r\n\r\n", 1)
                            client.sendall(header + b"\r\n\r\n")
                            has_upgraded = True
                        if has_upgraded:
                            buffer = self.forward_frames(buffer, client, connection_index)
        except OSError:
            pass

    def forward_frames(self, buffer, client, connection_index):
        """Send the complete WebSocket frames in buffer to client, and return the remaining bytes."""
        while len(buffer) >= 2:
            length_bytes = {126: 2, 127: 8}.get(buffer[1], 0)
            start = 2 + length_bytes
            end = start + (int.from_bytes(buffer[2:start], "big") if length_bytes else buffer[1])
            if len(buffer) < end:
                break
            first_byte, payload, buffer = buffer[0], buffer[start:end], buffer[end:]
            if self.is_splicing and first_byte == BINARY_FRAME and connection_index < 2:
                settlements, others = split_settlements(payload)
                if connection_index == 0 and settlements:
                    self.copied_frames.put(settlements)
                if connection_index == 1 and not (payload := others):
                    continue
            send_frame(client, first_byte, payload)
        return buffer
