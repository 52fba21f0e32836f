package baton.compiler.values;

import baton.compiler.application.Application;
import java.util.Set;

/** Runs this package's passes, some before methods are split and the rest after. */
public final class ValuePasses {
  private final Application application;
  private Set<String> freeRecords;
  private boolean holdsBuilders;

  public ValuePasses(Application application) {
    this.application = application;
  }

  /** These must see only the application's own code, with its own types. */
  public void runBeforeSplitting() {
    holdsBuilders = Builders.areHeld(application);
    OfferArguments.insert(application);
    freeRecords = FreeRecords.of(application, CompareIdentities.rewrite(application));
    ArrayBarriers.insert(application);
  }

  public void runAfterSplitting() {
    RecordMethods.expand(application);
    QuietExceptions.note(application);
    RenameLibrary.rename(application.classes(), holdsBuilders);
    application.hierarchy().forgetAnswers();
    RedirectCalls.redirect(application);
    StateClasses classes = new StateClasses(application, freeRecords);
    FieldBarriers.insert(classes);
    Codecs.define(classes);
  }
}
