"""Nonsense from a peer that has proved the secret. No node may panic, restart or swell, and no answer may change.

Members trust each other, so this does not forge what a real voter or member of a gang could have said.
"""

import hashlib
import hmac
import os
import random
import re
import socket
import ssl
import struct
import tempfile
import zlib
from contextlib import suppress
from pathlib import Path

import msgpack
import nonsense
import pytest
from cluster import Cluster, wait_until
from samples import POINT, SLOW, sites

ROUNDS = int(os.environ.get("CHOLLA_FUZZ_ROUNDS", 600))
BEAT, PARCEL, REQUEST, REPLY, DECLINED = range(5)
PARCELS = 0xFFFF
# The ledger's services, whose messages begin with the caller's directory, and then the node's own.
# Service 15 is left out, since its answers are empty.
LEDGER, NODE = range(6), [*range(8, 15), *range(17, 22), 23]
ERRAND = 22
RAFT, CALL = ("(Lineage, u64, Message)", "ledger/src/seat/network.rs"), ("Call", "ledger/src/wire.rs")
# What those expect whose messages have names. The others take them only from their own build.
SHAPES = {
    **dict(enumerate([RAFT, RAFT, ("Question", "ledger/src/survey/mod.rs"), CALL, CALL, ("Bytes", CALL[1])])),
    8: ("Chunk", "node/src/datasets/files.rs"),
    9: ("Keep", "node/src/datasets/copies.rs"),
    10: ("HowBusy", "node/src/inquiries.rs"),
    11: ("HowFar", "node/src/inquiries.rs"),
    12: ("Chunk", "node/src/traces.rs"),
    13: ("Leave", "node/src/inquiries.rs"),
    19: ("Part", "node/src/datasets/parts.rs"),
    20: ("Which", "node/src/datasets/typed.rs"),
}
BLANK_DIRECTORY = {"lineage": None, "voters": [], "as_of": 0, "witnessed": 0}
LARGE = [b"\x7f", b"\x80\x01", b"\xff\xff\x03", b"\xff\xff\xff\xff\x0f", b"\xff" * 9 + b"\x01"]


@pytest.fixture
def draw():
    return random.Random(os.environ.get("CHOLLA_FUZZ_SEED", "1"))


@pytest.fixture
def cluster(tmp_path):
    with Cluster(3, tmp_path) as running:
        before = addresses(running)
        yield running
        # Nonsense can happen to announce a member, or dismiss one, which then rejoins.
        wait_until(lambda: addresses(running) == before, "the real members alone")
        assert not any("panicked" in Path(node["log"]).read_text() for node in running.nodes)
        assert all(0 < node["peak_rss_bytes"] < 1 << 30 for node in members(running))
        fit = running.new_fit(running.upload(sites(40)))
        assert running.evaluate(fit, POINT, nodes=3, tile=8)["state"] == "saved"


def members(cluster):
    return cluster.request("GET", "/v1/status")["nodes"]


def addresses(cluster):
    return sorted(node["address"] for node in members(cluster))


def build_of(cluster):
    return re.search(rb"build\W+([0-9a-f]{16})", Path(cluster.nodes[0]["log"]).read_bytes())[1]


def expand(secret, label, length):
    """TLS 1.3's HKDF-Expand-Label, with the hash of nothing as its context, for up to the length of one hash."""
    name, label = {32: "sha256", 48: "sha384"}[len(secret)], b"tls13 " + label
    info = struct.pack(">HB", length, len(label)) + label + bytes([len(secret)]) + hashlib.new(name).digest()
    return hmac.digest(secret, info + b"\1", name)[:length]


def dial(host, port):
    """A TLS session, and the keying material that a proof must cover. Python has no exporter, so that is derived here."""
    with tempfile.NamedTemporaryFile("r") as keys:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode, context.keylog_filename = False, ssl.CERT_NONE, keys.name
        session = context.wrap_socket(socket.create_connection((host, port), timeout=60))
        secret = bytes.fromhex(re.search(r"^EXPORTER_SECRET \w+ (\w+)", keys.read(), re.MULTILINE)[1])
    return session, expand(expand(secret, b"EXPORTER-Channel-Binding", len(secret)), b"exporter", 32)


