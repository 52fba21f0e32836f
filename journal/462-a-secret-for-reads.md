# A secret for reads too

```sh
sudo verification/known-issues/run.py owners_proxy another_listener
```

[The secret for changes](440-a-secret-for-changes.md) left two leaks at a worker with no token. A proxy of its own user let anybody read the admin routes, and a command gave the secret to a tunnel of that user.
Both came from trusting the user who owns a socket. That says nothing about who is behind it.

| option | verdict |
| --- | --- |
| **Every admin route needs the secret** | Chosen. A bare `curl` of a status breaks, and the console needs a link or a pasted secret. |
| A command signs each request | A tunnel's far end could still pass a signed request on to the local worker, if it can reach that. It needs nonces and a digest of each body. |
| The refusal names the worker's own address, and the command goes there | A tunnel could then steer a deploy to the local worker. |
| **A command sends only an HMAC of the address that it calls** | Chosen. It was already what strangers got, so this only deletes a branch. Through a proxy the command needs `--token-file`. |

`baton dev` prints the console's link only on a terminal, since others may be able to read a file that its output goes to. The secret is in the fragment, which no server or proxy sees.

HTTP no longer asks the kernel who owns a socket. That look-up stays [between nodes](441-both-ends-on-loopback.md).
A worker that cannot write its secret, as on a full disk, now serves no admin read either. `/metrics` and `/readyz` still answer.
