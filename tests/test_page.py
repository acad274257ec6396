"""The web page, in headless Chromium against a running cluster."""

import datetime
import re
import shutil

import pytest
from cluster import Cluster, members, printed, wait_until
from samples import POINT, SLOW, sites
from selenium import webdriver
from selenium.webdriver import ActionChains, Keys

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


def chosen(browser):
    return browser.execute_script("return document.querySelector('#fits [aria-current] td')?.innerText")


def analyst(cluster, name, fits, rows=10):
    """Returns a new token, and the ids of so many fits of its own, oldest first."""
    token = cluster.request("POST", "/v1/tokens", {"name": name})["token"]
    dataset = cluster.request("POST", "/v1/datasets", sites(rows), token=token)["id"]
    return token, [cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token)["id"] for _ in range(fits)]


def await_refreshes(browser):
    """Waits until the page has drawn a list of fits that it asked for after this call."""
    browser.execute_script("performance.clearResourceTimings()")
    lists = "return performance.getEntriesByType('resource').filter((it) => it.name.endsWith('/v1/fits')).length"
    wait_until(lambda: browser.execute_script(lists) >= 3, "three lists of fits")


def row_of(browser, fit):
    return wait_until(lambda: browser.find_elements("xpath", f"//table[@id='fits']//tr[td[1]='{fit}']"), f"fit {fit}")[0]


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
        await_text(browser, "#run-title", f"fit {fit}, evaluation {seq + 1}, on 3 nodes")
        wait_until(lambda: browser.execute_script(COLOURS) >= 2, "finished and unfinished tiles on the canvas")
        wait_until(lambda: finished() > first, "more finished tiles")
        assert "12,000" in text(browser, "#runs") and "cholesky" in text(browser, "#runs")
        assert browser.execute_script("return runs.parentNode.scrollWidth <= runs.parentNode.clientWidth")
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
    wait_until(lambda: chosen(browser) == wanted, "the fit to be chosen")
    assert cluster.token not in browser.current_url


