"""A quorum goes back to snapshots of 0.4.0, which has no hold, and starts with `--previous`.

    python -m lab.switching.deaf_child OLD NEW FOLDER

The upgrade was a restart of all, so no handover shows it. The fourth validator must stop them.
"""

import sys
from pathlib import Path

from lab.nodes import BrokenError
from lab.switching.mishaps import SEATS, Scene, decide_past_snapshots, restore_in_vain


def main() -> int:
    old, new, folder = (Path(it).resolve() for it in sys.argv[1:])
    scene = Scene(str(old), str(new), folder / "live", len(SEATS))
    try:
        for validator in SEATS:
            scene.start(validator)
        scene.decide_in_time()
        decide_past_snapshots(scene)
        for validator in SEATS:
            scene.restart_without_flag(validator)
        scene.get(3, "/health")
        restore_in_vain(scene, range(3))
    except BrokenError as broken:
        print(broken)
        return 1
    finally:
        for validator in list(scene.processes):
            scene.kill(validator)
    print("the witness stopped them")
    return 0


if __name__ == "__main__":
    sys.exit(main())
