package io.phasegate.internal.client.sql;

import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A result set or its metadata without the columns of other versions. Such a column has no index,
 * but a label that no visible column has still reads it.
 */
final class VisibleColumns<T> extends JdbcProxy<T> {
  private static final String INVALID_PARAMETER_VALUE = "22023";
  private static final String UNDEFINED_COLUMN = "42703";
  private static final Map<Method, Method> METHODS_FOR_INDEX = new ConcurrentHashMap<>();

  private final ResultSetMetaData metadata;
  private final Map<String, Integer> indexesByLabel = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** The delegate's index of each visible column. */
  private final int[] indexes;

  private VisibleColumns(Class<T> type, T delegate, ResultSetMetaData metadata, int[] indexes) {
    super(type, delegate);
    this.metadata = metadata;
    this.indexes = indexes;
  }

  static ResultSet filterRows(ResultSet rows, BitSet hiddenColumns) throws SQLException {
    return filter(ResultSet.class, rows, rows.getMetaData(), hiddenColumns);
  }

  static ResultSetMetaData filterMetadata(ResultSetMetaData metadata, BitSet hiddenColumns)
      throws SQLException {
    return filter(ResultSetMetaData.class, metadata, metadata, hiddenColumns);
  }

  private static <T> T filter(
      Class<T> type, T delegate, ResultSetMetaData metadata, BitSet hiddenColumns)
      throws SQLException {
    if (hiddenColumns.isEmpty()) {
      return delegate;
    }
    int[] indexes =
        IntStream.rangeClosed(1, metadata.getColumnCount())
            .filter(index -> !hiddenColumns.get(index))
            .toArray();
    return new VisibleColumns<>(type, delegate, metadata, indexes).proxy;
  }

  @Override
  @Nullable Object handleCall(Method method, Object[] arguments) throws SQLException {
    String name = method.getName();
    if (name.equals("getMetaData")) {
      return new VisibleColumns<>(ResultSetMetaData.class, metadata, metadata, indexes).proxy;
    }
    if (name.equals("getColumnCount")) {
      return indexes.length;
    }
    if (name.equals("findColumn")) {
      return findColumn((String) arguments[0]);
    }
    boolean takesColumn =
        arguments.length > 0
            && (name.startsWith("get") || name.startsWith("is") || name.startsWith("update"));
    if (takesColumn && arguments[0] instanceof Integer index) {
      arguments[0] = getDelegateIndex(index);
    } else if (takesColumn && arguments[0] instanceof String label) {
      // The driver would choose the first column with the label, which can be a hidden one.
      int index = findVisibleColumn(label);
      if (index > 0) {
        arguments[0] = indexes[index - 1];
        return callDelegate(getMethodForIndex(method), arguments);
      }
    }
    return callDelegate(method, arguments);
  }

  private int getDelegateIndex(int index) throws SQLException {
    if (index < 1 || index > indexes.length) {
      throw new SQLException(
          "columnIndex=" + index + " is not between 1 and columnCount=" + indexes.length,
          INVALID_PARAMETER_VALUE);
    }
    return indexes[index - 1];
  }

  private int findColumn(String label) throws SQLException {
    int index = findVisibleColumn(label);
    if (index == 0) {
      throw new SQLException(
          "the result has no column=" + label + " in this build's version", UNDEFINED_COLUMN);
    }
    return index;
  }

  /** Returns 0 if there is none. */
  private int findVisibleColumn(String label) throws SQLException {
    if (indexesByLabel.isEmpty()) {
      for (int index = indexes.length; index > 0; index--) {
        indexesByLabel.put(metadata.getColumnLabel(indexes[index - 1]), index);
      }
    }
    return indexesByLabel.getOrDefault(label, 0);
  }

  private static Method getMethodForIndex(Method methodForLabel) {
    return METHODS_FOR_INDEX.computeIfAbsent(
        methodForLabel,
        method -> {
          Class<?>[] types = method.getParameterTypes();
          types[0] = int.class;
          try {
            return ResultSet.class.getMethod(method.getName(), types);
          } catch (NoSuchMethodException e) {
            throw new IllegalStateException("method=" + method + " has no form with an index", e);
          }
        });
  }
}
