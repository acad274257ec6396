"""The commands of deploy/cholla.yaml, among names and addresses that change as Kubernetes' do. It runs no Kubernetes.

Each pod has a new loopback address at every start. A Service is a lasting one, from which connections are passed on.
"""

import contextlib
import itertools
import re
import shutil
import signal
import socket
import subprocess
import threading
from pathlib import Path

import pytest
import yaml
from cluster import BINARY, Cluster, history, metric, wait_until
from ports import free_ports
from samples import POINT, sites

TEXT = (Path(__file__).parents[1] / "deploy/cholla.yaml").read_text()
MANIFEST = {it["kind"]: it for it in yaml.safe_load_all(TEXT)}
STOPSIGNAL = signal.SIGINT if "STOPSIGNAL SIGINT" in TEXT else signal.SIGTERM
NODE = MANIFEST["StatefulSet"]["spec"]["template"]["spec"]["containers"][0]["command"]
INIT = MANIFEST["Pod"]["spec"]["containers"][0]["args"]
PODS = range(6)


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def pour(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def pass_on(caller, address):
    with contextlib.suppress(OSError), caller, socket.create_connection(address) as pod:
        in_background(pour, pod, caller)
        pour(caller, pod)


class Pods(Cluster):
    def __init__(self, directory):
        self.directory, (self.port, self.http_port) = directory, free_ports(2)
        self.fresh = (f"127.75.1.{host}" for host in itertools.count(1))
        self.hosts, self.urls, self.processes = {}, {}, {}

    def __enter__(self):
        self.services = [socket.create_server((f"127.75.0.{pod + 1}", self.port)) for pod in PODS]
        for pod in PODS:
            in_background(self.serve, pod)
        self.publish_names()
        subprocess.run(self.command_of(0, INIT), check=True)
        self.token = (self.directory / "token").read_text().strip()
        return self

    def __exit__(self, *_):
        self.stop(*self.processes, sent=signal.SIGKILL)
        for service in self.services:
            service.shutdown(socket.SHUT_RDWR)
            service.close()

    def serve(self, pod):
        with contextlib.suppress(OSError):
            while True:
                caller, _ = self.services[pod].accept()
                in_background(pass_on, caller, (self.hosts.get(pod, "127.75.2.1"), self.port))

    def publish_names(self):
        lines = [f"127.75.0.{pod + 1} cholla-{pod}-node\n" for pod in PODS]
        (self.directory / "hosts").write_text("".join(lines + [f"{it} cholla-seeds\n" for it in self.hosts.values()]))

    def command_of(self, pod, words):
        here = {"$(POD_IP)": self.hosts.get(pod), "$(POD_NAME)": f"cholla-{pod}", "$(MACHINE)": f"machine-{pod}"}
        here |= {":7400": f":{self.port}", ":7401": f":{self.http_port}", "/data/": f"{self.directory}/{pod}/"}
        here["0.0.0.0"] = self.hosts.get(pod)
        here |= dict.fromkeys(["/keys/", "/made/"], f"{self.directory}/")
        words = [re.sub("|".join(map(re.escape, here)), lambda it: here[it[0]], word) for word in words[1:]]
        names = f'mount --bind {self.directory}/hosts /etc/hosts && RESOLV_MULTI=on exec "$@"'
        return ["unshare", "-m", "sh", "-c", names, "sh", BINARY, *words]

    def run(self, *pods):
        self.hosts |= {pod: next(self.fresh) for pod in pods}
        self.publish_names()
        for pod in pods:
            self.urls[pod] = f"http://{self.hosts[pod]}:{self.http_port}"
            command = self.command_of(pod, [*NODE, "--threads=1", "--memory=512MiB"])
            self.processes[pod] = self._spawn(command, f"{pod}.log")
        for pod in pods:
            self.await_ready(pod)

    def stop(self, *pods, sent=signal.SIGINT):
        for pod in pods:
            self.processes[pod].send_signal(sent)
        statuses = [self.processes.pop(pod).wait() for pod in pods]
        self.hosts = {pod: host for pod, host in self.hosts.items() if pod not in pods}
        self.publish_names()
        return statuses


def test_one_command_line_outlives_every_address_and_every_seed(tmp_path):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("needs the right to make a mount namespace")
    with Pods(tmp_path) as pods:
        pods.run(0, 1, 2)
        fit = pods.new_fit(pods.upload(sites(100)))
        saved = [pods.evaluate(fit, POINT)]
        pods.stop(0, 1, 2)
        shutil.rmtree(tmp_path / "0")
        pods.run(0, 1, 2)
        assert history(pods, fit) == saved

        pods.run(3, 4)
        for pod in range(3):
            ids = {node["url"]: node["id"] for node in pods.request("GET", "/v1/status", node=3)["nodes"]}
            pods.request("POST", f"/v1/nodes/{ids[pods.urls[pod]]}/leave", node=3)
            wait_until(lambda pod=pod: pods.processes[pod].poll() is not None, "the node to leave")
            assert pods.stop(pod) == [0]
        pods.run(5)
        assert history(pods, fit, 5) == saved
        assert pods.evaluate(fit, POINT, 5, nodes=3, tile=16)["state"] == "saved"


def test_scaling_down_hands_over_and_scaling_to_nothing_keeps_the_cluster(tmp_path):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("needs the right to make a mount namespace")
    with Pods(tmp_path) as pods:
        pods.run(0, 1, 2, 3, 4)
        fits = [pods.new_fit(pods.upload(sites(100 + more))) for more in range(10)]
        for pod in 4, 3:
            assert pods.stop(pod, sent=STOPSIGNAL) == [0]
            assert len(pods.request("GET", "/v1/status?usage=false")["nodes"]) == pod
            shutil.rmtree(tmp_path / str(pod))
        assert metric(pods, "cluster_lost_nodes_total") == 0
        pods.stop(0, 1, 2, sent=STOPSIGNAL)
        pods.run(0, 1, 2)
        assert {pods.evaluate(fit, POINT)["state"] for fit in fits} == {"saved"}


def test_a_pod_serves_on_loopback_too_and_announces_its_own_address():
    assert {"--http=0.0.0.0:7401", "--advertise-http=$(POD_IP):7401"} <= set(NODE)
