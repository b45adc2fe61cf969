"""Networks that are narrow, thin, partly cut or rearranged."""

from concurrent.futures import ThreadPoolExecutor

from lab.drills.disks import PAST_TWO_SNAPSHOTS
from lab.drills.network import SHARDS, NamedNetwork, Network, demand
from lab.drills.relay import ThinLine

IPV6_AND_UDP_HEADERS = 48
LONG_HISTORY = 4000
SNAPSHOT_AND_VOTES_BYTES = 256_000


def narrow(network: Network) -> None:
    """Packets over 1,280 bytes vanish, and batches are larger than that."""
    network.relay.rule = lambda _, __, size: None if size + IPV6_AND_UDP_HEADERS > 1280 else 0
    network.bring_up()
    with ThreadPoolExecutor(SHARDS) as pool:
        list(pool.map(lambda shard: network.verdict(shard % 4, shard), range(SHARDS)))


def bridged(network: Network) -> None:
    """Two halves of nine reach each other only through the last."""
    network.bring_up()
    network.relay.rule = lambda a, b, _: None if 8 not in (a, b) and a % 2 != b % 2 else 0
    for node in range(9):
        network.verdict(via=node)


def thin(network: Network) -> None:
    """An empty node fetches a long history at 512 kbit/s, and is sent little more than that."""
    network.bring_up()

    def produce(shard: int) -> None:
        while network.get(shard % 4, "/v1/status")["verdict_count"] < LONG_HISTORY:
            network.submit(shard % 4, network.new_block(shard))

    with ThreadPoolExecutor(SHARDS) as pool:
        list(pool.map(produce, range(SHARDS)))
    network.await_height(network.height() + PAST_TWO_SNAPSHOTS)
    size = (network.data(0) / "verdicts").stat().st_size
    network.relay.rule = line = ThinLine(3, 64_000)
    network.restart_empty(3)
    network.await_health([3])
    most = 2 * size + SNAPSHOT_AND_VOTES_BYTES
    demand(line.bytes_offered < most, f"{line.bytes_offered} bytes were sent for {size}")
    demand(len(network.history(3)) == len(network.history(0)), "verdicts are missing")


def moved(network: Network) -> None:
    """Two of four come back at new addresses, under their old names."""
    assert isinstance(network, NamedNetwork)
    network.bring_up()
    network.verdict()
    for node in (2, 3):
        network.kill(node)
        network.move(node, network.host.removesuffix("1") + "2")
        network.start(node)
    network.verdict()
