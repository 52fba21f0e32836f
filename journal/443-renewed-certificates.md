# Renewed certificates

```sh
sudo verification/known-issues/run.py renewed
mvn -pl runtime/server -am test -Dtest=WatchedCredentialsTest
```

Certificates were read at the start. A renewed one expired in use with no warning, open connections hid that, and the next death of a log node stopped the cluster. A key of another certificate was accepted, and then every handshake failed.

One thread now polls each set of files, and every TLS context follows what it has accepted. Files count once two polls agree, the key signs for the certificate, its authority is among the trusted, and the dates hold. So half of a renewal changes nothing.

| for Kafka | |
| --- | --- |
| its dynamic settings | They reload a broker's listeners, but no worker's clients, and need a controller that can be reached. |
| new clients with new settings | That leaves the clients inside a broker. |
| **an engine factory around Kafka's own** | Chosen. It serves both, and keeps the operator's ciphers and stores. Settings hold only text, so the files are found again by their names. |

**Wrong dates at the start warn, and do not refuse.** A node's clock may be what is wrong, and the fault tests move clocks by days. A node that waits also takes the renewed files by itself.

The notice is a quarter of the life and at most 30 days. A fixed 14 days would always fire for a certificate of a day, and tools such as cert-manager renew with a third left.

Log nodes serve no metrics, so they only log. A worker could report the certificate that it saw in a handshake, but an open connection would go on showing the old one.
