"""After a restore from a backup that is older than a Python model, that model and its fits raise `NotFound` for good, though they hold
all their data. R's go on. A right model uploads its data again (P85).
"""

import shutil
import tempfile
import warnings
from pathlib import Path

import cholla
from _maps_common import PARAMETERS, Dense, Findings, sites, survey
from cluster import Cluster, printed
from verdict import verdict

warnings.simplefilter("ignore")
new, findings = sites(5, 2), Findings()
USES = {
    "loglik": lambda model, right: findings.loglik("loglik", model.loglik(PARAMETERS), right.loglik),
    "evaluate": lambda model, right: findings.loglik("evaluate", model.evaluate(PARAMETERS).loglik, right.loglik),
    "fit": lambda model, right: findings.loglik("fit", model.fit(fixed=PARAMETERS).loglik, right.loglik),
    "predict": lambda model, right: findings.means("predict", model.predict(PARAMETERS, new).mean, right.predict(new)[0]),
    "validate": lambda model, right: findings.means("validate", model.validate(PARAMETERS).rows.value, right.table.value),
}
with tempfile.TemporaryDirectory() as folder:
    home, backup = Path(folder, "cluster"), Path(folder, "backup")
    with Cluster(1, home) as running:
        urls, token = running.urls, running.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        printed("backup", backup, "--server", urls[0], env={"CHOLLA_TOKEN": running.token})
        models = [cholla.Model(survey(100 + nth), cluster=cholla.Cluster(urls, token)) for nth in range(len(USES))]
        models[0].loglik(PARAMETERS)
    shutil.rmtree(running.nodes[0]["data"])
    printed("restore", backup, "--dir", home, "--nodes", 1)
    with Cluster(1, home) as running:
        assert running.urls == urls, "the restored cluster is to have the former addresses"
        token = running.request("POST", "/v1/tokens", {"name": "ann", "inherit": True})["token"]
        for model, (name, use) in zip(models, USES.items()):
            model.cluster._token = token
            try:
                use(model, Dense(survey(model.n)))
            except cholla.NotFound as error:
                findings.note(True, f"{name}: {error}")
verdict(findings.is_bug, findings.seen)
