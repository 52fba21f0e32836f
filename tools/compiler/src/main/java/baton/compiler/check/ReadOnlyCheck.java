package baton.compiler.check;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.diagnostics.Rule;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Refuses the {@link Offences} of read-only workflows. */
final class ReadOnlyCheck {
  private final Application application;
  private final ViolationReporter findings;
  private final Offences offences;

  ReadOnlyCheck(Application application, ViolationReporter findings) {
    this.application = application;
    this.findings = findings;
    offences = new Offences(application, ReadOnlyCheck::useOfALoggedRequest);
  }

  void run() {
    application.workflows().stream().filter(Method::isReadOnlyWorkflow).forEach(this::check);
  }

  private void check(Method workflow) {
    for (AbstractInsnNode instruction : workflow.node().instructions) {
      if (offences.of(instruction) instanceof String offence) {
        findings.declaration(
            Rule.READ_ONLY,
            findings.locate(new CodeLocation(workflow, instruction)),
            "the read-only workflow " + workflow + " " + offence);
      }
    }
  }

  private static String useOfALoggedRequest(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
            && call.owner.equals("baton/Request")
            && !call.name.equals("time")
        ? "uses Request." + call.name + "()"
        : null;
  }
}
