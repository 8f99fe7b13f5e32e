"""play.py SCENARIO CHECKOUT FOLDER [KEY=VALUE...] plays one scenario in namespaces from which nothing leads out, and leaves its record in FOLDER.
It exits with 0 if every promise held, 1 if one didn't, and 2 if it couldn't be played. A scenario's options are its module's DEFAULTS."""
import importlib
import os
import shutil
import subprocess
import sys
import threading
import traceback

from record import Log
from rig import make_bridge

MODULES = {"history": "procedures", "clients": "clients", "logins": "logins", "members": "members"}
LIMIT_SECONDS = 1500


def inside(scenario: str, checkout: str, settings: list[str]) -> int:
    def note_failure(failure: threading.ExceptHookArgs) -> None:
        traceback.print_exception(failure.exc_value)
        Log("rig")("wrong", what="a thread of the rig failed", why=repr(failure.exc_value))
    threading.excepthook = note_failure
    module = importlib.import_module(MODULES[scenario])
    options = module.DEFAULTS | {"seed": "1", "checkout": checkout}
    given = dict(setting.split("=", 1) for setting in settings)
    if unknown := given.keys() - options.keys():
        raise ValueError(f"{scenario} has no options {unknown}")
    make_bridge()
    found = module.play(options | given)
    for rule, cases in found.items():
        print(f"FOUND {len(cases)} times: {rule}", *(str(case)[:700] for case in cases[:3]), sep="\n    ")
    print("broken: " + "; ".join(found) if found else "every promise held")
    return 1 if found else 0


def main() -> int:
    if len(sys.argv) < 4 or sys.argv[1] not in MODULES:
        print(__doc__, "The scenarios are " + ", ".join(MODULES), file=sys.stderr)
        return 2
    scenario, checkout, folder, *settings = sys.argv[1:]
    if os.getpid() == 1:
        try:
            return inside(scenario, checkout, settings)
        except Exception as failure:
            traceback.print_exc()
            print(f"couldn't be played: {failure!r}")
            return 2
    checkout, folder = os.path.abspath(checkout), os.path.abspath(folder)
    os.makedirs(folder)
    line = f"timeout --foreground -s KILL {LIMIT_SECONDS} unshare --net --mount --pid --fork --kill-child --mount-proc".split()
    code = subprocess.run([*line, sys.executable, "-B", "-u", os.path.abspath(__file__), scenario, checkout, folder, *settings], cwd=folder).returncode
    shutil.rmtree(folder + "/v", ignore_errors=True)
    return code if code in (0, 1) else 2


if __name__ == "__main__":
    status = main()
    sys.stdout.flush()
    os._exit(status)
