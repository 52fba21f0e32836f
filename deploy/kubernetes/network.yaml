# UNTESTED: never applied to a cluster. See ../README.md.
# Anyone may reach the HTTP port, where tokens are checked. Only Baton's own pods reach the others.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: baton
spec:
  podSelector:
    matchLabels: {app: baton}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {app: baton}
    - ports:
        - port: 8080
