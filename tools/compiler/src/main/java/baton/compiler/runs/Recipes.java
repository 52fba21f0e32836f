package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LDC;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.LeanAnalyzer;
import baton.compiler.code.Types;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.SourceInterpreter;

/** The {@link Recipe} of each operand and local of one method, which must not change meanwhile. */
final class Recipes extends Interpreter<Recipe> {
  /** It knows the size of every instruction's result. */
  private static final SourceInterpreter SIZES = new SourceInterpreter();

  private final Hierarchy hierarchy;
  private final InsnList instructions;
  private final List<LocalVariableNode> variables;
  private final Frame<Recipe>[] frames;

  Recipes(Method method, Hierarchy hierarchy) {
    super(ASM9);
    this.hierarchy = hierarchy;
    instructions = method.node().instructions;
    variables = Objects.requireNonNullElse(method.node().localVariables, List.of());
    try {
      frames =
          new LeanAnalyzer<>(this) {
            @Override
            protected Frame<Recipe> newFrame(int locals, int stack) {
              return new ForgettingFrame(locals, stack);
            }

            @Override
            protected Frame<Recipe> newFrame(Frame<? extends Recipe> frame) {
              return new ForgettingFrame(frame);
            }
          }.analyzeAndComputeMaxs(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }

  /** Null if the instruction cannot be reached. */
  Frame<Recipe> before(AbstractInsnNode instruction) {
    return frames[instructions.indexOf(instruction)];
  }

  /** The variables whose scope the instruction is in. */
  List<LocalVariableNode> variablesAt(AbstractInsnNode instruction) {
    int index = instructions.indexOf(instruction);
    return variables.stream()
        .filter(variable -> instructions.indexOf(variable.start) <= index)
        .filter(variable -> index < instructions.indexOf(variable.end))
        .toList();
  }

  /** Null if the slot has no name there. */
  LocalVariableNode variableAt(AbstractInsnNode instruction, int slot) {
    return variablesAt(instruction).stream()
        .filter(variable -> variable.index == slot)
        .findFirst()
        .orElse(null);
  }

  /** Whether the slot holds a literal or null there, perhaps by way of other variables. */
  boolean isConstantAt(AbstractInsnNode instruction, int slot) {
    Recipe recipe = before(instruction).getLocal(slot);
    return recipe.exists()
        && (recipe.code().getFirst() instanceof VarInsnNode load
            ? load.var != slot && isConstantAt(instruction, load.var)
            : recipe.code().getFirst().getOpcode() <= LDC);
  }

  @Override
  public Recipe newValue(Type type) {
    return Type.VOID_TYPE.equals(type) ? null : Recipe.none(type == null ? 1 : type.getSize());
  }

  @Override
  public Recipe newOperation(AbstractInsnNode instruction) {
    int size = SIZES.newOperation(instruction).size;
    return instruction.getOpcode() <= LDC || isFinal(instruction)
        ? new Recipe(size, List.of(instruction))
        : Recipe.none(size);
  }

  /** A variable that holds the run counts as the run, as Kotlin's inlined blocks need. */
  @Override
  public Recipe copyOperation(AbstractInsnNode instruction, Recipe value) {
    return instruction instanceof VarInsnNode load
            && load.getOpcode() <= ALOAD
            && !value.isThis()
            && (load.var == 0 || variableAt(load, load.var) != null)
        ? new Recipe(value.size(), List.of(load))
        : value;
  }

  @Override
  public Recipe unaryOperation(AbstractInsnNode instruction, Recipe value) {
    int size = SIZES.unaryOperation(instruction, null).size;
    int opcode = instruction.getOpcode();
    boolean isRepeatable =
        opcode == CHECKCAST
            || (opcode >= I2L && opcode <= I2S)
            || (opcode == GETFIELD && value.isThis() && isFinal(instruction));
    return isRepeatable ? value.then(instruction, size) : Recipe.none(size);
  }

  @Override
  public Recipe binaryOperation(AbstractInsnNode instruction, Recipe first, Recipe second) {
    return Recipe.none(SIZES.binaryOperation(instruction, null, null).size);
  }

  @Override
  public Recipe ternaryOperation(
      AbstractInsnNode instruction, Recipe array, Recipe index, Recipe value) {
    return null;
  }

  @Override
  public Recipe naryOperation(AbstractInsnNode instruction, List<? extends Recipe> values) {
    int size = SIZES.naryOperation(instruction, List.of()).size;
    return isBoxing(instruction)
            || isUnboxing(instruction)
            || (isKey(instruction) && values.getFirst().isThis())
        ? values.getFirst().then(instruction, size)
        : Recipe.none(size);
  }

  @Override
  public void returnOperation(AbstractInsnNode instruction, Recipe value, Recipe expected) {}

  @Override
  public Recipe merge(Recipe first, Recipe second) {
    return first.equals(second) || areOneLiteral(first, second)
        ? first
        : Recipe.none(Math.min(first.size(), second.size()));
  }

  /** kotlinc folds a variable that gets the same constant on every path. */
  private static boolean areOneLiteral(Recipe first, Recipe second) {
    return first.exists()
        && second.exists()
        && first.code().size() + second.code().size() == 2
        && first.code().getFirst().getOpcode() <= LDC
        && first.code().getFirst().getOpcode() == second.code().getFirst().getOpcode()
        && Instructions.literalOf(first.code().getFirst())
            .equals(Instructions.literalOf(second.code().getFirst()));
  }

  private boolean isFinal(AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode access
        && hierarchy.resolve(access) instanceof Field field
        && field.is(ACC_FINAL);
  }

  private boolean isKey(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals("key")
        && hierarchy.resolve(call) instanceof Method callee
        && callee.owner().name.equals(Hierarchy.ENTITY);
  }

  private static boolean isBoxing(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.getOpcode() == INVOKESTATIC
        && call.name.equals("valueOf")
        && Types.primitiveOf(Type.getObjectType(call.owner)) instanceof Type primitive
        && call.desc.startsWith("(" + primitive + ")");
  }

  private static boolean isUnboxing(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && Types.primitiveOf(Type.getObjectType(call.owner)) instanceof Type primitive
        && call.name.equals(primitive.getClassName() + "Value");
  }

  /** Forgets each recipe that reads a variable, once that variable is assigned. */
  private static final class ForgettingFrame extends Frame<Recipe> {
    ForgettingFrame(Frame<? extends Recipe> frame) {
      super(frame);
    }

    ForgettingFrame(int locals, int stack) {
      super(locals, stack);
    }

    @Override
    public void execute(AbstractInsnNode instruction, Interpreter<Recipe> interpreter)
        throws AnalyzerException {
      super.execute(instruction, interpreter);
      if (instruction instanceof IincInsnNode increment) {
        forgetReadersOf(increment.var);
      } else if (instruction instanceof VarInsnNode store && store.getOpcode() >= ISTORE) {
        forgetReadersOf(store.var);
      }
    }

    private void forgetReadersOf(int slot) {
      for (int i = 0; i < getLocals(); i++) {
        setLocal(i, unlessItReads(slot, getLocal(i)));
      }
      for (int i = 0; i < getStackSize(); i++) {
        setStack(i, unlessItReads(slot, getStack(i)));
      }
    }

    private static Recipe unlessItReads(int slot, Recipe recipe) {
      return recipe.slots().anyMatch(read -> read == slot) ? Recipe.none(recipe.size()) : recipe;
    }
  }
}
