// Signs in, and refreshes each part of the page for as long as it is in view.

import { $, get } from "./common.js";
import { doubtCluster, refreshCluster } from "./cluster.js";
import { followAddress, refreshFits } from "./fits.js";
import { doubtRuns, refreshTiles } from "./tiles.js";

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
        if (!("token" in sessionStorage)) return;
        if (error.code === "unauthorized") return signOut(error.message);
        if (["no_answer", "unavailable"].includes(error.code)) [doubtCluster, doubtRuns].forEach((doubt) => doubt());
        if (!error.code) console.error(error);
        troubles.set(refresh, error.code ? error.message : "A part of this page could not be drawn. Reload it.");
        pause = 2;
      }
      $("trouble").textContent = troubles.values().next().value ?? "";
      document.querySelector("main").classList.toggle("stale", troubles.size > 0);
    }
    await sleep(Math.max(pause, (performance.now() - started) / 1000));
  }
}

/** Reloading clears the page of this token's work. The form then says `why`. */
function signOut(why) {
  sessionStorage.clear();
  sessionStorage.why = why;
  location.reload();
}

function show(signedIn) {
  $("sign-in").hidden = signedIn;
  $("sign-out").hidden = document.querySelector("main").hidden = !signedIn;
}

$("sign-out").onclick = () => signOut("");
$("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  sessionStorage.token = $("token").value.trim();
  try {
    await get("runs");
    $("trouble").textContent = "";
    show(true);
  } catch (error) {
    sessionStorage.clear();
    $("trouble").textContent = error.message;
  }
};

/** The address that `cholla fit` prints may hold a token, which should not stay in the browser's history. */
function takeTokenFromAddress() {
  const asked = new URLSearchParams(location.hash.slice(1));
  if (!asked.has("token")) return false;
  sessionStorage.token = asked.get("token");
  asked.delete("token");
  history.replaceState(null, "", `#${asked}`);
  return true;
}

addEventListener("hashchange", () => {
  if (takeTokenFromAddress()) location.reload();
  else if ("token" in sessionStorage) followAddress();
});
takeTokenFromAddress();
$("trouble").textContent = sessionStorage.why ?? "";
delete sessionStorage.why;
show("token" in sessionStorage);
[refreshCluster, refreshFits, refreshTiles].forEach(keepFresh);
