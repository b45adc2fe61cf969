"""One host: a network namespace, a file system of its own, and a wall clock of its own."""

import fcntl
import os
import signal
import struct
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from lab.switch import MTU, address, open_tun

DISK_SIZE = "128M"
UNMOUNT_TRIES = 100
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)
# The dynamic linker expands $LIB.
FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1"


def call(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


class Host:
    def __init__(self, index: int, folder: Path, cleanup: ExitStack) -> None:
        self.folder = folder / f"host-{index}"
        self.disk = self.folder / "disk"
        self._name = name = f"lab{os.getpid()}-{index}"
        self._image = self.folder / "disk.img"
        self._clock = self.folder / "clock"
        self.disk.mkdir(parents=True)
        self.set_clock("+0")

        call("mkfs.ext4", "-q", "-b", "4096", self._image, DISK_SIZE)
        cleanup.callback(self._image.unlink)
        self._mount()
        cleanup.callback(self._unmount)

        call("ip", "netns", "add", name)
        cleanup.callback(call, "ip", "netns", "delete", name)
        cleanup.callback(self._kill)
        self.device = open_tun(name)
        call("ip", "link", "set", name, "netns", name)
        call("ip", "-n", name, "address", "add", f"{address(index)}/24", "dev", name)
        call("ip", "-n", name, "link", "set", name, "mtu", str(MTU), "up")
        call("ip", "-n", name, "link", "set", "lo", "up")

    def start(self, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.folder / "output.log").open("ab") as log:
            words = ["nsenter", f"--net=/run/netns/{self._name}", *command]
            return subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def with_own_clock(self, command: list[str]) -> list[str]:
        settings = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME_TIMESTAMP_FILE={self._clock}"]
        settings += ["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        return ["env", *settings, *command]

    def set_clock(self, offset: str) -> None:
        draft = self._clock.with_suffix(".new")
        draft.write_text(offset)
        draft.replace(self._clock)

    def signal(self, number: signal.Signals) -> None:
        for pid in self._pids():
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def cut_power(self) -> None:
        """Ends every process, and loses what the file system had not yet written."""
        self.signal(signal.SIGSTOP)
        root = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(root)
        self._kill()
        self._unmount()
        # Any mount namespace made since the mount would keep the dead file system in use.
        call("cp", "--sparse=always", self._image, copy := self._image.with_suffix(".new"))
        copy.replace(self._image)
        self._mount()

    def _kill(self) -> None:
        pids = self._pids()
        self.signal(signal.SIGKILL)
        # libfaketime removes these only on a clean exit, and cannot start beside stale ones.
        for pid in pids:
            for leftover in Path("/dev/shm").glob(f"*faketime_*_{pid}"):
                leftover.unlink(missing_ok=True)

    def _mount(self) -> None:
        call("mount", "-o", "loop", self._image, self.disk)

    def _unmount(self) -> None:
        """Waits for killed processes to close their files."""
        for _ in range(UNMOUNT_TRIES):
            if (
                subprocess.run(["umount", self.disk], check=False, capture_output=True).returncode
                == 0
            ):
                return
            time.sleep(0.1)
        call("umount", self.disk)

    def _pids(self) -> list[int]:
        return [int(pid) for pid in call("ip", "netns", "pids", self._name).split()]
