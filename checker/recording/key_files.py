"""The secret key files of a real network, and which of them holds a seat or a shard."""

import json
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from checker import formats
from checker.eras import Eras
from checker.formats import Json
from checker.record import BadInput


class KeyFiles:
    def __init__(self, folder: Path) -> None:
        keys = map(_read, sorted(folder.rglob("*.key")))
        self._by_public = {key.public_key().public_bytes_raw().hex(): key for key in keys}

    def missing(self, genesis: Json) -> list[str]:
        owners = {f"shard {shard}": key for shard, key in enumerate(genesis["producers"])}
        for seat, validator in enumerate(genesis["validators"]):
            owners[f"validator {seat}"] = validator["identity"]["signing_key"]
        return [owner for owner, key in owners.items() if key not in self._by_public]

    def key_for(self, eras: Eras, message: Json, generation: int) -> Ed25519PrivateKey:
        """A seat's key after so many changes, or a shard's present one.

        A stranger's if there is no file, as for a key that `lattice rotate` made on another
        machine. The checks then take the request for the forgery that it is.
        """
        try:
            if formats.is_report(message):
                seat = message["validator"]
                committee = eras.committees[eras.tenures[seat][generation].era]
                return self._by_public[committee["validators"][seat]["identity"]["signing_key"]]
            return self._by_public[eras.committees[-1]["producers"][message["shard"]]]
        except LookupError:
            return Ed25519PrivateKey.generate()


def _read(path: Path) -> Ed25519PrivateKey:
    try:
        return formats.signing_key(bytes.fromhex(json.loads(path.read_bytes())["secret"]))
    except (ValueError, KeyError, TypeError) as error:
        raise BadInput(f"{path} is not a secret key file of `lattice keygen`") from error
