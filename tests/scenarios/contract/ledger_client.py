"""Calls the ledger of a founded network with a member's node key."""

import http.client
import json
import struct

from support.ledger_transactions import compute_digest
from support.replaced_key import KeyFileSigner

LEDGER_PORT, CREDENTIAL_DOMAIN = 7000, 24


def create_signer(network, key_file, member):
    signer = KeyFileSigner(key_file)
    stamp = json.loads((network[0].nodes[0].data_directory / "network.json").read_text())
    signer.member, signer.network_id = member, bytes.fromhex(stamp["network_id"])
    return signer


def call_ledger(network, method, path, body=None, authorization=None):
    """Returns the status, the headers and the body of the answer."""
    connection = http.client.HTTPConnection(network.host, LEDGER_PORT, timeout=10)
    try:
        connection.request(method, path, body, {"Authorization": authorization} if authorization else {})
        response = connection.getresponse()
        return response.status, response.headers, response.read()
    finally:
        connection.close()


def create_authorization(network, signer):
    challenge = bytes.fromhex(call_ledger(network, "GET", "/v1/view")[1]["WWW-Authenticate"].split()[1])
    signature = signer.sign_message(compute_digest(CREDENTIAL_DOMAIN, signer.network_id + challenge))
    return "Kupari " + (signer.public_key + challenge + signature).hex()


def get_height(network):
    return struct.unpack_from("<Q", call_ledger(network, "GET", "/v1/height?nonce=1")[2], 8)[0]
