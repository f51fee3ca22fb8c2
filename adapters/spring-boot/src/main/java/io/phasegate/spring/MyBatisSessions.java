package io.phasegate.spring;

import java.util.stream.Stream;
import org.apache.ibatis.session.ExecutorType;
import org.mybatis.spring.SqlSessionHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/**
 * Inspects the MyBatis sessions of the current thread. The first mapper call of a transaction opens
 * one, which answers each repeated query from memory.
 */
final class MyBatisSessions {
  private static final boolean HAS_MYBATIS =
      ClassUtils.isPresent(
          "org.mybatis.spring.SqlSessionHolder", MyBatisSessions.class.getClassLoader());

  private MyBatisSessions() {}

  static boolean hasOpenSession() {
    return HAS_MYBATIS && streamHolders().findAny().isPresent();
  }

  /** Such a session can hold writes that the database has not seen. */
  static boolean hasBatchSession() {
    return HAS_MYBATIS
        && streamHolders().anyMatch(holder -> holder.getExecutorType() == ExecutorType.BATCH);
  }

  private static Stream<SqlSessionHolder> streamHolders() {
    return TransactionSynchronizationManager.getResourceMap().values().stream()
        .filter(SqlSessionHolder.class::isInstance)
        .map(SqlSessionHolder.class::cast);
  }
}
