"""`cholla up` trusts nothing that another user of the machine could have put in its folder."""

import os
import stat

import pytest
from cluster import Cluster, cholla, free_address

ANOTHER_USER = 65534
TOKEN = "a-token-that-was-there-before"


def refusal_to_start(folder):
    done = cholla("up", "--nodes", 1, "--dir", folder, timeout=60)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to give files away")
@pytest.mark.parametrize("planted", [".", "secret", "token", "token.draft", "node-0"])
def test_what_another_user_owns_is_refused(tmp_path, planted):
    if planted == "node-0":
        (tmp_path / planted).mkdir()
    elif planted != ".":
        (tmp_path / planted).write_text(TOKEN)
    os.chown(tmp_path / planted, ANOTHER_USER, ANOTHER_USER)
    assert "belongs to another user" in refusal_to_start(tmp_path)


def test_a_folder_for_all_users_is_refused_and_left_as_it_is(tmp_path):
    tmp_path.chmod(0o1777)
    assert "all users share it" in refusal_to_start(tmp_path)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o1777


def test_ones_own_folder_and_token_are_closed_to_others(tmp_path):
    (token := tmp_path / "token").write_text(TOKEN)
    token.chmod(0o666)
    tmp_path.chmod(0o777)
    with Cluster(1, tmp_path) as cluster:
        assert cluster.token == TOKEN
        assert [stat.S_IMODE(path.stat().st_mode) for path in (tmp_path, token)] == [0o755, 0o600]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to give files away")
@pytest.mark.parametrize("path", ["theirs/cluster", "their-link/cluster", "own-link/cluster"])
def test_a_way_through_what_another_user_has_put_in_a_shared_folder_is_refused(tmp_path, path):
    """They could swap what is behind it, once that has been examined."""
    shared = tmp_path / "shared"
    (shared / "theirs").mkdir(parents=True)
    shared.chmod(0o1777)
    (shared / "their-link").symlink_to(tmp_path)
    (shared / "own-link").symlink_to("theirs")
    for name in ("theirs", "their-link"):
        os.lchown(shared / name, ANOTHER_USER, ANOTHER_USER)
    assert "belongs to another user" in refusal_to_start(shared / path)
    keys = {"CHOLLA_SECRET": TOKEN, "CHOLLA_TOKEN": TOKEN}
    node = ["node", "--listen", free_address(), "--http", free_address()]
    for command in (node, ["restore", tmp_path, "--token-file", tmp_path / "token"]):
        assert "belongs to another user" in cholla(*command, "--data", shared / path, env=keys, timeout=60).stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to give files away")
def test_a_folder_inside_a_colleagues_is_taken(tmp_path):
    (project := tmp_path / "project").mkdir()
    os.chown(project, ANOTHER_USER, ANOTHER_USER)
    with Cluster(1, project / "cluster"):
        pass
