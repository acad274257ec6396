"""The web page, in headless Chromium against a running cluster."""

import datetime
import shutil

import pytest
from cluster import Cluster, wait_until
from samples import POINT, SLOW, sites
from selenium import webdriver

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs Chromium and its driver")

COLOURS = """
const {width, height} = tiles, pixels = tiles.getContext("2d").getImageData(0, 0, width, height).data;
return [...new Set(new Uint32Array(pixels.buffer))].filter((pixel) => pixel).length;
"""


def chromium():
    options = webdriver.ChromeOptions()
    flags = ["headless", "no-sandbox", "disable-dev-shm-usage", "no-proxy-server", "disable-background-networking"]
    for flag in [*flags, "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "window-size=1320,1100"]:
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


@pytest.fixture(scope="module")
def browser():
    with chromium() as running:
        yield running


def sign_in(browser, url, token):
    browser.get(url)
    browser.execute_script("sessionStorage.clear()")
    browser.get_log("browser")
    browser.get(url)
    browser.find_element("id", "token").send_keys(token + "\n")


def text(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0]).innerText", selector)


def await_text(browser, selector, wanted):
    wait_until(lambda: wanted in text(browser, selector), f"{wanted!r} in {selector}")


def test_a_token_opens_its_own_work_only(browser, cluster):
    name = "<b>ann</b>"
    token = cluster.request("POST", "/v1/tokens", {"name": name})
    cluster.new_fit(cluster.upload(sites(10)))
    dataset = cluster.request("POST", "/v1/datasets", sites(10), token=token["token"])["id"]
    cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token["token"])

    sign_in(browser, cluster.urls[1], "a guess")
    await_text(browser, "#trouble", "unknown or revoked")
    assert not browser.find_element("tag name", "main").is_displayed()

    sign_in(browser, cluster.urls[1], token["token"])
    await_text(browser, "#fits", name)
    assert "operator" not in text(browser, "#fits")
    cluster.request("DELETE", f"/v1/tokens/{token['id']}")
    wait_until(lambda: name not in browser.page_source and "Your token" in text(browser, "body"), "the form")


def test_a_fit_is_seen_to_converge(browser, cluster):
    sign_in(browser, cluster.urls[2], cluster.token)
    fit = cluster.new_fit(cluster.upload(sites(200)), optimize={"fixed": {"smoothness": 1.5}})
    done = cluster.request("GET", f"/v1/fits/{fit}?wait=80")
    await_text(browser, "#fit-title", f"fit {fit} of operator, after {done['ended']} evaluation")
    await_text(browser, "#estimate", f"{done['loglik']:.3f}")
    saved = cluster.request("GET", f"/v1/fits/{fit}/history").count(",saved,")
    assert len(browser.find_elements("css selector", "#convergence circle")) == saved
    # The page's own policy makes an error of any outside asset.
    assert browser.get_log("browser") == []


def test_fits_are_told_apart_and_their_maps_are_offered(browser, cluster, tmp_path):
    browser.set_window_size(1300, 1100)
    browser.execute_cdp_cmd("Page.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    token = cluster.request("POST", "/v1/tokens", {"name": "cleo"})["token"]
    dataset, name = cluster.request("POST", "/v1/datasets", sites(200), token=token)["id"], "<b>no2</b> " * 30
    search = {"name": name, "fixed": {"smoothness": 1.5}, "mean": {"covariates": ["x"]}}
    cluster.request("POST", "/v1/fits", {"dataset": dataset, "optimize": search}, token=token)
    fit = cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token)["id"]
    cluster.request("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT, "predict_at": dataset}, token=token)
    sign_in(browser, cluster.urls[0], token)
    for shown in name[:199], "200 rows", "matern, x", str(datetime.date.today().year):
        await_text(browser, "#fits", shown)
    assert browser.execute_script("return fits.offsetWidth <= fits.parentNode.clientWidth")
    await_text(browser, "#maps", "Download CSV")
    browser.execute_script("document.querySelector('#maps button').click()")
    wait_until((path := tmp_path / f"map-{fit}-0.csv").exists, "the download")
    wait_until(lambda: len(path.read_text().splitlines()) == 201, "a row for each site")


def test_a_deleted_fit_leaves_the_page(browser, cluster):
    token = cluster.request("POST", "/v1/tokens", {"name": "bea"})["token"]
    dataset = cluster.request("POST", "/v1/datasets", sites(10), token=token)["id"]
    fit = cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token)["id"]
    sign_in(browser, cluster.urls[0], token)
    await_text(browser, "#fit-title", f"fit {fit} of bea")
    cluster.request("DELETE", f"/v1/fits/{fit}", token=token)
    await_text(browser, "#fits", "no fits")
    wait_until(lambda: text(browser, "#fit-title") == text(browser, "#trouble") == "", "an empty chart, and no complaint")
    assert not browser.find_element("id", "export").is_displayed()