def test_a_lost_node_stays_in_view_and_an_outage_is_told_plainly(browser, tmp_path):
    with Cluster(3, tmp_path, flags=["--", "--failure-timeout=2"]) as cluster:
        lost = members(cluster)[cluster.urls[2]]["id"]
        sign_in(browser, cluster.urls[0], cluster.token)
        await_text(browser, "#figures", "3 of 3")
        cluster.kill(2)
        wait_until(lambda: len(members(cluster)) == 2, "the eviction")
        await_refreshes(browser)
        await_text(browser, "#nodes .bad", "lost")
        assert text(browser, "#figures .bad") == "2 of 3"
        assert f"{lost}\tlost\t{cluster.urls[2]}" in text(browser, "#nodes") and "cholla forget" in text(browser, "main")

        printed("forget", lost, "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
        await_text(browser, "#figures", "2 of 2")
        assert lost not in text(browser, "#nodes")

        cluster.kill(1)
        await_text(browser, "#trouble", "Too many nodes are down")
        assert "idempotency" not in text(browser, "#trouble")
        assert " of 2" not in text(browser, "#figures") and not browser.find_elements("css selector", "#nodes .good")
        cluster.kill(0)
        browser.execute_script("sessionStorage.token = ''; document.getElementById('sign-in').hidden = false")
        await_text(browser, "#trouble", "This node does not answer")
        browser.find_element("id", "token").send_keys(cluster.token + "\n")
        wait_until(lambda: browser.execute_script("return sessionStorage.length") == 0, "the attempt to sign in")
        assert "This node does not answer" in text(browser, "#trouble")


def test_a_link_shows_its_fit_however_many_are_newer(browser, cluster):
    token, (oldest, *_, newest) = analyst(cluster, "dora", 201)
    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit={oldest}&token={token}")
    await_text(browser, "#fit-title", f"fit {oldest} of dora")
    assert (chosen(browser), text(browser, "#fits-title")) == (oldest, "201 to 201 of 201")
    browser.find_element("id", "newer").click()
    row_of(browser, newest)
    await_refreshes(browser)
    assert f"fit {oldest} of" in text(browser, "#fit-title") and text(browser, "#fits-title") == "1 to 200 of 201"


def test_no_other_fit_stands_in_for_one_that_is_not_found(browser, cluster):
    foreign = cluster.new_fit(cluster.upload(sites(10)))
    token, (deleted, own) = analyst(cluster, "elsa", 2)
    sign_in(browser, cluster.urls[0], token)
    row_of(browser, deleted).click()
    await_text(browser, "#fit-title", f"fit {deleted} of")
    cluster.request("DELETE", f"/v1/fits/{deleted}", token=token)
    for missing in deleted, foreign, f"{own}/../{own}", "<b>", "9" * 30:
        browser.execute_script("location.hash = `fit=${arguments[0]}`", missing)
        await_text(browser, "#fit-state", f"Fit {missing} was not found")
        assert text(browser, "#fit-title") == text(browser, "#trouble") == "" and not chosen(browser)


def test_the_address_and_the_chosen_fit_follow_each_other(browser, cluster):
    token, (slow, middle, newest) = analyst(cluster, "fay", 3)
    sign_in(browser, cluster.urls[0], token)
    await_text(browser, "#fit-title", f"fit {newest} of")
    browser.get(f"{cluster.urls[0]}/#fit={middle}")
    await_text(browser, "#fit-title", f"fit {middle} of")

    hold_back = """
        const real = fetch, held = new Promise((resolve) => (window.release = resolve));
        window.fetch = async (path, options) => (path === arguments[0] && (await held), real(path, options));
    """
    browser.execute_script(hold_back, f"v1/fits/{slow}")
    row_of(browser, slow).click()
    wait_until(lambda: chosen(browser) == slow, "the click")
    assert browser.current_url.endswith(f"#fit={slow}") and text(browser, "#fit-title") == ""
    row_of(browser, newest).click()
    await_text(browser, "#fit-title", f"fit {newest} of")
    browser.execute_script("""
        const title = document.getElementById("fit-title");
        window.titles = [];
        new MutationObserver(() => titles.push(title.textContent)).observe(title, { childList: true });
        release();
    """)
    await_refreshes(browser)
    assert browser.execute_script("return titles") == []
    browser.back()
    await_text(browser, "#fit-title", f"fit {slow} of")

    other, (others,) = analyst(cluster, "gus", 1)
    browser.get(f"{cluster.urls[0]}/#fit={others}&token={other}")
    wait_until(lambda: f"fit {others} of gus" in browser.page_source, "a link with another token")
    assert other not in browser.current_url


def test_a_fit_that_stopped_short_is_marked(browser, cluster):
    fit = cluster.new_fit(cluster.upload(sites(1500)), optimize={"max_evaluations": 2, "covariance": "anisotropic"})
    assert cluster.request("GET", f"/v1/fits/{fit}?wait=80")["converged"] is False
    cancelled = cluster.new_fit(cluster.upload(sites(200)))
    cluster.evaluate(cancelled, POINT)
    cluster.request("POST", f"/v1/fits/{cancelled}/cancel")
    sign_in(browser, cluster.urls[0], cluster.token)
    for which, word, remark in (fit, "not converged", "not final"), (cancelled, "cancelled", "only the best point"):
        row_of(browser, which).click()
        await_text(browser, "#fit-title", f"fit {which} of")
        assert word in row_of(browser, which).text and not row_of(browser, which).find_elements("class name", "good")
        assert word in text(browser, "#fit-state") and remark in text(browser, "#fit-state")
        assert "range" in text(browser, "#estimate.provisional")


def test_the_form_says_why_a_token_was_turned_down(browser, cluster):
    token = cluster.request("POST", "/v1/tokens", {"name": "hal"})
    sign_in(browser, cluster.urls[0], token["token"])
    await_text(browser, "#fits", "no fits")
    cluster.request("DELETE", f"/v1/tokens/{token['id']}")
    await_text(browser, "body", "Your token")
    await_text(browser, "#trouble", "unknown or revoked")

    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit=1&token=wrong")
    await_text(browser, "#trouble", "unknown or revoked")
    sign_in(browser, cluster.urls[0], f"\u201c{cluster.token}\u201d")
    await_text(browser, "#trouble", "curly quotes")

    sign_in(browser, cluster.urls[0], cluster.token)
    await_text(browser, "#figures", "Running")
    browser.find_element("id", "sign-out").click()
    await_text(browser, "body", "Your token")
    assert text(browser, "#trouble") == ""


def test_the_card_has_what_the_shell_prints(browser, cluster):
    search = {"fixed": {"smoothness": 1.5}, "mean": {"covariates": ["x"], "reml": True}, "intervals": ["range"]}
    search["standard_errors"] = True
    fit = cluster.new_fit(cluster.upload(sites(200)), optimize=search)
    done = cluster.request("GET", f"/v1/fits/{fit}?wait=80")
    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit={fit}&token={cluster.token}")
    await_text(browser, "#fit-state", "converged")
    entries = "return [...document.querySelectorAll('#estimate div')].map((it) => it.innerText.split('\\n'))"
    shown = {name: rest for name, *rest in browser.execute_script(entries)}
    for group in done["coefficients"], done["uncertainty"]:
        for name, estimate, error in zip(group["names"], group["estimates"], group["standard_errors"], strict=True):
            assert float(shown[name][0]) == pytest.approx(estimate, rel=1e-5)
            assert float(shown[name][1].removeprefix("± ")) == pytest.approx(error, rel=1e-2)
    (interval,) = done["intervals"]
    assert shown["range"][-1].startswith(f"95%: {interval['lower']:.6g} to ")
    assert shown["log-likelihood (REML)"] == [f"{done['loglik']:.3f}"] and shown["AIC"] == [f"{done['aic']:.2f}"]
    assert "(REML)" in row_of(browser, fit).text
    first = browser.execute_script("return document.querySelector('#convergence circle title').textContent")
    assert first.startswith("evaluation 1:")


@pytest.mark.parametrize("client", ["shell", "api"])
def test_the_card_says_what_the_estimates_mean(browser, cluster, client, tmp_path):
    rows = sites(200).decode().splitlines()[1:]
    if client == "shell":
        lines = (f"{row},{'AB'[nth % 2]}\n" for nth, row in enumerate(rows))
        (file := tmp_path / "soil.csv").write_text("lon,lat,zinc,lab\n" + "".join(lines))
        flags = ["--value=zinc", "--nugget-by=lab", "--server", cluster.urls[0], "--detach"]
        fit = printed("fit", file, *flags, env={"CHOLLA_TOKEN": cluster.token})["id"]
        wanted = "The model is of zinc. Ranges are in km. The nuggets are, in order, those of A, B."
    else:
        meaning = {"response": ["<b>lead</b>"], "coordinates": ["e", "n"], "metres": 0.3048}
        fit = cluster.new_fit(cluster.upload(sites(200)), optimize={"data": {"meaning": meaning}})
        wanted = "The model is of <b>lead</b>. Ranges are in units of 0.3048 m."
    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit={fit}&token={cluster.token}")
    await_text(browser, "#fit-note", wanted)


def test_a_restricted_fit_is_known_as_one_before_it_is_done(cluster):
    search = {"dataset": cluster.upload(sites(200)), "optimize": {"mean": {"reml": True}}}
    assert cluster.request("POST", "/v1/fits", search)["mean"]["reml"]


def test_a_first_evaluation_shows_its_progress(browser, cluster):
    fit = cluster.new_fit(cluster.upload(sites(12_000)))
    browser.get("about:blank")
    browser.get(f"{cluster.urls[0]}/#fit={fit}&token={cluster.token}")
    await_text(browser, "#fit-title", f"fit {fit} of")
    cluster.submit(fit, POINT, nodes=1, **SLOW)
    wait_until(lambda: re.match(r"Evaluation 1:\s+\d+%", text(browser, "#fit-progress")), "its progress")
    cluster.request("POST", f"/v1/fits/{fit}/cancel")
    wait_until(lambda: text(browser, "#fit-progress") == "", "the end of the progress")


def test_fits_are_chosen_by_keys_and_taps_but_not_by_swipes(browser, cluster):
    token, fits = analyst(cluster, "ida", 20)
    sign_in(browser, cluster.urls[0], token)
    browser.execute_script("arguments[0].focus()", row_of(browser, fits[-1]))
    ActionChains(browser).send_keys(Keys.TAB * 3).perform()
    await_refreshes(browser)
    ActionChains(browser).send_keys(Keys.ENTER).perform()
    await_text(browser, "#fit-title", f"fit {fits[-4]} of")

    def touch(kind, *points):
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": list(points)})

    def place_of(fit):
        where = "arguments[0].scrollIntoView({ block: 'center' }); return arguments[0].getBoundingClientRect()"
        box = browser.execute_script(where, row_of(browser, fit))
        return {"x": box["x"] + 20, "y": box["y"] + box["height"] / 2}

    touch("touchStart", place_of(fits[-2]))
    touch("touchEnd")
    await_text(browser, "#fit-title", f"fit {fits[-2]} of")
    touch("touchStart", start := place_of(fits[-6]))
    for step in range(1, 9):
        touch("touchMove", start | {"y": start["y"] - 10 * step})
    touch("touchEnd")
    await_refreshes(browser)
    assert chosen(browser) == fits[-2]

    # A click counts although the table is refreshed while the button is down.
    place_of(fits[-8])
    ActionChains(browser).click_and_hold(row_of(browser, fits[-8])).perform()
    await_refreshes(browser)
    ActionChains(browser).release().perform()
    await_text(browser, "#fit-title", f"fit {fits[-8]} of")
