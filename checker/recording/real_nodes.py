"""Records a network of `lattice node` processes, under a load of the checker's own."""

import codecs
import io
import json
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import median_high

from checker.eras import Eras
from checker.formats import Json
from checker.record import BadInput, End, Setup, Writer
from checker.recording import session
from checker.recording.client import Client
from checker.recording.key_files import KeyFiles
from checker.recording.load import Load, Traffic
from checker.recording.readers import Readers
from checker.recording.senders import Senders

LONGEST_DRAIN_S = 90.0


def record(genesis: Path, folder: Path, urls: Path, target: Path, traffic: Traffic) -> None:
    setup, keys = _read_setup(genesis, urls, traffic), KeyFiles(folder)
    if missing := keys.missing(setup.genesis):
        raise BadInput(
            f"{folder} lacks {len(missing)} of the key files, first that of {missing[0]}"
        )
    # Before the target is emptied, since an earlier record cannot be made again.
    statuses = _fresh_statuses(Client(setup, time.monotonic(), Writer(io.StringIO())))
    probes_ns = [status["lane"]["probe_ns"] for status in statuses]
    with target.open("w", encoding="utf-8") as file:
        writer = Writer(file)
        writer.write(setup)
        client = Client(setup, time.monotonic(), writer)
        reference_ns = setup.genesis.get("reference_probe_ns") or median_high(probes_ns)
        readers = Readers(client)
        senders = Senders(
            client,
            readers,
            lambda message, generation: keys.key_for(
                Eras(setup.genesis, readers.handovers[:]), message, generation
            ),
        )
        load = Load(client, senders, traffic, reference_ns)
        tasks = [load.produce, load.object_falsely, load.follow_motions]

        def has_ended() -> bool:
            overtime = client.now() - traffic.duration_s
            return overtime > LONGEST_DRAIN_S or (overtime > 0 and readers.has_read(load.blocks))

        session.drive(client, readers, senders, has_ended, tasks)
        writer.write(End(client.now(), load.blocks))


def _read_setup(genesis_file: Path, urls: Path, traffic: Traffic) -> Setup:
    try:
        genesis = json.loads(genesis_file.read_bytes())
        count = len(genesis["validators"])
    except (ValueError, KeyError, TypeError) as error:
        raise BadInput(f"{genesis_file} is not a genesis file: {error!r}") from error
    listed = urls.read_bytes()
    is_wide = listed.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    apis = listed.decode("utf-16" if is_wide else "utf-8-sig", errors="replace").split()
    if len(apis) != count + traffic.added_seats:
        added = f", with {traffic.added_seats} to be added" if traffic.added_seats else ""
        raise BadInput(f"{urls} has {len(apis)} URLs, and the genesis {count} validators{added}")
    session.check_addresses(apis, str(urls))
    for liar in traffic.liars:
        if liar not in range(count):
            raise BadInput(f"there is no validator {liar} to lie")
    return Setup(genesis, traffic.scenario(genesis["rules"]), traffic.groups(), apis)


def _fresh_statuses(client: Client) -> Iterator[Json]:
    """The load gets validators slashed, and takes the shards' slots from 1 on."""
    for node, api in enumerate(client.setup.apis[: len(client.setup.genesis["validators"])]):
        status = client.get(node, "/v1/status")
        if not (status and status["ready"]):
            raise BadInput(f"{api} is not ready: start every node first")
        if status["verdict_count"]:
            raise BadInput(f"{api} already has verdicts: the load needs a new network")
        yield status
