# A jar of an earlier compiler runs no new call

    mvn -pl tools/cli -am test -Dtest='OutdatedJarsTest,OutdatedCodeTest,CompatibilityTest'

## The problem

The log holds compiled code, so a fix in the compiler did not reach a cluster until somebody deployed. Until then the cluster went on giving the
old wrong answers: `UnmarkedJarsTest` showed an argument that skipped its constructor. And the review had to compare an edit with a jar that
lacked its digests. It did so by outlining compiled bytecode, in 548 lines, which could not see swapped locals in classes built without `-g`.
Each change to the compiler added to both problems.

## The options

| | cost |
| --- | --- |
| Let old jars run on, and teach the review each difference | This was 0.2.1: two known wrong answers, and a branch for every release. |
| Refuse to open a log with an old jar in its tail | A kill just before an upgrade would strand acknowledged calls. |
| Have workers compile again by themselves | Jars of 0.2 carry no input, and a worker has no business running the compiler. |
| Replay and decode only, until the same class files are deployed | One deploy for each upgrade, which `dev` and `cluster up` can do unasked. |

We chose the last. `CompilerVersion` is one number in the jar. The admission queue hands calls back, and no timer or effect is dispatched, so nothing
but the replay runs old code. The digest of the class files was already on every entity class since 0.2.0, so "the same" needs no new record.
If the class files are the same, so is every lambda, hash code and comparator, and the review has nothing to guess.

A jar now carries the class files that the compiler read, and the digest of the whole class path. Compiling that input gives the same bytes, which a test checks.
Carrying the whole class path was rejected, since one unused SDK would pass the limit of 16 MB. The price is that a later compiler which reads
further classes of a dependency needs the class path again. The jar of `examples/kestrel` grew from 129,138 to 154,280 bytes.

## Wrong guesses

- We first meant to have no way round the rule. But class files get lost, a dependency's new version changes their digest, and a
  later compiler may refuse them. The data would then have been locked in. `--edited` sends them through the ordinary review, where missing digests count as changes.
- `/readyz` was going to give 503. A load balancer would then hide every worker from the deploy that mends it, so it gives 200 and says what it waits for.
- The test on a real cluster first restored the whole kept backup, and its replay differed. `baton dev` made that backup, and its aborts hold a stack trace that a worker does not add.
  The digests counted it, so no backup with an abort in its last input could move between `dev` and a cluster. They now leave it out. An old backup does not say who made it,
  so there the message gives the setting that replays it.
