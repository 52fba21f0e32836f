package baton.server.worker;

import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.steps.calls.Catalogue;
import baton.steps.program.DeployHistory;
import baton.steps.program.Program;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** The application that runs now, and those before it, which are read from the log on demand. */
final class CodeVersions {
  /**
   * A call may wait in a queue through a deploy or two, so it may have been parsed by older code
   * than that which ran it.
   */
  private static final int READERS_OF_A_POSITION = 3;

  /** Each keeps its application's classes loaded. */
  private static final int MAX_KEPT = 8;

  /** Of more, it is not worth loading each at every start. */
  private static final int MAX_UNRECORDED = 64;

  /** {@code unrecorded}: the ancestors that 0.2.0 replaced, and of which no jar has a history. */
  private record Present(
      Program program, DeployedCode code, List<DeployedCode.Ancestor> unrecorded) {}

  private final Log log;
  private final ProgramLoader programLoader;

  /** Each task in its queue belongs to a request, whose memory HTTP has counted. */
  private final Executor loader =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("code-versions").daemon().factory());

  private final LinkedHashMap<BlobRef, Catalogue> kept = new LinkedHashMap<>(MAX_KEPT, 1, true);
  private volatile Present present;

  /**
   * The logged workflows of the unrecorded ancestors, to which no deploy adds. Null until asked.
   */
  private CompletableFuture<Set<String>> unrecordedWorkflows;

  CodeVersions(Log log, ProgramLoader programLoader) {
    this.log = log;
    this.programLoader = programLoader;
  }

  void changed(Program program, DeployedCode code) {
    int recorded = DeployHistory.fromBytes(program.resource(DeployHistory.RESOURCE)).version();
    present =
        new Present(
            program,
            code,
            code.ancestors().subList(0, Math.max(0, code.ancestors().size() - recorded)));
  }

  /** Null until the code is known. */
  Program program() {
    return present == null ? null : present.program();
  }

  /** Null until it is known. */
  DeployedCode code() {
    return present == null ? null : present.code();
  }

  boolean hasEarlier() {
    return present != null && !present.code().ancestors().isEmpty();
  }

  /** It says yes until it has read those versions from the log. */
  boolean mayHaveLoggedUnrecorded(String workflow) {
    List<DeployedCode.Ancestor> unrecorded = present.unrecorded();
    if (unrecorded.isEmpty() || unrecorded.size() > MAX_UNRECORDED) {
      return !unrecorded.isEmpty();
    }
    CompletableFuture<Set<String>> logged = loggedWorkflowsOf(unrecorded);
    return logged.state() != Future.State.SUCCESS || logged.resultNow().contains(workflow);
  }

  private synchronized CompletableFuture<Set<String>> loggedWorkflowsOf(
      List<DeployedCode.Ancestor> versions) {
    if (unrecordedWorkflows == null || unrecordedWorkflows.isCompletedExceptionally()) {
      unrecordedWorkflows =
          CompletableFuture.supplyAsync(
              () ->
                  versions.stream()
                      .flatMap(
                          version ->
                              DeployHistory.loggedWorkflowsOf(load(version.blobRef())).stream())
                      .collect(Collectors.toSet()),
              loader);
    }
    return unrecordedWorkflows;
  }

  /** Of all the code that may have read the calls at those positions. */
  CompletableFuture<List<Catalogue>> cataloguesAt(List<Long> positions) {
    Present now = present;
    return CompletableFuture.supplyAsync(
        () ->
            positions.stream()
                .flatMap(at -> now.code().lineageAt(at).stream().limit(READERS_OF_A_POSITION))
                .distinct()
                .map(
                    code ->
                        code.equals(now.code().blobRef()) ? now.program().catalogue() : load(code))
                .toList(),
        loader);
  }

  private Catalogue load(BlobRef code) {
    Catalogue catalogue =
        kept.computeIfAbsent(code, _ -> programLoader.load(Blobs.read(log, code)).catalogue());
    if (kept.size() > MAX_KEPT) {
      kept.pollFirstEntry();
    }
    return catalogue;
  }
}
