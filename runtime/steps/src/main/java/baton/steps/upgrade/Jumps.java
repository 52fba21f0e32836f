package baton.steps.upgrade;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Names the places that one method jumps to, so that a {@link CodeOutline} shows its nesting. */
final class Jumps {
  private final Map<Label, String> names = new HashMap<>();
  private final Set<Label> handlers = new HashSet<>();
  private final Map<Label, List<String>> words = new HashMap<>();

  /** Branches to the places that the compiler has added are passed over. */
  Jumps(CodeModel code, Set<Label> added) {
    for (CodeElement element : code) {
      switch (element) {
        case BranchInstruction branch when !added.contains(branch.target()) ->
            name(branch.target());
        case LookupSwitchInstruction lookup -> lookup.cases().forEach(each -> name(each.target()));
        case TableSwitchInstruction table -> table.cases().forEach(each -> name(each.target()));
        case ExceptionCatch handler -> noteCaught(handler);
        default -> {}
      }
    }
  }

  boolean isNamed(Label target) {
    return names.containsKey(target);
  }

  String nameOf(Label target) {
    return names.get(target);
  }

  List<String> wordsAt(Label place) {
    return words.getOrDefault(place, List.of());
  }

  private void name(Label target) {
    if (!names.containsKey(target)) {
      names.put(target, " @" + names.size());
      add(target, names.get(target));
    }
  }

  /** The compiler's own handlers catch everything. */
  private void noteCaught(ExceptionCatch handler) {
    handler
        .catchType()
        .map(type -> type.asInternalName())
        .filter(name -> !name.equals("java/lang/Throwable"))
        .ifPresent(
            name -> {
              if (handlers.add(handler.handler())) { // Its later ranges only go on from the first.
                add(handler.tryStart(), "try");
              }
              add(handler.handler(), "catch " + name);
            });
  }

  private void add(Label place, String word) {
    List<String> there = words.computeIfAbsent(place, _ -> new ArrayList<>());
    if (!there.contains(word)) {
      there.add(word);
    }
  }
}
