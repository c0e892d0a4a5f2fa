"""A stand-in for one faulty replica. It uses only that replica's key, and sends through the proxy's links of that replica."""

import hashlib
import secrets
import struct
import tomllib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from harness import ACTUATOR, HEADER_SIZE, MESSAGES, REPLICAS, SENSOR

NODE_IDS = {SENSOR: 0, ACTUATOR: 1, **{name: 2 + index for index, name in enumerate(REPLICAS)}}
(
    PREPARE,
    COMMIT,
    COMMIT_OBSERVED,
    DECIDED,
    DECIDED_OBSERVED,
    LOGGED,
    CONTESTED,
    STATUS,
    RELAY,
    READINGS,
    FETCH,
    CERTIFICATE_PART,
    REPORT,
    OBSERVED,
    PREPARE_SHARED,
    COMMIT_SHARED,
) = range(16, 32)


def derive_key(secret, info):
    return HKDF(SHA256(), length=32, salt=b"quorumloop 1", info=info).derive(secret)


def compute_digest(data):
    return hashlib.sha256(data).digest()[:20]


def encode_sized(data):
    return struct.pack("<H", len(data)) + data


def encode_mask(frames):
    return bytes([sum(1 << source for source in frames)])


def encode_input(period, frames):
    """`frames` maps each source that is present to its readings."""
    return (
        struct.pack("<Q", period)
        + encode_mask(frames)
        + b"".join(encode_sized(frames[source]) for source in sorted(frames))
    )


def encode_value(period, frames):
    digests = [compute_digest(struct.pack("<QB", period, source) + frames[source]) for source in sorted(frames)]
    return struct.pack("<Q", period) + encode_mask(frames) + b"".join(digests)


def encode_group(message_type, epoch, previous_period, rows=b"", ballot=0, first_loop=0, mask=1):
    return struct.pack("<BIQQQQ", message_type, first_loop, mask, epoch, previous_period, ballot) + encode_sized(rows)


class StandIn:
    def __init__(self, deployment, name):
        configuration = tomllib.loads(deployment.configuration.read_text())
        site = configuration["site"][0]
        self.name, self.node_id, self.deployment = name, NODE_IDS[name], deployment
        self.site_id = site.get("id", site["name"])
        self.cluster_id = bytes.fromhex(configuration["cluster_id"])
        secret = bytes.fromhex((deployment.site / "keys" / f"{name}.key").read_text().split()[1])
        self.signing_key = Ed25519PrivateKey.from_private_bytes(derive_key(secret, b"signing"))
        exchange_key = X25519PrivateKey.from_private_bytes(derive_key(secret, b"exchange"))
        self.link_keys, self.nonce, self.fingerprint = {}, secrets.randbits(95), bytes(8)
        for table in [*site["sensor"], site["actuator"], *configuration["replica"]]:
            shared_secret = exchange_key.exchange(
                X25519PublicKey.from_public_bytes(bytes.fromhex(table["public_key"])[32:])
            )
            info = b"link" + self.cluster_id + struct.pack("<HH", self.node_id, NODE_IDS[table["name"]])
            self.link_keys[table["name"]] = AESGCM(derive_key(shared_secret, info)[:16])

    def seal_datagram(self, destination, kind, payload, fingerprint=None, cause_time_ns=None):
        self.nonce += 1
        if kind in (
            2,
            3,
        ):  # These return the recipient's challenge, which the proxy has seen in its other peers' datagrams.
            fingerprint = getattr(getattr(self.deployment, "proxy", None), "challenges", {}).get(
                destination, fingerprint
            )
        nonce = self.nonce.to_bytes(12, "little")
        cause_time_ns = (
            (self.deployment.get_period() + 1) * self.deployment.period_ns if cause_time_ns is None else cause_time_ns
        )
        header = struct.pack(
            "<BBHHH8sQ12s",
            1,
            kind,
            len(payload),
            self.node_id,
            0,
            fingerprint or self.fingerprint,
            cause_time_ns,
            nonce,
        )
        assert len(header) == HEADER_SIZE
        return header + payload + self.link_keys[destination].encrypt(nonce, b"", header + payload)

    def send_payload(self, destination, payload, kind=MESSAGES, fingerprint=None):
        self.deployment.proxy.deliver_datagram(
            self.name, destination, self.seal_datagram(destination, kind, payload, fingerprint)
        )

    def sign_statement(self, statement):
        """Returns the proof of a batch that has only `statement`."""
        signed = (
            b"quorumloop batch 1" + self.cluster_id + struct.pack("<HB", self.node_id, 1) + compute_digest(statement)
        )
        return bytes([1, 0]) + self.signing_key.sign(signed)

    def create_batch(self, statement):
        return bytes([1, len(statement)]) + statement + self.sign_statement(statement)


INVERTER_ROWS = "channel\t0\tphase_voltage_1\tV\nchannel\t0\tphase_voltage_2\tV\nchannel\t0\tphase_voltage_3\tV\nchannel\t0\tphase_current_1\tA\nchannel\t0\tphase_current_2\tA\nchannel\t0\tphase_current_3\tA\nchannel\t0\tfrequency\tHz\nchannel\t0\tfrequency_rate\tHz/s\nchannel\t0\tactive_power\tkW\nchannel\t0\treactive_power\tkvar\nchannel\t0\tgrid_voltage\tpu\nchannel\t0\tswitch_status\t\nchannel\t0\tapplied_active_power\tkW\t0\nchannel\t0\tapplied_reactive_power\tkvar\t1\nchannel\t0\tapplied_mode\t\t2\nchannel\t0\tapplied_cooling\t%\t3\nchannel\t1\tdc_voltage\tV\nchannel\t1\tdc_current\tA\nchannel\t1\track_current_1\tA\nchannel\t1\track_current_2\tA\nchannel\t1\track_current_3\tA\nchannel\t1\track_current_4\tA\nchannel\t2\tcell_voltage_min\tV\nchannel\t2\tcell_voltage_max\tV\nchannel\t2\tstate_of_charge\t%\nchannel\t2\tstate_of_health\t%\nchannel\t2\tcharge_current_limit\tA\nchannel\t2\tdischarge_current_limit\tA\nchannel\t2\tcell_temperature_1\tdegC\nchannel\t2\tcell_temperature_2\tdegC\nchannel\t2\tcell_temperature_3\tdegC\nchannel\t2\tcell_temperature_4\tdegC\nchannel\t2\tcell_temperature_5\tdegC\nchannel\t2\tcell_temperature_6\tdegC\nchannel\t2\tcell_temperature_7\tdegC\nchannel\t2\tcell_temperature_8\tdegC\nchannel\t2\theatsink_temperature_1\tdegC\nchannel\t2\theatsink_temperature_2\tdegC\nchannel\t2\theatsink_temperature_3\tdegC\nchannel\t2\tcoolant_temperature\tdegC\nchannel\t2\tambient_temperature\tdegC\nchannel\t2\tinsulation_resistance\tMohm\nchannel\t2\thydrogen\tppm\nchannel\t2\tbattery_alarms\t\nsetpoint\tactive_power\tkW\nsetpoint\treactive_power\tkvar\nsetpoint\tmode\t\nsetpoint\tcooling\t%\n"


def compute_inverter_hash(site_id, period_ns, first_loop_id=0):
    """The interface hash (header bytes 12..16) of the built-in inverter."""
    import hashlib

    return hashlib.sha256((f"site\t{site_id}\t{first_loop_id}\t{period_ns}\n" + INVERTER_ROWS).encode()).digest()[:4]