def introduction(address, lane):
    host, port = address.split(":")
    return struct.pack("<HQ32x16sH", lane, 0xBAD << 32, socket.inet_pton(socket.AF_INET6, f"::ffff:{host}"), int(port))


class Greeted:
    """A connection on which the node has spoken, and waits for a proof."""

    def __init__(self, cluster, address):
        *_, cluster_id, self.secret = (cluster.directory / "secret").read_bytes().strip().split(b"-")
        self.cluster = struct.pack("<Q", int(cluster_id, 16))
        self.version = b"protocol1"
        host, port = address.split(":")
        self.socket, self.binding = dial(host, int(port))
        self.incoming = self.socket.makefile("rb")
        self.greeting = self.incoming.read(48)

    def proof(self, answer, role=b"dialler", **changes):
        it = vars(self) | changes
        return hmac.digest(it["secret"], it["cluster"] + it["version"] + it["binding"] + role + it["greeting"] + answer, "sha256")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.incoming.close()
        self.socket.close()


class Impostor(Greeted):
    """One proven connection to a node."""

    def __init__(self, cluster, address, lane):
        super().__init__(cluster, address)
        answer = introduction(address, lane)
        self.socket.sendall(answer + self.proof(answer))
        assert self.incoming.read(32) == self.proof(answer, b"listener")

    def send(self, kind, head=b"", body=b"", lengths=None):
        fields = struct.pack("<IIIQI", kind, *(lengths or (len(head), len(body))), 1, zlib.crc32(head + body))
        self.socket.sendall(fields + struct.pack("<I", zlib.crc32(fields)) + head + body)

    def reply(self):
        while True:
            kind, head, body = struct.unpack("<III16x", self.incoming.read(28))
            payload = self.incoming.read(head + body)
            if kind != BEAT:
                return payload


def babble(draw):
    """Mostly small numbers, which pass for tags, lengths and ids, so that much of it decodes."""
    top = draw.choice([2, 3, 5, 16])

    def word():
        odd = draw.choice([*LARGE, draw.randbytes(1)])
        return odd if draw.random() < 0.04 else bytes([draw.randrange(top)])

    return b"".join(word() for _ in range(draw.choice([0, 3, 20, 120, 120])))


def test_only_the_proof_for_this_session_and_this_node_is_taken(cluster, draw):
    door, other_door, _ = addresses(cluster)
    answer, for_another = introduction(door, PARCELS), introduction(other_door, PARCELS)
    with Impostor(cluster, door, PARCELS) as earlier:
        forgeries = [
            lambda peer: answer + earlier.proof(answer),
            lambda peer: answer + peer.proof(answer, binding=earlier.binding),
            lambda peer: answer + peer.proof(answer, binding=b""),
            lambda peer: answer + peer.proof(answer, greeting=earlier.greeting),
            lambda peer: answer + peer.proof(answer, b"listener"),
            lambda peer: answer + peer.proof(answer, secret=b""),
            lambda peer: answer + peer.proof(answer, cluster=bytes(8)),
            lambda peer: for_another + peer.proof(for_another),
            lambda peer: introduction(door, PARCELS - 1) + peer.proof(answer),
            lambda peer: peer.greeting * 2,
            *[lambda peer: babble(draw) + draw.randbytes(92)] * 50,
        ]
    for forge in forgeries:
        with Greeted(cluster, door) as peer:
            peer.socket.sendall(forge(peer))
            with suppress(ConnectionError, ssl.SSLEOFError):
                assert peer.incoming.read(32).startswith(b"refused:") and not peer.incoming.read(1)


