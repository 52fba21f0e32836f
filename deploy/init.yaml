# UNTESTED: never applied to a cluster. See README.md.
# Begins a new cluster in the empty log. Run it once, by hand. Whatever applied it at every start would also begin a new
# cluster in a log that had lost its volumes.
apiVersion: v1
kind: Pod
metadata:
  name: baton-init
  labels: {app: baton, role: init}
spec:
  restartPolicy: Never
  securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
  automountServiceAccountToken: false
  containers:
    - name: init
      image: baton
      imagePullPolicy: IfNotPresent
      securityContext:
        readOnlyRootFilesystem: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      args:
        - init
        - /app/app.jar
        - --log=baton-log-0.baton-log:9092,baton-log-1.baton-log:9092,baton-log-2.baton-log:9092
        - --peer-cert=/peers/tls.crt
        - --peer-key=/peers/tls.key
        - --peer-ca=/peers/ca.crt
      volumeMounts:
        - {name: tmp, mountPath: /tmp}
        - {name: app, mountPath: /app, readOnly: true}
        - {name: peers, mountPath: /peers, readOnly: true}
  volumes:
    - {name: tmp, emptyDir: {}}
    - {name: app, configMap: {name: baton-app}}
    - {name: peers, secret: {secretName: baton-peers}}
