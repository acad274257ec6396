"""Every stored format has samples, so that test_upgrade.py can show that later releases open it."""

import re
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SOURCE = HERE.parent / "crates/record/src/stored/mod.rs"
FORMAT = int(re.search(r"pub const FORMAT: u32 = (\d+);", SOURCE.read_text())[1])
# The first format with each kind of sample.
SINCE = {"node": 8, "cluster": 8, "backup": 13}
# The early sessions are named by the commits of their releases.
SESSIONS = {16: "3b9f3e80", 17: "555d46dc", 18: "7ef64d60", 19: "1503f7b6", 20: "f8a83122", 21: "2bd36ceb"}


@pytest.mark.parametrize("number", range(8, FORMAT + 1))
def test_a_format_has_its_folders_its_backup_and_a_session(number):
    wanted = [f"old_folders/format-{number}-{kind}.tar.xz" for kind, since in SINCE.items() if number >= since]
    if number >= min(SESSIONS):
        wanted.append(f"old_sessions/{SESSIONS.get(number, f'format-{number}')}.tar.xz")
    if number >= 24:
        wanted.append(f"old_sessions/fits/format-{number}.tar.xz")
    assert [name for name in wanted if not (HERE / name).exists()] == [], "make them by the make.py of their folder"
