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

  /** Frames join the application late, and name the JDK's collections as its own code did. */
  public void renameIn(List<ClassNode> classes) {
    RenameLibrary.rename(classes, holdsBuilders);
    application.hierarchy().forgetAnswers();
  }

  public void runAfterSplitting() {
    RecordMethods.expand(application);
    QuietExceptions.note(application);
    renameIn(application.classes());
    RedirectCalls.redirect(application);
    StateClasses classes = new StateClasses(application, freeRecords);
    FieldBarriers.insert(classes);
    Codecs.define(classes);
  }
}
