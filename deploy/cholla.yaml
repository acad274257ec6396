# A Cholla cluster on Kubernetes. This file has never been applied to a real one: tests/test_kubernetes.py runs its two
# commands on one machine, with names and addresses that behave as described here.
#
# It needs an image `cholla` with the program on its PATH, a shell, and no STOPSIGNAL of its own.
#
#   kubectl apply -f cholla.yaml
#   kubectl wait --for=condition=Ready pod/cholla-init
#   kubectl create secret generic cholla --from-file=secret=<(kubectl exec cholla-init -- cat /made/secret) \
#       --from-file=token=<(kubectl exec cholla-init -- cat /made/token)
#   kubectl delete pod cholla-init
#
# The nodes wait until that secret exists. Afterwards, remove the pod `cholla-init` from this file.
#
# A pod that is stopped gets SIGTERM, and has 20 s to hand over its work, its vote and its copies. To upgrade, change the
# image, and then delete the pods in turn, as under "Upgrading" in docs/operations.md.
# Scale down by one replica at a time, and keep its volume until `cholla status` says that the cluster can
# lose a node again. To stop the whole cluster, scale to 0 in one step, and later back to the same number.
#
# The ledger knows a voter by its address, and a pod's changes at each start. So each node advertises a Service of its
# own: add one for each further replica, and never delete the Service of a node that has not left.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: cholla}
spec:
  replicas: 3
  serviceName: cholla-seeds
  # No voter is ready until the others are up.
  podManagementPolicy: Parallel
  # Under that policy, a rolling update would stop a pod while another is down, and so take away the quorum.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: cholla}
  template:
    metadata:
      labels: {app: cholla}
    spec:
      # Kubernetes would otherwise set variables that begin with CHOLLA_.
      enableServiceLinks: false
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: cholla}
      containers:
        - name: node
          image: cholla
          command:
            - cholla
            - node
            - --data=/data/cholla
            - --listen=$(POD_IP):7400
            - --advertise=$(POD_NAME)-node:7400
            # `kubectl port-forward` calls at the pod's loopback address.
            - --http=0.0.0.0:7401
            - --advertise-http=$(POD_IP):7401
            - --seeds=cholla-seeds:7400
            - --zone=$(MACHINE)
            - --secret-file=/keys/secret
            - --token-file=/keys/token
            - --log-json
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # The node sizes itself to these.
          resources:
            limits: {cpu: 4, memory: 16Gi}
          readinessProbe:
            httpGet: {path: /v1/ready, port: 7401}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: keys, mountPath: /keys, readOnly: true}
      volumes:
        - {name: keys, secret: {secretName: cholla}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Likewise, no machine is drained of its pod while another pod is not ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: cholla}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cholla}
---
# For clients, at http://cholla:7401.
apiVersion: v1
kind: Service
metadata: {name: cholla}
spec:
  selector: {app: cholla}
  ports: [{port: 7401}]
---
# One name with the present address of every pod.
apiVersion: v1
kind: Service
metadata: {name: cholla-seeds}
spec:
  clusterIP: None
  selector: {app: cholla}
  publishNotReadyAddresses: true
  ports: [{port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: cholla-0-node}
spec:
  selector: {statefulset.kubernetes.io/pod-name: cholla-0}
  publishNotReadyAddresses: true
  ports: [{port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: cholla-1-node}
spec:
  selector: {statefulset.kubernetes.io/pod-name: cholla-1}
  publishNotReadyAddresses: true
  ports: [{port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: cholla-2-node}
spec:
  selector: {statefulset.kubernetes.io/pod-name: cholla-2}
  publishNotReadyAddresses: true
  ports: [{port: 7400}]
---
# Writes the key, the operator's token and the first node's folder, once in the cluster's life.
apiVersion: v1
kind: Pod
metadata: {name: cholla-init}
spec:
  restartPolicy: OnFailure
  terminationGracePeriodSeconds: 1
  # The volume can be attached to one machine only.
  affinity:
    podAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {statefulset.kubernetes.io/pod-name: cholla-0}
  securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400}
  containers:
    - name: init
      image: cholla
      command: [sh, -c, '"$@" && sleep 86400', sh]
      args:
        - cholla
        - init
        - --data=/data/cholla
        - --voters=cholla-0-node:7400,cholla-1-node:7400,cholla-2-node:7400
        - --secret-file=/made/secret
        - --token-file=/made/token
      readinessProbe:
        exec: {command: [test, -s, /made/token]}
      volumeMounts:
        - {name: data, mountPath: /data}
        - {name: made, mountPath: /made}
  volumes:
    - {name: data, persistentVolumeClaim: {claimName: data-cholla-0}}
    - {name: made, emptyDir: {medium: Memory}}
