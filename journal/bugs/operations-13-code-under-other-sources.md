# operations-13: `dev` kept code under the fingerprint of other sources

**How it showed.** A file changed as `dev` began to compile, and changed back. The passing version was served, after a restart too.

**Cause.** The compiler read the files again after the fingerprint was taken.

**Fix.** A compilation counts only if no file was written during it, and is otherwise repeated. `dev` compares the sources with those of the jar that
it deployed.

**Test.** `CompiledApplicationTest`.

**A variant.** A source that appeared and vanished during the compilation left no stamp. The folders of the sources now count too.

**Another.** On a busy machine `dev` stayed on the passing version: it had compiled the next while that one's deploy was under way, and the worker refused the second deploy.
An edit now waits for the deploy before it. And a failed compilation is repeated after any write, since it may have read an edit that was then undone. The test is `ReloaderTest`.
