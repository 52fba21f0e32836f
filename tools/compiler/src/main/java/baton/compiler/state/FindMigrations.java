package baton.compiler.state;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.digests.EnumSwitch;
import baton.compiler.runs.WaitingCode;
import baton.review.upgrade.DeclaredMigration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;

/** Describes an application's migrations of stored objects, before any stage has rewritten them. */
public final class FindMigrations {
  private FindMigrations() {}

  public static List<DeclaredMigration> of(Application application) {
    return application.classes().stream()
        .flatMap(type -> MigrationMarks.allOf(type).stream())
        .map(migration -> describe(migration, application))
        .toList();
  }

  private static DeclaredMigration describe(Method migration, Application application) {
    MigrationReach reach = new MigrationReach(application, migration);
    List<String> taken = MigrationMarks.fieldsTakenBy(migration, application.hierarchy());
    List<Method> methods =
        WaitingCode.of(migration, application).allMethods().stream()
            .filter(method -> !EnumSwitch.holdsTables(method.owner()))
            .toList();
    MigrationOutline outline = new MigrationOutline(application.hierarchy());
    methods.forEach(method -> outline.add(bodyOf(method, application)));
    return new DeclaredMigration(
        Names.binary(migration.owner().name),
        MigrationMarks.numberOf(migration),
        migration.node().name + taken,
        digestOf(methods, taken, application),
        outline.steps(),
        reach.computes(),
        reach.namesOfUsedFields());
  }

  /** It covers the lambdas too, and leaves out what renaming or an edit elsewhere changes. */
  private static long digestOf(List<Method> methods, List<String> taken, Application application) {
    Map<String, String> names = new HashMap<>();
    methods.forEach(each -> names.put(WaitingCode.keyOf(each), "m" + names.size()));
    application.classPath().own().forEach(name -> names.put(name, "c"));
    ClassWriter writer = new ClassWriter(0);
    ClassVisitor out = new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, names));
    for (Method method : methods) {
      out.visit(Opcodes.V21, 0, method.owner().name, null, Hierarchy.OBJECT, null);
      MethodVisitor code = out.visitMethod(0, method.node().name, method.node().desc, null, null);
      method.node().instructions.resetLabels();
      method.node().tryCatchBlocks.forEach(block -> block.accept(code));
      bodyOf(method, application).forEach(instruction -> instruction.accept(code));
      method.node().instructions.resetLabels();
    }
    out.visitSource(null, taken.toString());
    return UUID.nameUUIDFromBytes(writer.toByteArray()).getMostSignificantBits();
  }

  /** Without lines, and without the initialisers that a constructor has from other lines. */
  private static List<AbstractInsnNode> bodyOf(Method method, Application application) {
    List<LineNumberNode> lines = Instructions.of(method.node(), LineNumberNode.class);
    List<AbstractInsnNode> body = new ArrayList<>();
    boolean isInside = true;
    for (AbstractInsnNode instruction : method.node().instructions) {
      if (instruction instanceof LineNumberNode mark) {
        isInside =
            !method.isConstructor()
                || (mark.line >= lines.getFirst().line && mark.line <= lines.getLast().line);
      } else if (isInside || instruction instanceof LabelNode) {
        body.addAll(EnumSwitch.byConstants(instruction, application::find));
      }
    }
    return body;
  }
}