def test_frames(cluster, draw):
    doors = addresses(cluster)
    for _ in range(ROUNDS):
        lane = draw.choice([*LEDGER, *NODE, ERRAND, 200, 256, PARCELS - 1, PARCELS])
        with Impostor(cluster, draw.choice(doors), lane) as peer, suppress(ConnectionError, ssl.SSLEOFError):
            lengths = draw.choice([None, None, [draw.choice([0, 9, 4 << 20, 129 << 20, 2**32 - 1]) for _ in "hb"]])
            peer.send(draw.randrange(7), babble(draw), babble(draw), lengths)
            peer.socket.sendall(babble(draw))


def test_calls(cluster, draw):
    fit = cluster.new_fit(cluster.upload(sites(40)))
    cluster.evaluate(fit, POINT)
    doors = addresses(cluster)
    build = build_of(cluster)

    def request(service):
        if service not in SHAPES:
            return build + babble(draw)
        message = nonsense.message(draw, *SHAPES[service])
        if service in LEDGER:
            greeting = nonsense.message(draw, "Greeting", "ledger/src/context.rs")
            message = [greeting | {"directory": BLANK_DIRECTORY}, message]
        return msgpack.packb(message) if draw.random() < 0.8 else babble(draw)

    for service in [*LEDGER, *NODE]:
        understood = 0
        for address in doors:
            with Impostor(cluster, address, service) as peer:
                for _ in range(ROUNDS):
                    peer.send(REQUEST, body=request(service))
                for _ in range(ROUNDS):
                    understood += bool(peer.reply())
        print(f"service {service} understood {understood} of {3 * ROUNDS}")
        assert understood


def sound_errand():
    """A `Help` of node/src/crew.rs. It is too long for babble to come upon."""
    rows = range(20)
    places, noise = (0, [(row * 0.37 % 1, row * 0.59 % 1) for row in rows]), (1, [0.1 for _ in rows])
    marks, extent = (0, 0, 0, 0, [], 0.0, [], 0, 0, 0, 0), ((1.0, 0.0), (0.01, 0.0), 0.0, 0, (0.0, 0.0))
    marked = (places, noise, [], 0, (1, [row % 2 for row in rows]), 0, (0, ([], 0)), [], marks, 0, extent)
    vectors, levels = [(0, 1.0), (1, [row % 5 - 2.0 for row in rows])], ([row % 3 for row in rows], 3)
    terms = [(list(rows[:16]), 0, (1.0, 1.0)), (list(rows), 16, (1.0, 0.0))]
    model = ("matern", 0, [(name, float(value)) for name, value in POINT.items()], [])
    return "ann", ((marked, vectors, levels, [], []), terms, 1, ([0, 1, 3], 1), [model])


def test_errands(cluster, draw):
    def answer(errand):
        peer.send(REQUEST, body=build + nonsense.compact(errand))
        return peer.reply().removeprefix(build)[:1]

    build = build_of(cluster)
    with Impostor(cluster, addresses(cluster)[0], ERRAND) as peer:
        assert answer(sound_errand()) == b"\1"
        answers = {answer(nonsense.spoilt(draw, sound_errand())) for _ in range(ROUNDS)}
        assert answers == {b"", b"\0", b"\1"}, "some are not understood, some declined, and some done"
        assert answer(sound_errand()) == b"\1"


def test_parcels_during_an_evaluation(cluster, draw):
    fit = cluster.new_fit(cluster.upload(sites(1500)))
    calm = cluster.evaluate(fit, POINT, nodes=3, **SLOW)
    seq = cluster.submit(fit, POINT, nodes=3, **SLOW)
    for address in addresses(cluster):
        with Impostor(cluster, address, PARCELS) as peer:
            for _ in range(ROUNDS):
                peer.send(PARCEL, bytes([draw.randint(1, 3)]) + babble(draw), draw.choice([b"", bytes(2048), babble(draw)]))
    harassed = cluster.result(fit, seq)
    assert (harassed["loglik"], harassed["report"]["checksum"]) == (calm["loglik"], calm["report"]["checksum"])
