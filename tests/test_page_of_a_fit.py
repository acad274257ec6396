"""What the web page says of a fit and of its owner's work, held against the shell and the API."""

import csv
import io
import re
import shutil

import cluster as shell
import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, wait_until
from samples import POINT, SLOW, sites
from selenium.webdriver import ActionChains, Keys
from test_page import analyst, await_text, chromium, row_of, sign_in, text

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs Chromium and its driver")


@pytest.fixture(scope="module")
def browser():
    with chromium() as running:
        yield running


def survey(rows=200):
    table, random = pd.read_csv(io.BytesIO(sites(rows))), np.random.default_rng(0)
    return table.assign(height=random.random(rows), raster=random.normal(size=rows), lab=["A", "B"] * (rows // 2))


def show(browser, cluster, fit, token=None):
    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit={fit}&token={token or cluster.token}")
    await_text(browser, "#fit-title", f"fit {fit} of")


def ended(cluster, fit):
    return wait_until(
        lambda: (it := cluster.request("GET", f"/v1/fits/{fit}?wait=20"))["state"] != "running" and it, "it"
    )


def run(cluster, *words):
    return shell.cholla(*words, "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})


def fitted(cluster, table, folder, *flags):
    table.to_csv(folder / "data.csv", index=False)
    return ended(cluster, run(cluster, "fit", folder / "data.csv", *flags, "--detach").stdout.strip())


def test_the_card_has_the_notes_that_the_shell_prints(browser, cluster, tmp_path):
    fit = fitted(cluster, survey(), tmp_path, "--scale", "local(0.2)")
    show(browser, cluster, fit["id"])
    assert fit["notes"] and all(note.lower() in text(browser, "#fit-state").lower() for note in fit["notes"])


def test_the_chart_is_of_log_likelihoods_whatever_the_terms_are_called(browser, cluster):
    name = 'ns(height, "5")1'
    dataset = cluster.upload(survey().rename(columns={"height": name}).to_csv(index=False))
    fit = ended(cluster, cluster.new_fit(dataset, optimize={"scale": [name]}))["id"]
    history = csv.DictReader(io.StringIO(cluster.request("GET", f"/v1/fits/{fit}/history")))
    wanted = [float(row["profile_loglik"]) for row in history if row["profile_loglik"]]
    show(browser, cluster, fit)
    titles = browser.execute_script("return [...convergence.querySelectorAll('title')].map((it) => it.textContent)")
    assert wanted and [float(it.split(": ")[1]) for it in titles] == wanted


def test_a_refusal_names_the_rows_of_the_file(browser, cluster, tmp_path):
    table = survey(100)
    table.loc[[3, 4, 5, 20, 70, 99], "value"] = np.nan
    table.loc[79, ["x", "y"]] = table.loc[49, ["x", "y"]]
    fit = fitted(cluster, table, tmp_path, "--drop-missing", "--fix", "nugget=0")["id"]
    show(browser, cluster, fit)
    for message in text(browser, "#fit-state"), run(cluster, "fits", "follow", fit).stderr:
        assert re.findall(r"data row (\d+)", message) == ["80", "50"], message

    # Python and R do not say which rows they have dropped.
    search = {"fixed": {"nugget": 0}, "data": {"meaning": {"response": ["zinc"]}}}
    fit = ended(cluster, cluster.new_fit(cluster.upload(table.dropna().to_csv(index=False)), optimize=search))["id"]
    show(browser, cluster, fit)
    for message in text(browser, "#fit-state"), run(cluster, "fits", "follow", fit).stderr:
        assert "counted without any that were dropped" in message


def test_the_card_says_which_parameter_is_whose(browser, cluster, tmp_path):
    flags = "--scale height --scale-centre 0.5 --slopes raster,height --knots 0.5 --nugget-by lab".split()
    fit = fitted(cluster, survey(), tmp_path, *flags)["id"]
    show(browser, cluster, fit)
    note = text(browser, "#fit-note")
    assert "The variances hold where height is 0.5." in note and "those of A, B. Those are levels of lab." in note
    assert "slope_variance for raster, slope_variance2 for height, on knots 0.5 apart" in note
    assert "nuggets by kind, slopes, scale" in row_of(browser, fit).get_attribute("textContent")


def test_an_analyst_sees_their_own_counts_and_an_outage_takes_them_back(browser, tmp_path):
    with Cluster(3, tmp_path) as cluster:
        token, (own,) = analyst(cluster, "ann", 1, 200)
        for _ in range(3):
            seq = cluster.request("POST", f"/v1/fits/{own}/evaluations", {"parameters": POINT}, token=token)["seq"]
            cluster.request("GET", f"/v1/fits/{own}/evaluations/{seq}?wait=80", token=token)
        cluster.request("POST", f"/v1/fits/{own}/cancel", token=token)
        slow = cluster.upload(sites(12_000))
        cancelled, busy = cluster.new_fit(slow), cluster.new_fit(slow)
        for fit in [cancelled] * 7 + [busy] * 60:
            cluster.submit(fit, POINT, nodes=3, **SLOW)
        cluster.request("POST", f"/v1/fits/{cancelled}/cancel")
        saved = cluster.request("GET", f"/v1/fits/{cancelled}/history").count(",saved,")
        assert saved < 7

        show(browser, cluster, own, token)
        wait_until(lambda: re.search(r"Queued\s+0\s+and \d+ of other analysts", text(browser, "#figures")), "the queue")
        assert text(browser, "#queue-title") == "0 running, 0 waiting for nodes"
        assert "Saved by all analysts" in text(browser, "#figures")
        await_text(browser, "#fits", "3 of 3")

        show(browser, cluster, cancelled)
        assert f"after {saved} evaluation" in text(browser, "#fit-title")
        assert f"with {7 - saved} more cancelled" in text(browser, "#fit-title")
        await_text(browser, "#fits", f"{saved} of 7")
        await_text(browser, "#runs", busy)

        cluster.kill(1)
        cluster.kill(2)
        await_text(browser, "#trouble", "Too many nodes are down")
        assert "Work waits" in text(browser, "#trouble") and not re.search("quorum|voter", text(browser, "#trouble"))
        await_text(browser, "#runs", "Unknown until the cluster answers")
        assert text(browser, "#queue-title") == ""


def test_a_phone_shows_the_state_and_a_focused_row_is_below_the_header(browser, cluster):
    token, fits = analyst(cluster, "W" * 51, 20, 50)
    seq = cluster.request("POST", f"/v1/fits/{fits[-1]}/evaluations", {"parameters": POINT}, token=token)["seq"]
    cluster.request("GET", f"/v1/fits/{fits[-1]}/evaluations/{seq}?wait=80", token=token)
    sign_in(browser, cluster.urls[0], token)
    browser.execute_script("arguments[0].focus()", row_of(browser, fits[0]))
    gap = """const both = [document.activeElement, fits.rows[0].cells[0]];
        const [row, head] = both.map((it) => it.getBoundingClientRect());
        return row.top - head.bottom"""
    for _ in range(15):
        ActionChains(browser).key_down(Keys.SHIFT).send_keys(Keys.TAB).key_up(Keys.SHIFT).perform()
        assert browser.execute_script(gap) > -1

    phone = {"width": 375, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    try:
        await_text(browser, "#fit-note", "The chart shows")
        assert browser.execute_script("return fits.parentNode.scrollWidth <= fits.parentNode.clientWidth")
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 375
        assert browser.execute_script("return convergence.querySelector('text').getBoundingClientRect().height") >= 10
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
