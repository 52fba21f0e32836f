# UNTESTED: no pod has run from it. See ../README.md.
# The workers. A pod hands its partitions over when it is stopped. Scale by ../update-pods, which removes pods only while all are ready.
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
  podManagementPolicy: Parallel # A cold start waits for all workers.
  updateStrategy: {type: OnDelete} # A rolling update would stop a worker while another is down. Use ../update-pods.
  selector:
    matchLabels: {app: baton, role: worker}
  template:
    metadata:
      labels: {app: baton, role: worker}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 600 # It drains for 10 s, and then the others fetch its partitions.
      affinity:
        podAntiAffinity: # A partition's owner and its standby must not fail together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: baton, role: worker}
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
            - --expect-workers=4 # The fewest that you ever run. Scaling leaves it alone, so that no other pod is replaced.
            - --call-token-file=/tokens/call
            - --admin-token-file=/tokens/admin
            - --monitor-token-file=/tokens/monitor
            - --peer-cert=/peers/tls.crt
            - --peer-key=/peers/tls.key
            - --peer-ca=/peers/ca.crt
          ports:
            - {name: http, containerPort: 8080}
          startupProbe: # The pod is not Ready, so no other is evicted, until it serves and its standbys have caught up.
            httpGet: {path: /startupz, port: http}
            periodSeconds: 2
            failureThreshold: 43200 # A day, since a restart would not make a slow start any faster.
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          resources: # No CPU limit: one throttled worker holds up every snapshot, and the requests that need its objects.
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: cache, mountPath: /data}
            - {name: tmp, mountPath: /tmp} # Native libraries are unpacked here.
            - {name: tokens, mountPath: /tokens, readOnly: true}
            - {name: peers, mountPath: /peers, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: tokens, secret: {secretName: baton-tokens}}
        - {name: peers, secret: {secretName: baton-peers}}
  volumeClaimTemplates: # A pod that keeps its disk fetches only what it has missed.
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: baton-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: baton, role: worker}
