"""The first seeds of the search among terms."""

import pytest
from terms.search import finds


@pytest.mark.parametrize("first", range(0, 90, 30))
def test_a_term_means_the_same_in_every_role_client_and_use(cluster, r_library, monkeypatch, first):
    monkeypatch.setenv("CHOLLA_SERVER", cluster.urls[0])
    monkeypatch.setenv("CHOLLA_TOKEN", cluster.token)
    assert list(finds(range(first, first + 30))) == []
