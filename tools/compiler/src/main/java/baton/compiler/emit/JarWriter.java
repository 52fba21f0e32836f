package baton.compiler.emit;

import baton.abi.jar.Jars;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes the classes and resources, as the same bytes whenever and wherever it runs. */
public final class JarWriter {
  private JarWriter() {}

  /** Returns null if it has added to the feedback a dependency's class that is too large to use. */
  public static byte[] write(
      Application application, Map<String, byte[]> resources, InitialiserFeedback feedback) {
    int known = feedback.count();
    SortedMap<String, byte[]> entries = new TreeMap<>(resources);
    Diagnostics diagnostics = new Diagnostics();
    Locations locations = new Locations(application);
    for (ClassNode type : application.classes()) {
      Diagnostic tooLarge = null;
      try {
        entries.put(type.name + ".class", classFile(type, application.hierarchy()));
      } catch (MethodTooLargeException e) {
        String name = Names.written(e.getMethodName());
        MethodNode compiled =
            application
                .hierarchy()
                .resolveMethod(type.name, e.getMethodName(), e.getDescriptor())
                .node();
        MethodNode written = new MethodNode(compiled.access, name, compiled.desc, null, null);
        written.instructions = compiled.instructions;
        Method method = new Method(type, written);
        String what = "%s is over the JVM's limit of 64 KB once it is compiled: it takes %d KB";
        tooLarge =
            new Diagnostic(
                Rule.CANNOT_SPLIT,
                locations.of(method),
                what.formatted(method, Math.ceilDiv(e.getCodeSize(), 1024)));
      } catch (ClassTooLargeException e) {
        String what =
            "%s is over the JVM's limit of 65535 constants once it is compiled: its methods need %d";
        tooLarge =
            new Diagnostic(
                    Rule.CANNOT_SPLIT,
                    locations.of(type),
                    what.formatted(Names.simple(type.name), e.getConstantPoolCount()))
                .withFix("Move some of its methods into another class.");
      }
      if (tooLarge != null) {
        diagnostics.add(tooLarge);
        if (application.isDependency(type)) {
          feedback.addFailure(type.name, tooLarge.what());
        }
      }
    }
    if (feedback.count() > known) {
      return null;
    }
    diagnostics.throwIfAny();
    return Jars.of(entries);
  }

  private static byte[] classFile(ClassNode type, Hierarchy hierarchy) {
    ClassWriter writer =
        new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
          @Override
          protected String getCommonSuperClass(String first, String second) {
            return hierarchy.commonSuperclass(first, second);
          }
        };
    writer.setComputeLimits(Integer.MAX_VALUE, Long.MAX_VALUE);
    type.methods.forEach(WideJumps::insert);
    type.accept(writer);
    return writer.toByteArray();
  }
}
