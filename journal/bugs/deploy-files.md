# The files in `deploy/` contradicted the manual

Found by an independent review, by reading.

| How it showed | Cause | Fix |
|---|---|---|
| An upgrade under systemd or Kubernetes lost each node in turn, and scaling down handed nothing over | Both stopped a node with SIGINT, so that a whole cluster would keep its voters | The unit restarts with SIGTERM, and still stops with SIGINT. Pods get SIGTERM: those that get it together keep their seats |
| The unit did not start on Ubuntu 22.04 | `%d` needs systemd 251 | `${CREDENTIALS_DIRECTORY}`, from 247 |
| `kubectl port-forward` was refused | The API listened on the pod's address only | It listens on all, and announces that one |

**Tests.** `tests/test_manual.py` runs the manual's commands for founding, backup, upgrade, restore and TLS on three machines that are namespaces. A script stands in for systemd there, and obeys the unit's lines.
`tests/test_kubernetes.py` scales down, and to nothing. Neither runs a real systemd or Kubernetes.
