package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_RECORD;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.UnsignedMarks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InnerClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Drops whatever cannot run, so that no later stage has to understand it. A class stays if
 * something that stays names it. The user's own classes all stay, since stored state may have their
 * instances.
 */
public final class Pruner {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Reachability reach;
  private final Set<String> kept = new HashSet<>();
  private final Deque<ClassNode> open = new ArrayDeque<>();

  private Pruner(Application application, Reachability reach) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.reach = reach;
  }

  public static Reachability prune(Application application, InitialiserFeedback feedback) {
    Reachability reach = new Reachability(application, feedback);
    MarkSerialForms.run(application);
    application.classes().stream()
        .filter(type -> !application.isDependency(type) || reach.isInitialised(type))
        .forEach(new UnsignedMarks(application::find)::mark);
    new Pruner(application, reach).run();
    return reach;
  }

  private void run() {
    application.classes().stream()
        .filter(type -> !application.isDependency(type) || reach.isInitialised(type))
        .forEach(type -> keep(type.name));
    while (!open.isEmpty()) {
      ClassNode type = open.remove();
      trimMethods(type);
      trimFields(type);
      trimClass(type);
      referencesOf(type).forEach(this::keep);
    }
    application.retain(kept);
    application.classes().forEach(this::forgetDropped);
  }

  private void keep(String name) {
    if (application.find(name) instanceof ClassNode type
        && hierarchy.isLoadable(name)
        && kept.add(name)) {
      open.add(type);
    }
  }

  /**
   * Drops the methods that cannot run. One that an instruction names must still link, so its body
   * becomes an abort. So does that of an override in a class of the user's, since an old stored
   * instance would otherwise silently run the inherited method.
   */
  private void trimMethods(ClassNode type) {
    for (MethodNode node : List.copyOf(type.methods)) {
      Method method = new Method(type, node);
      boolean mayOverride =
          !application.isDependency(type)
              && !method.is(ACC_STATIC | ACC_PRIVATE)
              && !method.isConstructor();
      boolean isReached = reach.contains(method);
      if (!isReached
          && (!(reach.isNamed(method) || mayOverride)
              || References.missingFrom(method, hierarchy) != null)) {
        type.methods.remove(node);
        continue;
      }
      if (!isReached && !method.is(ACC_ABSTRACT)) {
        RuntimeRefusals.replaceBody(
            node, method + " was left out, since this version makes no such object");
      }
      node.tryCatchBlocks.removeIf(
          block -> block.type != null && !hierarchy.isLoadable(block.type));
      DeadCode.remove(node);
      node.exceptions.clear();
      node.signature = application.isDependency(type) ? null : ifComplete(node.signature, false);
      node.localVariables = application.isDependency(type) ? null : node.localVariables;
      if (method.hasStaticTwin()) {
        // Without Kotlin's own mark, it would pass for a second workflow.
        node.visibleAnnotations.removeIf(mark -> mark.desc.equals("Lbaton/Workflow;"));
      }
      node.visibleAnnotations = batonsOwn(node.visibleAnnotations);
    }
  }

  private void trimFields(ClassNode type) {
    type.fields.removeIf(
        node -> {
          Field field = new Field(type, node);
          boolean isUsed =
              field.is(ACC_STATIC)
                  ? reach.isInitialised(type)
                  : reach.hasInstances(type) || !application.isDependency(type);
          return !(isUsed || reach.isNamed(field)) || ifComplete(node.desc, true) == null;
        });
    for (FieldNode field : type.fields) {
      field.signature = ifComplete(field.signature, true);
      field.visibleAnnotations = batonsOwn(field.visibleAnnotations);
      field.access &= reach.isInitialised(type) ? ~0 : ~ACC_ENUM;
    }
  }

  /**
   * A dependency's class without instances becomes abstract, so that a deploy sees that it is gone.
   */
  private void trimClass(ClassNode type) {
    type.signature = ifComplete(type.signature, false);
    type.visibleAnnotations = batonsOwn(type.visibleAnnotations);
    type.access &= reach.isInitialised(type) ? ~0 : ~ACC_ENUM;
    if (application.isDependency(type) && !reach.hasInstances(type)) {
      type.access = type.access & ~(ACC_FINAL | ACC_RECORD) | ACC_ABSTRACT;
      type.recordComponents = null;
    }
  }

  private Set<String> referencesOf(ClassNode type) {
    References references = new References().add(type.signature, false);
    type.fields.forEach(field -> references.add(field.desc, true).add(field.signature, true));
    for (MethodNode method : type.methods) {
      references.add(method.desc, false).add(method.signature, false);
      method.instructions.forEach(references::add);
      method.tryCatchBlocks.stream()
          .map(block -> block.type)
          .filter(Objects::nonNull)
          .forEach(references::map);
    }
    // Reflection loads the classes around a nested one, to find its name and to check access.
    Stream.of(
            type.interfaces.stream(),
            Stream.of(type.superName, type.nestHostClass, type.outerClass),
            type.innerClasses.stream()
                .filter(inner -> inner.name.equals(type.name))
                .map(inner -> inner.outerName))
        .flatMap(names -> names)
        .filter(Objects::nonNull)
        .forEach(references::map);
    return references.names();
  }

  private void forgetDropped(ClassNode type) {
    // A nested class may be loadable although the class around it is not.
    type.innerClasses.removeIf(
        inner ->
            hierarchy.find(inner.name) == null
                || (inner.outerName != null && hierarchy.find(inner.outerName) == null));
    if (type.outerClass != null && !kept.contains(type.outerClass)) {
      type.outerClass = null;
      type.innerClasses.removeIf(inner -> inner.name.equals(type.name));
    }
    for (InnerClassNode inner : type.innerClasses) {
      // Reflection takes a nested class's modifiers from here.
      int changed = ACC_ABSTRACT | ACC_FINAL | ACC_ENUM;
      inner.access = inner.access & ~changed | hierarchy.find(inner.name).access & changed;
    }
    type.nestMembers = onlyKept(type.nestMembers);
    type.permittedSubclasses = onlyKept(type.permittedSubclasses);
    if (application.isDependency(type)) {
      type.outerMethod = null;
      type.outerMethodDesc = null;
    }
  }

  private List<String> onlyKept(List<String> names) {
    return names == null
        ? null
        : names.stream().filter(kept::contains).collect(Collectors.toCollection(ArrayList::new));
  }

  /** Null if it names a class that cannot be loaded. */
  private String ifComplete(String signature, boolean isOfField) {
    return new References().add(signature, isOfField).firstMissing(hierarchy) == null
        ? signature
        : null;
  }

  private static List<AnnotationNode> batonsOwn(List<AnnotationNode> annotations) {
    if (annotations != null) {
      annotations.removeIf(annotation -> !annotation.desc.startsWith("Lbaton/"));
    }
    return annotations;
  }
}
