"""Runs builds and checks side by side, in the order that schedule.py gives. `.ci/run` starts it."""

import os
import subprocess
import sys
import time
from pathlib import Path

from schedule import Job, next_job, parse

SCRIPTS = Path(__file__).parent
LOGS = Path(os.environ["LOGS"])


def load(path: str) -> Job:
    if not (SCRIPTS / path).is_file():
        raise ValueError(f"there is no .ci/{path}")
    return parse(path, (SCRIPTS / path).read_text())


def chosen(names: list[str]) -> list[Job]:
    """The checks of these names, or all, and the builds that they need."""
    every = [load(f"checks/{it.name}") for it in sorted((SCRIPTS / "checks").iterdir())]
    jobs = [] if names else every
    for name in names:
        jobs += [it for it in every if it.is_quick] if name == "quick" else [load(f"checks/{name}")]
    # This loop also visits the builds that it appends.
    for job in jobs:
        jobs.extend(map(load, sorted(job.needs)))
    return list(dict.fromkeys(jobs))


def start(job: Job) -> subprocess.Popen[bytes]:
    # Even at nice 19, a task gets whole turns of a core for which a node is waiting.
    policy = ["chrt", "--idle", "0"] if job.takes_spare_time else []
    log = LOGS / job.path
    log.parent.mkdir(exist_ok=True)
    with log.open("wb") as out:
        command = [*policy, str(SCRIPTS / job.path)]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out)


def report(line: str) -> None:
    print(line, flush=True)
    with (LOGS / "times").open("a") as times:
        print(line, file=times)


def run(waiting: list[Job]) -> list[Job]:
    """Returns those that failed, or lacked a build that did."""
    began, cores = time.monotonic(), len(os.sched_getaffinity(0))
    running: dict[int, tuple[Job, subprocess.Popen[bytes], float]] = {}
    failed: list[Job] = []
    report(f"{'':31} {'took':>6} {'CPU':>7} {'ended':>6}")
    while waiting or running:
        if job := next_job(waiting, [job for job, _, _ in running.values()], cores):
            waiting.remove(job)
            if job.needs & {it.path for it in failed}:
                report(f"FAILED {job.path:24} for lack of a build")
                failed.append(job)
            else:
                process = start(job)
                running[process.pid] = (job, process, time.monotonic())
            continue
        pid, status, usage = os.wait4(-1, 0)
        (job, process, started), now = running.pop(pid), time.monotonic()
        process.returncode = os.waitstatus_to_exitcode(status)
        outcome, cpu = "FAILED" if status else "ok", usage.ru_utime + usage.ru_stime
        report(
            f"{outcome:6} {job.path:24} {now - started:4.0f} s {cpu:5.0f} s {now - began:4.0f} s"
        )
        if status:
            failed.append(job)
    return failed


def main() -> int:
    try:
        jobs = chosen(sys.argv[1:])
    except ValueError as error:
        print(error, file=sys.stderr)
        return 2
    print(f"Each job's output goes to {LOGS}")
    failed = run(jobs.copy())
    for job in failed:
        if (log := LOGS / job.path).exists():
            print(f"\n==> {job.path} <==\n{log.read_text(errors='replace')}")
    if failed:
        print("FAILED:", *(job.path for job in failed))
    print(f"{len(jobs) - len(failed)} passed, {len(failed)} failed")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
