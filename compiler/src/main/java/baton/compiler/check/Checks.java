package baton.compiler.check;

import baton.compiler.application.Application;
import baton.compiler.check.reach.Findings;
import baton.compiler.check.reach.Reach;
import baton.compiler.check.sharing.SharingCheck;
import baton.compiler.check.statics.InitialiserCycles;
import baton.compiler.check.statics.InitialiserWrites;
import baton.compiler.check.statics.Initialisers;
import baton.compiler.check.statics.StaticsCheck;
import baton.compiler.diagnostics.Diagnostics;

/** The first stage. It runs on the classes as javac wrote them. */
public final class Checks {
  private Checks() {}

  /** Reports every error. Refused code that no request can reach is taken out instead. */
  public static void run(Application application, Diagnostics diagnostics) {
    Reach reach = new Reach(application);
    Findings findings = new Findings(application, reach, diagnostics);
    new WorkflowCheck(application, findings).run();
    new EntityCheck(application, findings).run();
    new LibraryCheck(application, findings).run();
    new SubclassCheck(application, reach, findings).run();
    Initialisers initialisers = new Initialisers(application.hierarchy());
    InitialiserWrites writes = new InitialiserWrites(application, initialisers, reach, findings);
    new StaticsCheck(application, reach, writes, findings).run();
    new InitialiserCycles(application, initialisers, findings).run();
    new IdentityCheck(application, findings).run();
    new SharingCheck(application, reach, writes, findings).run();
    DeadCode.disarm(application, reach, findings.refusedButUnreachable());
  }
}
