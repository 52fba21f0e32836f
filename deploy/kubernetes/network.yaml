# UNTESTED: never applied to a cluster. See ../README.md.
# Anyone may reach a worker's HTTP port, where tokens are checked. Workers reach each other, Kafka's broker port and the status port.
# Only log nodes reach the controllers' port. Whoever can give a pod these labels can write to the log, so keep Baton in
# a namespace of its own.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: baton-worker
spec:
  podSelector:
    matchLabels: {app: baton, role: worker}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {app: baton, role: worker}
    - ports:
        - port: 8080
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: baton-log
spec:
  podSelector:
    matchLabels: {app: baton, role: log}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {app: baton, role: log}
    - from:
        - podSelector:
            matchLabels: {app: baton, role: worker}
        - podSelector:
            matchLabels: {app: baton, role: init}
      ports:
        - port: 9092
        - port: 9094
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: baton-egress # To each other, and to DNS.
spec:
  podSelector:
    matchLabels: {app: baton}
  policyTypes: [Egress]
  egress:
    - to:
        - podSelector:
            matchLabels: {app: baton}
    - ports:
        - {port: 53, protocol: UDP}
        - {port: 53, protocol: TCP}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: baton-worker-egress # Workers post effects and spans. Narrow this to your receivers and your collector.
spec:
  podSelector:
    matchLabels: {app: baton, role: worker}
  policyTypes: [Egress]
  egress:
    - {}
