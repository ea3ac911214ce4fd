package io.fabricwise.rules.lang;

import static io.fabricwise.rules.lang.Type.ANY;
import static io.fabricwise.rules.lang.Type.BOOL;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.fabricwise.model.Glob;
import io.fabricwise.model.Prefix;
import io.fabricwise.model.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions. All are pure; where one has no value, the rule does not fire. */
public enum Builtin {
  OR("||", 1, BOOL, BOOL, BOOL),
  AND("&&", 2, BOOL, BOOL, BOOL),
  EQUAL("==", 3, BOOL, ANY, ANY),
  NOT_EQUAL("!=", 3, BOOL, ANY, ANY),
  LESS("<", 3, BOOL, ANY, ANY),
  AT_MOST("<=", 3, BOOL, ANY, ANY),
  GREATER(">", 3, BOOL, ANY, ANY),
  AT_LEAST(">=", 3, BOOL, ANY, ANY),
  IN("in", 3, BOOL, ANY, Type.LIST),
  PLUS("+", 4, Type.INT, Type.INT, Type.INT),
  MINUS("-", 4, Type.INT, Type.INT, Type.INT),
  TIMES("*", 5, Type.INT, Type.INT, Type.INT),
  DIVIDE("/", 5, Type.INT, Type.INT, Type.INT),
  REMAINDER("%", 5, Type.INT, Type.INT, Type.INT),
  NOT("!", 6, BOOL, BOOL),
  NEGATE("-", 6, Type.INT, Type.INT),
  IF("if", ANY, BOOL, ANY, ANY),
  LEAST("least", ANY, ANY, ANY),
  GREATEST("greatest", ANY, ANY, ANY),
  CONTAINS("contains", BOOL, Type.PREFIX, Type.PREFIX),
  OVERLAPS("overlaps", BOOL, Type.PREFIX, Type.PREFIX),
  LENGTH("length", Type.INT, Type.PREFIX),
  HALVES("halves", Type.LIST, Type.PREFIX),
  SUBNET("subnet", Type.PREFIX, Type.PREFIX, Type.INT, Type.INT),
  PREFIX("prefix", Type.PREFIX, ANY),
  GLOB("glob", BOOL, Type.TEXT, Type.TEXT),
  STARTS_WITH("starts_with", BOOL, Type.TEXT, Type.TEXT),
  CONCAT("concat", Type.TEXT),
  SPLIT("split", Type.LIST, Type.TEXT, Type.TEXT),
  TEXT("text", Type.TEXT, ANY),
  INT("int", Type.INT, ANY),
  LIST("[]", Type.LIST),
  SIZE("size", Type.INT, Type.LIST),
  AT("at", ANY, Type.LIST, Type.INT),
  APPEND("append", Type.LIST, Type.LIST, ANY),
  RANGE("range", Type.LIST, Type.INT, Type.INT);

  /** The precedence of what is written as {@code name(...)}: above that of every operator. */
  static final int NAMED = 7;

  /** The most characters or elements that a function may put into one value. */
  static final int MAX_VALUE_SIZE = 65_536;

  private final String symbol;
  private final int precedence;
  private final Type result;

  @SuppressWarnings("ImmutableEnumChecker") // Never written, and never handed out.
  private final Type[] parameters;

  Builtin(String symbol, Type result, Type... parameters) {
    this(symbol, NAMED, result, parameters);
  }

  Builtin(String symbol, int precedence, Type result, Type... parameters) {
    this.symbol = symbol;
    this.precedence = precedence;
    this.result = result;
    this.parameters = parameters;
  }

  static Builtin find(String symbol, int arguments, Position at) {
    List<Builtin> named = Stream.of(values()).filter(each -> each.symbol.equals(symbol)).toList();
    if (named.isEmpty()) {
      throw new RuleException(
          at, "there is no function " + symbol + "; an atom's first argument is @location");
    }
    return named.stream()
        .filter(each -> each.parameters.length == 0 || each.parameters.length == arguments)
        .findFirst()
        .orElseThrow(
            () ->
                new RuleException(
                    at,
                    "%s takes %s, not %d arguments"
                        .formatted(
                            symbol, Arrays.toString(named.getFirst().parameters), arguments)));
  }

  public String symbol() {
    return symbol;
  }

  int precedence() {
    return precedence;
  }

  Type result() {
    return result;
  }

  Type parameter(int index) {
    return parameters.length == 0 ? ANY : parameters[index];
  }

  /** Whether the argument is one of those that may have any type, but all the same one. */
  boolean isAlike(int index) {
    return switch (this) {
      case EQUAL, NOT_EQUAL, LESS, AT_MOST, GREATER, AT_LEAST, LEAST, GREATEST -> true;
      case IF -> index > 0;
      default -> false;
    };
  }

  /** Whether the first argument decides which other one, if any, is evaluated. */
  public boolean isLazy() {
    return this == AND || this == OR || this == IF;
  }

  /**
   * The value, or null where there is none.
   *
   * @throws RuleException if the value would be too large
   */
  public @Nullable Value apply(Value[] arguments, Position at) {
    for (int i = 0; i < parameters.length; i++) {
      if (!parameters[i].holds(arguments[i])) {
        return null;
      }
    }
    try {
      return compute(arguments, at);
    } catch (ArithmeticException overflowOrZeroDivisor) {
      return null;
    }
  }

