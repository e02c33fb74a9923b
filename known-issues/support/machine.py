"""What a test needs of the machine: root, tools, namespaces and disks."""

import contextlib
import os
import random
import shutil
import subprocess
import sys

from .verdict import skip


def need_root(why):
    if os.getuid() != 0:
        skip(f"it needs root, {why}")


def need_tools(*tools):
    if missing := [tool for tool in tools if not shutil.which(tool)]:
        skip(f"it needs {', '.join(missing)} on the PATH")


def need_fuse():
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        skip("it needs /dev/fuse")
    if subprocess.run([sys.executable, "-c", "import fuse"], capture_output=True).returncode:
        skip("it needs libfuse2")


def isolate():
    """Starts the test again in network and mount namespaces of its own, so that its filters and
    mounts touch nothing else. There is no network in there, so build guests first."""
    if not is_isolated():
        need_root("for namespaces")
        need_tools("unshare", "ip")
        unshare = ["unshare", "--net", "--mount", "--propagation", "private"]
        if subprocess.run([*unshare, "true"]).returncode:
            skip("namespaces are forbidden here")
        os.environ["KNOWN_ISSUES_ISOLATED"] = "1"
        os.execvp("unshare", [*unshare, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def is_isolated():
    return "KNOWN_ISSUES_ISOLATED" in os.environ


def confine(cores):
    """Keeps the test, and all that it starts from now on, to so many of the cores that it may use."""
    allowed = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(allowed, min(cores, len(allowed))))


@contextlib.contextmanager
def other_work(processes):
    """Has so many processes compete for the test's cores. Call `confine` first."""
    spin = ["sh", "-c", "while :; do :; done"]
    # Linux may share a core out among sessions first.
    spinners = [subprocess.Popen(spin, start_new_session=True) for _ in range(processes)]
    try:
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
        for spinner in spinners:
            spinner.wait()
