// Signs in, and refreshes each part of the page for as long as it is in view.

import { $, get } from "./common.js";
import { refreshCluster } from "./cluster.js";
import { refreshFits } from "./fits.js";
import { refreshTiles } from "./tiles.js";

const sleep = (seconds) => new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
const troubles = new Map();

/** `refresh` returns the seconds to wait. One that is slow waits longer, to spare a cluster that is struggling. */
async function keepFresh(refresh) {
  for (;;) {
    const started = performance.now();
    let pause = 0.2;
    if (!document.hidden && !document.querySelector("main").hidden) {
      try {
        pause = await refresh();
        troubles.delete(refresh);
      } catch (error) {
        if (error.code === "unauthorized") return signOut();
        if (!error.code) console.warn(error);
        troubles.set(refresh, error.code ? error.message : "This node does not answer. Any other serves the same page.");
        pause = 2;
      }
      $("trouble").textContent = troubles.values().next().value ?? "";
      document.querySelector("main").classList.toggle("stale", troubles.size > 0);
    }
    await sleep(Math.max(pause, (performance.now() - started) / 1000));
  }
}

function signOut() {
  sessionStorage.clear();
  location.reload();
}

function show(signedIn) {
  $("sign-in").hidden = signedIn;
  $("sign-out").hidden = document.querySelector("main").hidden = !signedIn;
}

$("sign-out").onclick = signOut;
$("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  try {
    await get("runs");
    show(true);
  } catch (error) {
    sessionStorage.clear();
    $("trouble").textContent = error.message;
  }
};

// The address that `cholla fit` prints may hold a token, which should not stay in the browser's history.
const asked = new URLSearchParams(location.hash.slice(1));
if (asked.has("token")) {
  sessionStorage.token = asked.get("token");
  asked.delete("token");
  history.replaceState(null, "", `#${asked}`);
}
show("token" in sessionStorage);
[refreshCluster, refreshFits, refreshTiles].forEach(keepFresh);