def test_a_fit_that_is_deleted_once_it_is_listed_is_no_trouble(browser, cluster):
    sign_in(browser, cluster.urls[0], cluster.token)
    # As for a prediction's fit, the lists have one that is gone when the page asks for it.
    browser.execute_script("""
        const gone = { id: "999999", fit: "999999", seq: 1, n: 1, nodes: 1, owner: "", dataset: "", state: "running", ended: 0, evaluations: 1 };
        const real = fetch, trouble = document.getElementById("trouble");
        Object.assign(window, { lists: { fits: 0, runs: 0 }, troubles: [] });
        new MutationObserver(() => trouble.textContent && troubles.push(trouble.textContent)).observe(trouble, { childList: true });
        window.fetch = async (path, options) => {
            const name = path.slice("v1/".length), response = await real(path, options);
            return name in lists ? (lists[name]++, Response.json({ ...(await response.json()), [name]: [gone] })) : response;
        };
    """)
    wait_until(lambda: min(browser.execute_script("return lists").values()) >= 3, "three looks at each list")
    assert browser.execute_script("return troubles") == []


def test_a_multiscale_map_is_said_to_be_of_the_coarse_matrix(browser, cluster):
    sign_in(browser, cluster.urls[0], cluster.token)
    fit = cluster.new_fit(cluster.upload(sites(30_000)))
    for step in range(40):
        cluster.submit(fit, POINT | {"variance": 1 + step / 100})
    await_text(browser, "#run-note", "only the coarse matrix")
    assert "multiscale" in text(browser, "#runs")
    cluster.request("POST", f"/v1/fits/{fit}/cancel")


def test_the_tile_map_advances_and_a_lost_node_shows(browser, tmp_path):
    with Cluster(3, tmp_path) as cluster:
        sign_in(browser, cluster.urls[0], cluster.token)
        await_text(browser, "#figures", "3 of 3")
        fit = cluster.new_fit(cluster.upload(sites(12_000)))
        seq = cluster.submit(fit, POINT, nodes=3, **SLOW)

        def finished():
            rows = cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}/tiles", node=1)["rows"]
            assert [len(row) for row in rows] in ([], list(range(1, 97)))
            assert set("".join(rows)) <= set("d0.")
            return "".join(rows).count("d")

        first = wait_until(finished, "a finished tile")
        await_text(browser, "#run-title", f"fit {fit}, evaluation {seq}, on 3 nodes")
        wait_until(lambda: browser.execute_script(COLOURS) >= 2, "finished and unfinished tiles on the canvas")
        wait_until(lambda: finished() > first, "more finished tiles")
        assert "12,000" in text(browser, "#runs") and "cholesky" in text(browser, "#runs")
        assert "whole Cholesky factor" in text(browser, "#run-note")
        cluster.request("POST", f"/v1/fits/{fit}/cancel")
        await_text(browser, "#runs", "Nothing is running")

        cluster.kill(2)
        await_text(browser, "#nodes-title", "1 node lost")
        cluster.kill(0)
        await_text(browser, "#trouble", "does not answer")


def test_the_address_that_a_fit_prints_signs_in_and_shows_that_fit(browser, cluster):
    dataset = cluster.upload(sites(20))
    wanted, _ = cluster.new_fit(dataset), cluster.new_fit(dataset)
    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit={wanted}&token={cluster.token}")
    chosen = "return document.querySelector('[aria-current] td')?.innerText"
    wait_until(lambda: browser.execute_script(chosen) == wanted, "the fit to be chosen")
    assert cluster.token not in browser.current_url
