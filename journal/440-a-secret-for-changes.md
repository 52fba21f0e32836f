# A secret for changes, and the owner for reads

```sh
sudo verification/known-issues/run.py test_access
```

A worker with no token admitted whoever the kernel said was its own user. So nginx with its defaults, run by that user, let every user of the host deploy. On macOS all were admitted.
The check also called the worker's own user a stranger, behind a redirected port or on a socket that was bound to `lo`.

A relay sends the same bytes from the same user ID as that user's `curl`. So no rule keeps the relay out and the bare `curl` in, and the question was only how much to break.

| option | breaks, of the outside scripts that held at 0.3.1 | |
| --- | --- | --- |
| the owner alone, as before | none | leaves running code open to a relay |
| a secret for every admin route | about 20, by reading them | also the console and every `curl` of a status |
| **a secret for every `POST`** | 4 | chosen. Reads through the owner's relay stay a known issue, `own-proxy` |
| ask whether the caller's process also listens | unknown | a guess: `nc -l \| nc` passes, and a program with a webhook fails |

## Where the secret is

| place | why not |
| --- | --- |
| one file in the user's home | Services and containers often have no home. It would outlive the process, so whoever took the port of a dead worker would be sent a secret that still works. |
| a file for each port, as Jupyter has | Network namespaces share a home and repeat their ports, and a kill leaves a stale file. |
| **the worker's folder, new at each start** | Chosen. The refusal names the file, so a command needs only the URL. |

Anybody who listens can name a live worker's file. So a command sends the secret itself only to a listener of its own user or root, which may be a proxy. Any other gets an HMAC of the address that was called, which no other worker takes.
One case is left: the owner's proxy, in front of a dead worker's port that a stranger has taken, while another worker of that user lives. Only signing each request would end it.

Commands try without the secret first, and so work at workers of 0.3.1. That costs a refused request for each command. Calls do not pass this code's new branches, and nothing was timed.

**Wrong guess.** The plan was that the secret would end `sock_diag`. It stays, for reads and [between nodes](441-both-ends-on-loopback.md). Its false answer for `lo` was a look-up with interface 0, and an unknown owner is now called unknown.
