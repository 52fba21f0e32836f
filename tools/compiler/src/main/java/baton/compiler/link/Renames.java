package baton.compiler.link;

import static org.objectweb.asm.Opcodes.ASM9;

import baton.compiler.application.Application;
import baton.compiler.application.KotlinSignatures;
import baton.compiler.application.Method;
import baton.compiler.code.OldNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Gives earlier code the names of the next version, as far as a deploy knows them: by {@code
 * Renamed}, and for an entity by its simple name.
 */
final class Renames extends Remapper {
  private final Application old;
  private final Application next;
  private final Map<String, String> classes = new HashMap<>();

  Renames(Application old, Application next) {
    super(ASM9);
    this.old = old;
    this.next = next;
    Map<String, String> entities = new HashMap<>();
    for (ClassNode type : next.classes()) {
      OldNames.in(type.visibleAnnotations)
          .forEach(name -> classes.put(name.replace('.', '/'), type.name));
      if (next.hierarchy().isEntity(type.name)) {
        entities.put(Application.simpleName(type), type.name);
      }
    }
    for (ClassNode type : old.classes()) {
      if (old.hierarchy().isEntity(type.name)
          && entities.get(Application.simpleName(type)) instanceof String moved) {
        classes.putIfAbsent(type.name, moved);
      }
    }
    classes.keySet().removeIf(next::contains);
  }

  @Override
  public String map(String name) {
    return classes.getOrDefault(name, name);
  }

  @Override
  public String mapFieldName(String owner, String name, String descriptor) {
    List<FieldNode> fields =
        next.hierarchy().superclasses(map(owner)).stream()
            .flatMap(type -> type.fields.stream())
            .toList();
    return fields.stream()
        .filter(field -> OldNames.in(field.visibleAnnotations).contains(name))
        .filter(_ -> fields.stream().noneMatch(field -> field.name.equals(name)))
        .map(field -> field.name)
        .findFirst()
        .orElse(name);
  }

  @Override
  public String mapRecordComponentName(String owner, String name, String descriptor) {
    return mapFieldName(owner, name, descriptor);
  }

  /** An accessor is renamed with its record's component, or with Kotlin's property. */
  @Override
  public String mapMethodName(String owner, String name, String descriptor) {
    if (name.matches("[gs]et\\p{Lu}.*")
        && old.hierarchy().resolveMethod(owner, name, descriptor) instanceof Method was
        && KotlinSignatures.isAccessor(was)
        && next.hierarchy().resolveMethod(map(owner), name, mapMethodDesc(descriptor)) == null) {
      String property =
          mapFieldName(
              owner, Character.toLowerCase(name.charAt(3)) + name.substring(4), descriptor);
      return name.substring(0, 3)
          + Character.toUpperCase(property.charAt(0))
          + property.substring(1);
    }
    boolean isAccessor =
        descriptor.startsWith("()")
            && old.find(owner) instanceof ClassNode type
            && type.recordComponents != null
            && type.recordComponents.stream().anyMatch(component -> component.name.equals(name));
    return isAccessor ? mapFieldName(owner, name, descriptor) : name;
  }
}
