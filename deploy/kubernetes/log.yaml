# UNTESTED: no pod has run from it. See ../README.md.
# The three log nodes. Their volumes are the only data that cannot be replaced.
apiVersion: v1
kind: Service
metadata:
  name: baton-log
spec:
  clusterIP: None
  publishNotReadyAddresses: true # They must find each other before any is ready.
  selector: {app: baton, role: log}
  ports:
    - {name: kafka, port: 9092}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: baton-log
spec:
  serviceName: baton-log
  replicas: 3
  podManagementPolicy: Parallel # No node is ready before a majority runs.
  updateStrategy: {type: OnDelete} # A rolling update would stop a node while another is down. Use ../update-pods.
  selector:
    matchLabels: {app: baton, role: log}
  template:
    metadata:
      labels: {app: baton, role: log}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60 # It hands over its streams first.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: baton, role: log}
      containers:
        - name: log
          image: baton
          imagePullPolicy: IfNotPresent
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: XDG_STATE_HOME # The pin of the log's ID. On a volume of its own it outlasts the pod.
              value: /tmp
          args:
            - log
            - --address=$(POD).baton-log:9092
            - --log=baton-log-0.baton-log:9092,baton-log-1.baton-log:9092,baton-log-2.baton-log:9092
            - --dir=/data/log
            - --peer-cert=/peers/tls.crt
            - --peer-key=/peers/tls.key
            - --peer-ca=/peers/ca.crt
            - --ready-port=9095
          readinessProbe: # Ready means caught up, so the disruption budget lets the next be evicted.
            httpGet: {path: /readyz, port: 9095}
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp} # Native libraries are unpacked here.
            - {name: peers, mountPath: /peers, readOnly: true}
      volumes:
        - {name: peers, secret: {secretName: baton-peers}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton-log
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton, role: log}
