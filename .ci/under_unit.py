"""Runs a program with the limits on system calls that a systemd unit sets, where no systemd runs.

Usage: under_unit.py UNIT PROGRAM [ARGUMENT...]
"""

import ctypes
import errno
import os
import subprocess
import sys
from pathlib import Path

ALLOW, KILL, FAIL = 0x7FFF_0000, 0x8000_0000, 0x0005_0000
PR_SET_MDWE = 65


def calls_in(name: str) -> set[str]:
    if not name.startswith("@"):
        return {name}
    listing = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True)
    members = (line.strip() for line in listing.splitlines()[1:])
    return {call for it in members if it and not it.startswith("#") for call in calls_in(it)}


def main(unit: Path, command: list[str]) -> None:
    settings = [line.split("=", 1) for line in unit.read_text().splitlines() if "=" in line]
    allowed = set[str]()
    refusal = KILL
    for key, value in settings:
        if key == "SystemCallFilter":
            calls = {call for name in value.lstrip("~").split() for call in calls_in(name)}
            allowed = allowed - calls if value.startswith("~") else allowed | calls
        elif key == "SystemCallErrorNumber":
            refusal = FAIL | getattr(errno, value)
        elif (key, value) == ("MemoryDenyWriteExecute", "yes"):
            assert ctypes.CDLL(None).prctl(PR_SET_MDWE, 1, 0, 0, 0) == 0
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(ctypes.c_uint32(refusal)))
    for call in allowed:
        # Like systemd, it skips those of other processors.
        number = seccomp.seccomp_syscall_resolve_name(call.encode())
        if number >= 0:
            assert seccomp.seccomp_rule_add(rules, ALLOW, number, 0) == 0, call
    assert seccomp.seccomp_load(rules) == 0
    os.execvp(command[0], command)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
