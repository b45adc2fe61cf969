"""A network of `lattice node` processes on a loopback address of its own."""

import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from checker import formats
from checker.formats import Json

SHARDS = 3
FIRST_PORT = 7600
PATIENCE_S = 120
Answer = TypeVar("Answer")


class BrokenError(Exception):
    """The network did not keep a promise."""


def passes(name: str, play: Callable[[Path], None]) -> bool:
    """Plays a story in a new folder, which is kept if it fails, and prints how it ended."""
    folder, started = Path(tempfile.mkdtemp(prefix=f"lattice-{name}-")), time.monotonic()
    try:
        play(folder)
    except BrokenError as error:
        print(f"{name} FAILED: {error}\n  its logs are in {folder}", flush=True)
        return False
    shutil.rmtree(folder)
    print(f"{name} passed in {time.monotonic() - started:.0f} s", flush=True)
    return True


def eventually(what: str, attempt: Callable[[], Answer | None]) -> Answer:
    deadline = time.monotonic() + PATIENCE_S
    while (answer := attempt()) is None:
        if time.monotonic() > deadline:
            raise BrokenError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)
    return answer


class Nodes:
    # With one backer, a lone liar can get a bad block backed.
    genesis_options = "--backers 1"
    request_timeout_s = 10

    def __init__(self, lattice: str, folder: Path, count: int, shards: int = SHARDS) -> None:
        self.lattice, self.folder, self.count = lattice, folder, count
        self.host = f"127.{random.randint(1, 254)}.{random.randint(0, 254)}.1"
        self.newcomers: set[int] = set()
        """Seats whose key is not in the genesis."""
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.found(shards)
        self.network = formats.network_id(json.loads((folder / "genesis.json").read_text()))

    def found(self, shards: int) -> None:
        """Makes the keys, the genesis file and the data folders."""
        everyone = range(self.count)
        for validator in everyone:
            self.run(f"keygen {self.key_name(validator)} --address {self.peer_address(validator)}")
        for shard in range(shards):
            self.run(f"keygen shard{shard}")
        validators = " ".join(f"{self.key_name(validator)}.pub" for validator in everyone)
        producers = " ".join(f"shard{shard}.pub" for shard in range(shards))
        members = f"--validators {validators} --producers {producers}"
        self.run(f"genesis --name up {self.genesis_options} {members}")
        # An upgrade begins with a release that needs no `init`, and has none.
        if "\n  init " in self.run("--help"):
            # Each checks every key of the genesis.
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda it: self.run(f"init {self.flags(it)}"), everyone))

    def key_name(self, validator: int) -> str:
        return f"v{validator}"

    def peer_address(self, validator: int) -> str:
        return self.address(validator)

    def address(self, validator: int) -> str:
        return f"{self.host}:{FIRST_PORT + validator}"

    def run(self, arguments: str) -> str:
        command = [self.lattice, *arguments.split()]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)
        if done.returncode:
            raise BrokenError(f"lattice {arguments}: {done.stdout}{done.stderr}")
        return done.stdout

    def flags(self, validator: int) -> str:
        files = f"--key {self.key_name(validator)}.key --data data{validator}"
        return f"{files} --api {self.address(validator)}"

    def node_command(self, validator: int) -> list[str]:
        is_new = validator in self.newcomers
        joining = ["--join", "--listen", self.peer_address(validator)] if is_new else []
        return [self.lattice, "node", *self.flags(validator).split(), *joining]

    def start(self, validator: int) -> None:
        with (self.folder / f"log{validator}").open("a") as log:
            command = self.node_command(validator)
            self.processes[validator] = subprocess.Popen(command, cwd=self.folder, stderr=log)

    def kill(self, validator: int) -> None:
        process = self.processes.pop(validator)
        process.kill()
        process.wait()

    def close(self) -> None:
        for validator in list(self.processes):
            self.kill(validator)

    def wipe(self, validator: int) -> None:
        shutil.rmtree(self.folder / f"data{validator}")

    def await_health(self, validators: Iterable[int]) -> None:
        for validator in validators:
            self.get(validator, "/health")

    @contextmanager
    def loaded(
        self, record: Path, validators: Iterable[int], options: str
    ) -> Iterator[subprocess.Popen[bytes]]:
        """The Python audit loads these nodes meanwhile, and then to the end of its duration."""
        urls = self.folder / "urls"
        urls.write_text("".join(f"http://{self.address(it)}\n" for it in validators))
        files = [self.folder / "genesis.json", self.folder, urls, record]
        with subprocess.Popen(
            [sys.executable, "-m", "checker", "load", *files, *options.split()]
        ) as load:
            try:
                yield load
                if load.wait():
                    raise BrokenError("the load failed")
            finally:
                load.kill()

    def sign(self, key_name: str, message: Json) -> Json:
        secret = json.loads((self.folder / f"{key_name}.key").read_text())["secret"]
        seed = formats.sha256(b"lattice-signing-key" + bytes.fromhex(secret))
        signed_bytes = formats.signed_bytes(self.network, message)
        signature = Ed25519PrivateKey.from_private_bytes(seed).sign(signed_bytes)
        return {"message": message, "signature": signature.hex()}

    def request(self, validator: int, path: str, body: Json = None) -> tuple[int, Json]:
        """The status and the body, or 0 and None if there is no answer."""
        data = None if body is None else json.dumps(body).encode()
        try:
            url = f"http://{self.address(validator)}{path}"
            with urllib.request.urlopen(url, data, timeout=self.request_timeout_s) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)
        except OSError:
            return 0, None

    def ask(self, validator: int, path: str, body: Json = None) -> Json:
        """None unless the node answers 200."""
        status, answer = self.request(validator, path, body)
        return answer if status == 200 else None

    def get(self, validator: int, path: str) -> Json:
        return eventually(f"{path} from validator {validator}", lambda: self.ask(validator, path))

    def history(self, validator: int) -> list[Json]:
        """Every verdict, with its proof."""
        verdicts: list[Json] = []
        while True:
            page = self.get(validator, f"/v1/verdicts?proofs=true&from={len(verdicts)}")
            verdicts += page["verdicts"]
            if page["next"] >= page["total"]:
                return verdicts
