"""All that is checked: lints, Rust's tests, the simulator's seeds, and pytest's tests of the built program."""

import json
import shutil
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .plugin import LISTED, LISTED_FOR_UPGRADES
from .scheduler import Job

ROOT = Path(__file__).resolve().parents[2]
# A copy, because the test of the wheel builds in `target/release` while other tests start nodes.
PROGRAM = ROOT / "target/tested/cholla"
SIMULATOR = ROOT / "target/simulated/simulator/simulator"
# The release from which the tests upgrade.
EARLIER = "5f7bdd7f"
SEEDS, SEEDS_IN_A_JOB = 580, 58


def cargo(*arguments: str) -> list[str]:
    return ["cargo", "--locked", *arguments]


def lints() -> Job:
    return Job("scripts/lint", ["scripts/lint"], ROOT)


def build_rust_tests(profile: str, threads: int) -> Job:
    test = cargo("test", "--workspace", f"--profile={profile}")

    def followers(messages: str) -> Iterator[Job]:
        yield Job("doctests", [*test, "--doc"], ROOT)
        for built in (json.loads(line) for line in messages.splitlines() if line.startswith("{")):
            if built.get("executable") and built["profile"]["test"]:
                name = str(Path(built["target"]["src_path"]).relative_to(ROOT))
                command = ["env", f"RUST_TEST_THREADS={threads}", built["executable"]]
                yield Job(name, command, Path(built["manifest_path"]).parent)

    return Job("build Rust's tests", [*test, "--no-run", "--message-format=json-render-diagnostics"], ROOT, followers)


def build_simulator() -> Job:
    def followers(_output: str) -> Iterator[Job]:
        for first in range(0, SEEDS, SEEDS_IN_A_JOB):
            seeds = f"{first}..{first + SEEDS_IN_A_JOB}"
            yield Job(f"scripts/simulate {seeds}", [str(SIMULATOR), seeds, "--jobs=2"], ROOT)
        yield Job("scripts/simulate 1 --crowd=200", [str(SIMULATOR), "1", "--crowd=200"], ROOT)

    return Job("build the simulator", ["scripts/simulate", "--build"], ROOT, followers)


class EarlierRelease:
    """Holds back the tests that need its program, until that is built."""

    def __init__(self) -> None:
        self.is_built = False
        self.waiting: list[Job] = []

    def build(self) -> Job:
        def followers(_output: str) -> list[Job]:
            self.is_built = True
            return self.waiting

        command = ["env", "CARGO_BUILD_JOBS=8", "scripts/build-release", EARLIER]
        return Job("build the earlier release", command, ROOT, followers)

    def admit(self, jobs: list[Job]) -> list[Job]:
        """Returns those that can start now."""
        if self.is_built:
            return jobs
        self.waiting += jobs
        return []


def collect_pytests(arguments: list[str], scratch: Path, earlier: EarlierRelease) -> Job:
    pytest = [sys.executable, "-m", "pytest", "-q", "-rfEsx", "--durations=0", "--durations-min=5", *arguments]

    def listed(listing: str, prefix: str) -> Iterator[Job]:
        for name in (line.removeprefix(prefix) for line in listing.splitlines() if line.startswith(prefix)):
            own = [name.split("::")[0], f"--job={name}", f"--basetemp={tempfile.mkdtemp(dir=scratch)}"]
            yield Job(name, [*pytest, *own], ROOT)

    def followers(listing: str) -> list[Job]:
        return [*listed(listing, LISTED), *earlier.admit(list(listed(listing, LISTED_FOR_UPGRADES)))]

    return Job("collect pytest's tests", [*pytest, "tests", "--collect-only", "--list-jobs"], ROOT, followers)


def build_program(profile: str, then: list[Job]) -> Job:
    def followers(_output: str) -> list[Job]:
        PROGRAM.parent.mkdir(exist_ok=True)
        PROGRAM.unlink(missing_ok=True)
        shutil.copy(ROOT / "target" / profile / "cholla", PROGRAM)
        return then

    return Job("build the program", cargo("build", f"--profile={profile}"), ROOT, followers)
