"""One run of a case: its arguments, folder and processes, its waits, and its verdict."""

import atexit
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PROGRAM = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
PROJECT = Path(__file__).resolve().parents[4]
ROOT = Path(tempfile.mkdtemp(prefix="case-"))
# A loopback address of this run's own, so that a stopped node's port can't become another program's.
HOST = f"127.{77 + os.getpid() // 64000}.{os.getpid() // 250 % 256}.{1 + os.getpid() % 250}"
STARTED = []
BEGAN = time.monotonic()


@atexit.register
def clean_up():
    for process in STARTED:
        process.kill()
        process.wait()
    if os.environ.get("KEEP"):
        print("kept", ROOT)
    else:
        shutil.rmtree(ROOT, ignore_errors=True)


def could_not_judge(*failure):
    traceback.print_exception(*failure)
    print(*panics(), sep="\n", end="", flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = could_not_judge
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
(ROOT / "words").write_text("high water\n")


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def until(condition, limit_s=20, step_s=0.1):
    """What the condition gave, once that is true; or its last answer."""
    end = time.monotonic() + limit_s
    while not (answer := condition()) and time.monotonic() < end:
        time.sleep(step_s)
    return answer


def need(condition, limit_s=60, what="the set-up did not come about in time"):
    """Waits for a set-up. No verdict rests on how long that takes, so it allows for a machine five times slower."""
    answer = until(condition, 5 * limit_s, 0.05)
    assert answer, what
    return answer


def panics():
    logs = [log.read_text(errors="replace") for log in ROOT.glob("*.log")]
    return [text[text.index("panicked") :][:300] for text in logs if "panicked" in text]


def verdict(faults):
    faults = [*faults, *panics()]
    print("\n".join(f"WRONG: {fault}" for fault in faults) or "right")
    sys.exit(1 if faults else 0)


def unless(is_right, fault):
    return [] if is_right else [fault]


def run(*words, program=PROGRAM, **options):
    if "input" not in options:
        options["stdin"] = subprocess.DEVNULL
    return subprocess.run([program, *map(str, words)], capture_output=True, text=True, cwd=ROOT, timeout=120, **options)


def ok(done):
    assert done.returncode == 0, (done.args, done.stdout, done.stderr)
    return done.stdout.strip()


def show(done):
    say("tidewater", *(word[:70] for word in done.args[1:]), "-> exit", done.returncode)
    for line in (done.stdout + done.stderr).splitlines():
        print("   ", line[:330])
    return done


def released(version):
    return subprocess.check_output([PROJECT / "scripts/released.sh", version], text=True).strip()


def small_disk(megabytes):
    """A folder on a disk of that size. Call it first: it begins the case again, with mounts of its own."""
    if not os.environ.get("OWN_MOUNTS"):
        subprocess.run(["unshare", "-rm", "true"], check=True)
        clean_up()
        os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
    disk = ROOT / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "none", disk], check=True)
    atexit.register(subprocess.run, ["umount", "-l", disk])
    return disk
