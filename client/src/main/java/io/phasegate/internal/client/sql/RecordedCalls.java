package io.phasegate.internal.client.sql;

import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Array;
import java.sql.SQLException;
import java.sql.SQLType;
import java.sql.Statement;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The options, parameters and batch of a prepared statement, for the one that may replace it. */
final class RecordedCalls {
  private static final String OBJECT_NOT_IN_PREREQUISITE_STATE = "55000";

  /** These limits keep the record small beside the driver's own copy. */
  private static final int MAX_BATCH_ROW_COUNT = 10_000;

  private static final int MAX_COPIED_BYTE_COUNT = 4_096;

  private static final Set<Class<?>> IMMUTABLE_TYPES =
      Set.of(
          String.class,
          Integer.class,
          Long.class,
          Short.class,
          Byte.class,
          Float.class,
          Double.class,
          Boolean.class,
          Character.class,
          BigDecimal.class,
          BigInteger.class,
          UUID.class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Call(Method method, Object[] arguments, boolean canReplay) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record BatchRow(Method method, @Nullable Call[] parameters) {}

  private final List<Call> options = new ArrayList<>();
  private final List<BatchRow> batch = new ArrayList<>();
  private @Nullable Call[] parameters = new Call[8];
  private boolean isBatchComplete = true;

  /** Records a call that the driver has accepted, if it changes the statement. */
  void recordCall(Method method, Object[] arguments) {
    String name = method.getName();
    if (name.startsWith("set") && arguments.length > 1 && arguments[0] instanceof Integer index) {
      if (index >= parameters.length) {
        parameters = Arrays.copyOf(parameters, 2 * index);
      }
      parameters[index] = new Call(method, arguments, copyMutableValues(arguments));
    } else if (name.equals("clearParameters")) {
      Arrays.fill(parameters, null);
    } else if (name.startsWith("set") || name.equals("closeOnCompletion")) {
      options.removeIf(option -> option.method().equals(method));
      options.add(new Call(method, arguments, true));
    } else if (name.equals("registerOutParameter")) {
      options.removeIf(
          option -> option.arguments().length > 1 && option.arguments()[0].equals(arguments[0]));
      options.add(new Call(method, arguments, true));
    }
  }

  /** Returns false if an argument could change or be consumed before a replay. */
  @SuppressWarnings("JavaUtilDate") // The superclass of the date and time types of JDBC.
  private static boolean copyMutableValues(Object[] arguments) {
    for (int index = 1; index < arguments.length; index++) {
      Object value = arguments[index];
      if (value == null || IMMUTABLE_TYPES.contains(value.getClass())) {
        continue;
      }
      if (value instanceof Date date) {
        arguments[index] = date.clone();
      } else if (value instanceof Calendar calendar) {
        arguments[index] = calendar.clone();
      } else if (value instanceof byte[] bytes && bytes.length <= MAX_COPIED_BYTE_COUNT) {
        arguments[index] = bytes.clone();
      } else if (!(value instanceof Temporal
          || value instanceof SQLType
          || value instanceof Array)) {
        return false;
      }
    }
    return true;
  }

  void recordBatchRow(Method method) {
    isBatchComplete &= batch.size() < MAX_BATCH_ROW_COUNT;
    if (isBatchComplete) {
      batch.add(new BatchRow(method, parameters.clone()));
    }
  }

  void clearBatch() {
    batch.clear();
    isBatchComplete = true;
  }

  boolean canReplay() {
    return isBatchComplete
        && canReplay(parameters)
        && batch.stream().allMatch(row -> canReplay(row.parameters()));
  }

  private static boolean canReplay(@Nullable Call[] calls) {
    return Arrays.stream(calls).allMatch(call -> call == null || call.canReplay());
  }

  /** Sets the options of {@code statement}, and then its parameters, or throws if it cannot. */
  void replayCalls(Statement statement) throws SQLException {
    replayCalls(statement, options.toArray(new Call[0]));
    if (!canReplay()) {
      clearBatch();
      Arrays.fill(parameters, null);
      throw new SQLException(
          "a column change has replaced the prepared statement, whose parameters cannot be copied; set them again and repeat the call",
          OBJECT_NOT_IN_PREREQUISITE_STATE);
    }
    for (BatchRow row : batch) {
      replayCalls(statement, row.parameters());
      JdbcProxy.callMethod(statement, row.method(), new Object[0]);
    }
    replayCalls(statement, parameters);
  }

  private static void replayCalls(Statement statement, @Nullable Call[] calls) throws SQLException {
    for (Call call : calls) {
      if (call != null) {
        JdbcProxy.callMethod(statement, call.method(), call.arguments());
      }
    }
  }
}
