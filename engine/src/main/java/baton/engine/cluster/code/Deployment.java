package baton.engine.cluster.code;

import baton.engine.cluster.control.Code;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.layout.Tree;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Every;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.wire.Frame;
import baton.engine.cluster.wire.Post;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One request to change the code, at the worker that was asked. It checks the code, logs it, and
 * asks whoever leads until a generation runs it. Generations may come and go meanwhile.
 */
final class Deployment {
  private sealed interface Verdict {}

  private record Accepted(Code code) implements Verdict {}

  private record Refused(String reason) implements Verdict {}

  private final Environment environment;
  private final Post post;
  private final Jobs jobs;
  private final Every reminder;
  private final byte[] bytes;
  private final boolean isStart;
  private final Consumer<Optional<String>> callback;
  private String replacedHash;
  private Code code;
  private boolean done;

  /** {@code isStart}: whether the code is what the cluster has just been started with. */
  Deployment(
      Environment environment,
      Post post,
      byte[] bytes,
      boolean isStart,
      Consumer<Optional<String>> callback) {
    this.environment = environment;
    this.post = post;
    this.bytes = bytes;
    this.isStart = isStart;
    this.callback = callback;
    jobs = new Jobs(environment);
    reminder = new Every(environment);
  }

  boolean isDone() {
    return done;
  }

  /** Call it on each tick in a generation that has got going, with the code that it runs. */
  void tick(Roster roster, byte[] presentBytes, boolean serving) {
    jobs.tick();
    Code present = roster.code();
    if (replacedHash == null) {
      replacedHash = present.hash();
      jobs.insist(_ -> prepare(present, presentBytes), this::prepared);
    } else if (code == null) {
      return;
    } else if (present.hash().equals(code.hash())) {
      if (serving) {
        environment.notice(Notice.DEPLOYED, code.hash());
        finish(Optional.empty());
      }
    } else if (!present.hash().equals(replacedHash)) {
      finish(Optional.of("Another deploy came first."));
    } else if (reminder.isDue(environment.settings.heartbeatMillis)) {
      post.send(
          roster.member(Tree.LEADER), new Frame.Deploy(roster.generation(), replacedHash, code));
    }
  }

  void finish(Optional<String> refusal) {
    done = true;
    jobs.close();
    callback.accept(refusal);
  }

  private void prepared(Verdict verdict) {
    switch (verdict) {
      case Accepted accepted -> code = accepted.code();
      case Refused(String reason) -> finish(Optional.of(reason));
    }
  }

  /** Runs in a job. */
  private Verdict prepare(Code present, byte[] presentBytes) {
    String hash = Library.hashOf(bytes);
    if (hash.equals(present.givenHash())) {
      return new Accepted(present);
    }
    Optional<String> refusal =
        refusalAfter(presentBytes).or(() -> refusalAfterAncestorsOf(present));
    if (refusal.isPresent()) {
      return new Refused(refusal.get());
    }
    byte[] logged = environment.programs.successor(presentBytes, bytes);
    return new Accepted(
        new Code(
            Blobs.write(environment.log, Streams.CODE, logged),
            Code.joinHashes(hash, Library.hashOf(logged)),
            isStart ? hash : present.startHash()));
  }

  /** An object stays as its last writer stored it, however many deploys have come since. */
  private Optional<String> refusalAfterAncestorsOf(Code present) {
    int versionsBack = 1;
    for (Code.Ancestor ancestor : present.ancestors().reversed()) {
      versionsBack++;
      Optional<String> refusal = refusalAfter(Blobs.read(environment.log, ancestor.receipt()));
      if (refusal.isPresent()) {
        return Optional.of(
            "Objects may still be stored as the code of %d versions before this one left them:\n%s"
                .formatted(versionsBack, refusal.get()));
      }
    }
    return Optional.empty();
  }

  private Optional<String> refusalAfter(byte[] earlierBytes) {
    try {
      return environment.programs.refusal(earlierBytes, bytes);
    } catch (RuntimeException e) {
      return Optional.of("The code cannot be loaded: " + e.getMessage());
    }
  }
}
