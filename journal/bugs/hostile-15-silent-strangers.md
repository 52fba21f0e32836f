# hostile-15: silent strangers used up a worker's files

**How it showed.** With a limit of 4,096 open files, 4,500 silent connections to the port for peers kept new clients out. They needed no certificate.

**Cause.** Connections that had not said hello were bounded only by their timeout of 20 s.

**Fix.** `UnidentifiedCallers` keeps 1,200 of them. Past that, the address with the most loses its oldest.

**Test.** `PeerTransportTest.silentStrangersAreBoundedAndCostNoFriendItsConnection`.
