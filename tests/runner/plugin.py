"""The plug-in that divides pytest's tests into jobs."""

from collections.abc import Container

import pytest

from . import demands

LISTED = "job: "
LISTED_FOR_UPGRADES = "job that needs the earlier release: "


def job_of(item: pytest.Item, declared: Container[str]) -> str:
    """A file is one job, since its tests may share a cluster. A test that is declared or marked is another."""
    if item.nodeid in declared or item.get_closest_marker("own_job"):
        return item.nodeid
    function = item.nodeid.split("[")[0]
    return function if function in declared else function.split("::")[0]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--list-jobs", action="store_true", help="print the names of the jobs")
    parser.addoption("--job", help="run only the tests of this job")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    declared = demands.read()
    if config.getoption("--list-jobs"):
        upgrades = {job_of(item, declared) for item in items if item.get_closest_marker("earlier_release")}
        for name in sorted({job_of(item, declared) for item in items}):
            print(f"\n{LISTED_FOR_UPGRADES if name in upgrades else LISTED}{name}", end="")
        print()
    elif name := config.getoption("--job"):
        items[:] = [item for item in items if job_of(item, declared) == name]
