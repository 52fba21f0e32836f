# Slips, tunnels, pages and late deploys

```sh
mvn -pl tools/cli -am test -Dtest=HandWrittenFilesTest,ProxiedRequestsTest,TokenlessAccessTest
sudo verification/known-issues/run.py a_proxy_delays
```

Five guards each guessed at what somebody meant, and each had a known case that fooled it. Each is now a rule that fails safe, at the price of an upgrade step.

| the guess | fooled by | the rule | what else was weighed |
| --- | --- | --- | --- |
| a heading looks weaker than the tokens beside it | `prod2` beside `hunter2` | 32 characters or more | 16 would admit `production-eu-west-1`, and need the guess again. The manual's command always made 64 |
| an unknown name is a plug-in's, unless it is two letters from Kafka's | `secure.proto` | it must be declared | a declared prefix would again cover slips |
| a proxy adds a header, or rewrites `Connection` | one that does neither | no `Upgrade: h2c` without a flag | deleting the upgrade would leave the Java client no HTTP/2 in the clear |
| a browser says `Mozilla/` | a page that sets its `User-Agent` | a public name must be listed | listing every name would break Compose and Kubernetes, whose names no page can own |
| a deploy without `replaces` is on time | a proxy that holds it | a switch names what it replaces | requiring it only with a forwarding header is the third guess again. `replaces=any` is the sender's own word |

Without the flag, the Java client speaks HTTP/1.1 in the clear. [Its figures in both](212-http2.md) overlap, and are about a tenth apart at 10,000 calls in flight. They were not measured again. The main job's driver does not use the upgrade.
