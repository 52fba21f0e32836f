package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Application;
import baton.compiler.code.Instructions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/**
 * Finds the records whose identity the application never observes, so that they can pass between
 * entities as strings do, without being copied or frozen. Such a record is written out in full
 * wherever it occurs. So one that can contain itself is left out, since a tree of those with shared
 * branches would grow exponentially. So is one with an {@code equals} of its own, which might be
 * false of a copy.
 */
public final class FindValueRecords {
  private static final Pattern CLASS_NAME = Pattern.compile("L([^;<:]+)[;<]");

  private FindValueRecords() {}

  public static Set<String> of(Application application, Set<String> comparedByIdentity) {
    Set<String> free = new TreeSet<>();
    for (ClassNode type : application.classes()) {
      if (isRecord(type)
          && !comparedByIdentity.contains(type.name)
          && !hasOwnEquals(type)
          && !containsItself(application, type)) {
        free.add(type.name);
      }
    }
    return free;
  }

  private static boolean isRecord(ClassNode type) {
    return "java/lang/Record".equals(type.superName);
  }

  /** One that never returns is what pruning leaves in a record that the code never makes. */
  private static boolean hasOwnEquals(ClassNode record) {
    return record.methods.stream()
        .filter(method -> (method.name + method.desc).equals("equals(Ljava/lang/Object;)Z"))
        .filter(method -> Stream.of(method.instructions.toArray()).anyMatch(Instructions::isReturn))
        .anyMatch(
            method ->
                Instructions.of(method, InvokeDynamicInsnNode.class).stream()
                    .noneMatch(site -> site.bsm.getOwner().endsWith("/ObjectMethods")));
  }

  private static boolean containsItself(Application application, ClassNode record) {
    Set<ClassNode> reached = new HashSet<>();
    Deque<ClassNode> waiting = new ArrayDeque<>(List.of(record));
    while (!waiting.isEmpty()) {
      recordsIn(application, waiting.pop()).stream().filter(reached::add).forEach(waiting::add);
    }
    return reached.contains(record);
  }

  private static List<ClassNode> recordsIn(Application application, ClassNode record) {
    List<ClassNode> records = new ArrayList<>();
    for (FieldNode field : record.fields) {
      if ((field.access & ACC_STATIC) == 0) {
        CLASS_NAME
            .matcher(field.signature != null ? field.signature : field.desc)
            .results()
            .flatMap(match -> application.hierarchy().subtypes(match.group(1)).stream())
            .filter(FindValueRecords::isRecord)
            .forEach(records::add);
      }
    }
    return records;
  }
}
