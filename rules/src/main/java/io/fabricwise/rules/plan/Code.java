package io.fabricwise.rules.plan;

import io.fabricwise.model.Value;
import io.fabricwise.rules.lang.Builtin;
import io.fabricwise.rules.lang.Expr;
import io.fabricwise.rules.lang.RuleException;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A compiled expression. */
@FunctionalInterface
public interface Code {
  /** The value, or null where it is undefined: a division by zero, an argument of a wrong type. */
  @Nullable Value eval(Value[] frame);

  /** Whether the value is true. An undefined condition does not hold. */
  default boolean holds(Value[] frame) {
    return eval(frame) instanceof Value.Bool result && result.truth();
  }

  static Code of(Expr expr, ToIntFunction<String> slots) {
    return switch (expr) {
      case Expr.Constant constant -> _ -> constant.value();
      case Expr.Variable variable -> {
        int slot = slots.applyAsInt(variable.name());
        yield frame -> frame[slot];
      }
      case Expr.Call call -> {
        Code[] arguments = new Code[call.arguments().size()];
        for (int i = 0; i < arguments.length; i++) {
          arguments[i] = of(call.arguments().get(i), slots);
        }
        Code code = call(call, arguments);
        if (!call.variables().isEmpty()) {
          yield code;
        }
        Value value = code.eval(new Value[0]);
        yield _ -> value;
      }
      case Expr.Wildcard _, Expr.Aggregate _ ->
          throw new RuleException(expr.at(), "this is not an expression");
    };
  }

  private static Code call(Expr.Call call, Code[] arguments) {
    Builtin function = call.function();
    if (function.isLazy()) {
      return frame -> {
        if (!(arguments[0].eval(frame) instanceof Value.Bool first)) {
          return null;
        } else if (function == Builtin.IF) {
          return arguments[first.truth() ? 1 : 2].eval(frame);
        }
        return first.truth() == (function == Builtin.OR) ? first : arguments[1].eval(frame);
      };
    } else if (function == Builtin.EQUAL || function == Builtin.NOT_EQUAL) {
      // The commonest test in a fan-out, so it is spared the array of arguments.
      return frame -> {
        Value left = arguments[0].eval(frame);
        Value right = arguments[1].eval(frame);
        return left == null || right == null
            ? null
            : Value.of(left.equals(right) == (function == Builtin.EQUAL));
      };
    }
    Function<Value[], @Nullable Value> apply = values -> function.apply(values, call.at());
    Function<Value[], @Nullable Value> run =
        function == Builtin.SPLIT || function == Builtin.CONCAT ? new LastCall(apply) : apply;
    return frame -> {
      Value[] values = new Value[arguments.length];
      for (int i = 0; i < values.length; i++) {
        Value value = arguments[i].eval(frame);
        if (value == null) {
          return null;
        }
        values[i] = value;
      }
      return run.apply(values);
    };
  }
}
