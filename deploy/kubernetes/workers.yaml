# UNTESTED: never applied to a cluster. See ../README.md.
# The workers. Change `replicas` at any time: a pod hands its partitions over when it is stopped.
apiVersion: v1
kind: Service
metadata:
  name: baton # For clients.
spec:
  selector: {app: baton, role: worker}
  ports:
    - {name: http, port: 8080}
---
apiVersion: v1
kind: Service
metadata:
  name: baton-worker # For workers to reach each other.
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: baton, role: worker}
  ports:
    - {name: peers, port: 7000}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: baton-worker
spec:
  serviceName: baton-worker
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: baton, role: worker}
  template:
    metadata:
      labels: {app: baton, role: worker}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: baton
          imagePullPolicy: IfNotPresent
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          args:
            - worker
            - --name=$(POD)
            - --address=$(POD).baton-worker:7000
            - --port=8080
            - --listen=0.0.0.0 # Tokens then cross the pod network in the clear, unless you add --tls-cert.
            - --dir=/data/worker
            - --log=baton-log-0.baton-log:9092,baton-log-1.baton-log:9092,baton-log-2.baton-log:9092
            - --expect-workers=4
            - --call-token-file=/tokens/call
            - --admin-token-file=/tokens/admin
            - --monitor-token-file=/tokens/monitor
            - --peer-cert=/peers/tls.crt
            - --peer-key=/peers/tls.key
            - --peer-ca=/peers/ca.crt
          ports:
            - {name: http, containerPort: 8080}
          startupProbe: # HTTP starts only once the log answers, and has its topic.
            httpGet: {path: /healthz, port: http}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          resources: # No CPU limit: one throttled worker holds up every batch.
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: cache, mountPath: /data}
            - {name: tmp, mountPath: /tmp} # Native libraries are unpacked here.
            - {name: tokens, mountPath: /tokens, readOnly: true}
            - {name: peers, mountPath: /peers, readOnly: true}
      volumes:
        - {name: cache, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: tokens, secret: {secretName: baton-tokens}}
        - {name: peers, secret: {secretName: baton-peers}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton, role: worker}
