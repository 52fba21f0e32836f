# A moved run went back to its old code

**Found by** an independent test of a service through many releases, `releases-2`.

**How it showed.** A run reached a wait while the deploy that moved runs from it was under review. It showed as moved, with a credit of 700. Once the move was deleted, the credit was 0, and the run ended in the code of two releases before.

**Cause.** The review asked for the trial and the sweep only if a moved wait was in use in its snapshot. So the move was made at each decoding, and never stored.

**Fix.** It asks for both whenever the deploy begins to move a wait that was ever stored.

**Test.** `OldMeaningsTest.aMoveFromAWaitThatIsEmptyForNowIsStillTriedAndSwept`.

**Cost.** Such a deploy reads the state twice more, even if no run arrives.
