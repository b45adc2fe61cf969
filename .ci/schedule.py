"""Which build or check starts next. Each script describes itself in one line, such as

    # ci: clock=real cores=3 seconds=240 needs=workspace,wasm-chain

`cores` are kept for it while it runs, and `seconds` is its usual length on 32 cores. `needs` names
scripts in builds/. `clock=real` says that it fails if it must wait for a core. Other checks get
only idle time, unless `pace=full` says that a few long threads would then end last. `tier=quick`
puts a check in `.ci/run quick`.
"""

from collections.abc import Collection
from dataclasses import dataclass

MARK = "# ci: "


@dataclass(frozen=True)
class Job:
    path: str
    """Under .ci/, such as checks/lints."""
    cores: int
    seconds: int
    needs: frozenset[str] = frozenset()
    has_real_clock: bool = False
    has_full_pace: bool = False
    is_quick: bool = False

    @property
    def is_build(self) -> bool:
        return self.path.startswith("builds/")

    @property
    def takes_spare_time(self) -> bool:
        """It runs on any core that is idle, and leaves it the moment another job wants it."""
        return not (self.is_build or self.has_real_clock or self.has_full_pace)


def parse(path: str, script: str) -> Job:
    try:
        (line,) = (line for line in script.splitlines() if line.startswith(MARK))
        words = dict(word.split("=") for word in line.removeprefix(MARK).split())
        job = Job(
            path,
            cores=int(words.pop("cores")),
            seconds=int(words.pop("seconds")),
            needs=frozenset(f"builds/{it}" for it in words.pop("needs", "").split(",") if it),
            has_real_clock={"real": True, None: False}[words.pop("clock", None)],
            has_full_pace={"full": True, None: False}[words.pop("pace", None)],
            is_quick={"quick": True, None: False}[words.pop("tier", None)],
        )
        if words:
            raise KeyError(*words)
    except (KeyError, ValueError) as error:
        raise ValueError(
            f".ci/{path} needs one line like '{MARK}cores=1 seconds=60' (see .ci/schedule.py): "
            f"{error!r}"
        ) from None
    return job


def next_job(waiting: Collection[Job], running: Collection[Job], cores: int) -> Job | None:
    """The longest that may start and has room, builds first. One too wide to fit runs alone."""
    unbuilt = {job.path for job in (*waiting, *running) if job.is_build}
    free = cores - sum(job.cores for job in running)

    def may_start(job: Job) -> bool:
        awaits_build = unbuilt if job.has_real_clock else unbuilt & job.needs
        return not awaits_build and min(job.cores, cores) <= free

    return max(filter(may_start, waiting), key=lambda it: (it.is_build, it.seconds), default=None)
