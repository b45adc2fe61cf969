"""The faults, by the second of the scenario. Seven of the ten hosts are a quorum."""

from collections.abc import Callable
from dataclasses import dataclass
from signal import SIGCONT, SIGSTOP

from lab.network import HOSTS, Network
from lab.switch import Links

A, B, C = (1, 2, 3), (4, 5, 6), (7, 8, 9)
POOR = Links(delay_s=0.02, jitter_s=0.02, loss=0.03, duplicated=0.05, reordered=0.1)
LOSSY = Links(delay_s=0.04, jitter_s=0.005, loss=0.05)
FAR = Links(delay_s=0.04, loss=0.01)


@dataclass(frozen=True)
class Step:
    at_s: int
    name: str
    act: Callable[[], None]
    leaves_no_quorum: bool = False


def steps(net: Network) -> list[Step]:
    def links(conditions: Links) -> Callable[[], None]:
        return lambda: setattr(net.switch, "links", conditions)

    heal = net.switch.heal
    return [
        Step(10, "a third is cut off", lambda: net.split(A, (0, *B, *C))),
        Step(30, "healed", heal),
        Step(40, "a third is not heard", lambda: net.switch.cut(B, (0, *A, *C))),
        Step(60, "healed", heal),
        Step(70, "3% loss, jitter, duplicates, reordering", links(POOR)),
        Step(80, "power cut on one host", lambda: net.cut_power([4])),
        Step(88, "power on", lambda: net.power_on([4])),
        Step(95, "a third's clocks go an hour ahead", lambda: net.set_clocks(A, "+1h")),
        Step(100, "a third's clocks go a day back", lambda: net.set_clocks(C, "-1d")),
        Step(110, "split in halves", lambda: net.split(HOSTS[:5], HOSTS[5:]), True),
        Step(180, "healed", heal),
        Step(215, "power cut on a third", lambda: net.cut_power(C)),
        Step(235, "power on", lambda: net.power_on(C)),
        Step(255, "a third is paused", lambda: net.signal(B, SIGSTOP)),
        Step(275, "resumed", lambda: net.signal(B, SIGCONT)),
        Step(285, "5% loss, 80 ms round trip", links(LOSSY)),
        Step(295, "power cut on all hosts", lambda: net.cut_power(HOSTS), True),
        Step(305, "power on", lambda: net.power_on(HOSTS)),
        Step(340, "a third hears nothing", lambda: net.switch.cut((0, *A, *B), C)),
        Step(360, "healed", heal),
        Step(365, "1% loss, 80 ms round trip", links(FAR)),
        Step(370, "all clocks are set right", lambda: net.set_clocks(HOSTS, "+0")),
        Step(380, "halves that only one host joins", lambda: net.split(HOSTS[1:5], HOSTS[5:])),
        Step(400, "healed", heal),
    ]
