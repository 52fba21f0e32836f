# data-14: commands succeeded although their output was lost

**How it showed.** With a full disk, `baton feed` and `baton list` stopped early and exited with 0.

**Cause.** A `PrintWriter` swallows its errors, and both took that for a reader that had seen enough.

**Fix.** `Launcher` fails any command whose output could not be written.

**Test.** `LostOutputTest`.
