package baton.compiler.check;

import baton.compiler.application.Application;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.check.reach.Pruner;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.RuntimeRefusals;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.check.sharing.SharingCheck;
import baton.compiler.check.sharing.StaleReads;
import baton.compiler.check.statics.InitialiserCycles;
import baton.compiler.check.statics.InitialiserWrites;
import baton.compiler.check.statics.Initialisers;
import baton.compiler.check.statics.StaticsCheck;
import baton.compiler.check.statics.UnreadStatics;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.runs.LowerRuns;

/** The first stage. It runs on the classes as javac wrote them. */
public final class Checks {
  private Checks() {}

  /**
   * Reports every error, drops what cannot run, and turns what dependencies may not do into aborts.
   */
  public static void run(Application application, Diagnostics diagnostics) {
    run(
        application,
        LowerRuns.run(application, diagnostics),
        diagnostics,
        new InitialiserFeedback());
  }

  public static Reachability run(
      Application application,
      LowerRuns.Lowered runs,
      Diagnostics diagnostics,
      InitialiserFeedback feedback) {
    RunCheck.run(application, runs.conditions(), diagnostics);
    OptInCheck.run(application, diagnostics);
    RenamedCheck.run(application, diagnostics);
    MigrationCheck.run(application, diagnostics);
    if (diagnostics.errors().isEmpty()) {
      AddHiddenMembers.run(application);
    }
    RuntimeRefusals aborts = new RuntimeRefusals();
    Reachability reach = Pruner.prune(application, feedback);
    ViolationReporter findings = new ViolationReporter(application, reach, diagnostics, aborts);
    new LibraryCheck(application, reach, feedback, findings).run();
    new SubclassCheck(application, reach, findings).run();
    aborts.insert();

    // Nothing after an abort can run, and in a large library that is most of what seemed reachable.
    reach = Pruner.prune(application, feedback);
    findings = new ViolationReporter(application, reach, diagnostics, aborts);
    UnreadStatics.dropWrites(application);
    new WorkflowCheck(application, findings).run();
    new ReadOnlyCheck(application, findings).run();
    new EntityCheck(application, findings).run();
    Initialisers initialisers = new Initialisers(application.hierarchy());
    InitialiserWrites writes = new InitialiserWrites(application, initialisers, reach, findings);
    writes.checkSeen(feedback);
    new StaticsCheck(application, reach, feedback, writes, findings).run();
    new InitialiserCycles(application, initialisers, reach, findings).run();
    new IdentityUseCheck(application, findings).run();
    StringTests.check(application, findings);
    new SharingCheck(application, reach, writes, findings).run();
    new StaleReads(application, findings).run(reach);
    aborts.insert();
    aborts.report(application, reach, diagnostics);
    return reach;
  }
}