  private @Nullable Value compute(Value[] a, Position at) {
    return switch (this) {
      case OR -> Value.of(truth(a[0]) || truth(a[1]));
      case AND -> Value.of(truth(a[0]) && truth(a[1]));
      case NOT -> Value.of(!truth(a[0]));
      case IF -> truth(a[0]) ? a[1] : a[2];
      case EQUAL -> Value.of(a[0].equals(a[1]));
      case NOT_EQUAL -> Value.of(!a[0].equals(a[1]));
      case LESS -> Value.of(a[0].compareTo(a[1]) < 0);
      case AT_MOST -> Value.of(a[0].compareTo(a[1]) <= 0);
      case GREATER -> Value.of(a[0].compareTo(a[1]) > 0);
      case AT_LEAST -> Value.of(a[0].compareTo(a[1]) >= 0);
      case LEAST -> a[0].compareTo(a[1]) <= 0 ? a[0] : a[1];
      case GREATEST -> a[0].compareTo(a[1]) >= 0 ? a[0] : a[1];
      case IN -> Value.of(items(a[1]).contains(a[0]));
      case PLUS -> Value.of(Math.addExact(number(a[0]), number(a[1])));
      case MINUS -> Value.of(Math.subtractExact(number(a[0]), number(a[1])));
      case TIMES -> Value.of(Math.multiplyExact(number(a[0]), number(a[1])));
      case DIVIDE -> Value.of(Math.floorDivExact(number(a[0]), number(a[1])));
      case REMAINDER -> Value.of(Math.floorMod(number(a[0]), number(a[1])));
      case NEGATE -> Value.of(Math.negateExact(number(a[0])));
      case CONTAINS -> Value.of(((Prefix) a[0]).contains((Prefix) a[1]));
      case OVERLAPS -> Value.of(((Prefix) a[0]).overlaps((Prefix) a[1]));
      case LENGTH -> Value.of(((Prefix) a[0]).length());
      case HALVES -> halves((Prefix) a[0]);
      case SUBNET -> subnet((Prefix) a[0], number(a[1]), number(a[2]));
      case PREFIX -> a[0] instanceof Prefix ? a[0] : Prefix.tryParse(a[0].toString()).orElse(null);
      case GLOB -> Value.of(Glob.matches(a[0].toString(), a[1].toString()));
      case STARTS_WITH -> Value.of(a[0].toString().startsWith(a[1].toString()));
      case CONCAT, TEXT -> concat(a, at);
      case SPLIT -> split(a[0].toString(), a[1].toString());
      case INT -> Optional.ofNullable(Longs.tryParse(a[0].toString())).map(Value::of).orElse(null);
      case LIST -> list(List.of(a), at);
      case SIZE -> Value.of(items(a[0]).size());
      case AT ->
          number(a[1]) >= 0 && number(a[1]) < items(a[0]).size()
              ? items(a[0]).get((int) number(a[1]))
              : null;
      case APPEND -> list(Stream.concat(items(a[0]).stream(), Stream.of(a[1])).toList(), at);
      case RANGE -> {
        requireSmall(Math.subtractExact(number(a[1]), number(a[0])), at);
        yield Value.of(LongStream.range(number(a[0]), number(a[1])).mapToObj(Value::of).toList());
      }
    };
  }

  private static @Nullable Value halves(Prefix whole) {
    return whole.isAddress() ? null : Value.of(List.of(whole.lowerHalf(), whole.upperHalf()));
  }

  private static @Nullable Value subnet(Prefix whole, long length, long index) {
    long bits = length - whole.length();
    if (length < whole.length() || length > whole.maxLength() || index < 0) {
      return null;
    } else if (bits < 63 && index >> bits != 0) {
      return null;
    }
    Prefix part = whole;
    for (long bit = bits - 1; bit >= 0; bit--) {
      part = bit < 63 && (index >> bit & 1) == 1 ? part.upperHalf() : part.lowerHalf();
    }
    return part;
  }

  private static @Nullable Value split(String text, String separator) {
    return separator.isEmpty()
        ? null
        : Value.of(Lists.transform(Splitter.on(separator).splitToList(text), Value.Text::new));
  }

  private Value concat(Value[] parts, Position at) {
    StringBuilder text = new StringBuilder();
    for (Value part : parts) {
      requireSmall(text.append(part).length(), at);
    }
    return new Value.Text(text.toString());
  }

  /** Lists are flat, so that a recursive rule cannot nest them without end. */
  private @Nullable Value list(List<Value> items, Position at) {
    requireSmall(items.size(), at);
    return items.stream().anyMatch(Value.Items.class::isInstance) ? null : Value.of(items);
  }

  private void requireSmall(long size, Position at) {
    if (size > MAX_VALUE_SIZE) {
      throw new RuleException(
          at, symbol + " makes a value of more than " + MAX_VALUE_SIZE + " characters or elements");
    }
  }

  private static boolean truth(Value value) {
    return ((Value.Bool) value).truth();
  }

  private static long number(Value value) {
    return ((Value.Int) value).number();
  }

  private static List<Value> items(Value value) {
    return ((Value.Items) value).items();
  }
}
