package io.phasegate.spring;

import io.phasegate.internal.client.cache.RowLoad;
import io.phasegate.internal.client.sql.NonPrimaryReads;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.cache.annotation.AnnotationCacheOperationSource;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.cache.interceptor.CacheableOperation;
import org.springframework.core.Ordered;

/**
 * Limits each miss of a {@link RowCache}, and its load, to the call of the caching method in which
 * it occurred. Spring stores no value after an exception, and a later call must not fill that miss.
 */
final class MissScopes {
  /** Spring calls get, the cached method and put on one thread. */
  private static final ThreadLocal<Scope> CURRENT_SCOPE =
      ThreadLocal.withInitial(() -> new Scope(/* outer= */ null));

  private MissScopes() {}

  /** One call of a caching method. The outermost scope of a thread has none, and never ends. */
  static final class Scope implements AutoCloseable {
    private final @Nullable Scope outer;
    private final boolean isInsideLoad;
    private final Map<RowCache<?>, RowCache.Miss<?>> missesByCache = new HashMap<>();
    private final List<RowLoad> loads = new ArrayList<>();
    private final Set<String> readCacheNames = new HashSet<>();

    private Scope(@Nullable Scope outer) {
      this.outer = outer;
      this.isInsideLoad = outer != null && RowLoad.isRunningOnThread();
    }

    @Override
    public void close() {
      loads.forEach(RowLoad::close);
      CURRENT_SCOPE.set(outer);
    }
  }

  static Scope openScope() {
    Scope scope = new Scope(CURRENT_SCOPE.get());
    CURRENT_SCOPE.set(scope);
    return scope;
  }

  /** Returns whether the loader of a row has called the current caching method. */
  static boolean isInsideLoad() {
    return CURRENT_SCOPE.get().isInsideLoad;
  }

  static void recordRead(FormatCache cache) {
    CURRENT_SCOPE.get().readCacheNames.add(cache.getName());
  }

  static void recordMiss(RowCache<?> cache, RowCache.Miss<?> miss, Supplier<RowLoad> loadStarter) {
    Scope scope = CURRENT_SCOPE.get();
    scope.missesByCache.put(cache, miss);
    if (scope.outer != null) {
      scope.loads.add(loadStarter.get());
    }
  }

  static RowCache.@Nullable Miss<?> removeMiss(RowCache<?> cache) {
    return CURRENT_SCOPE.get().missesByCache.remove(cache);
  }

  static Advisor createAdvisor() {
    CacheOperationSource operations = new AnnotationCacheOperationSource(false);
    MethodInterceptor interceptor = invocation -> invokeInScope(invocation, operations);
    StaticMethodMatcherPointcutAdvisor advisor =
        new StaticMethodMatcherPointcutAdvisor(interceptor) {
          @Override
          public boolean matches(Method method, Class<?> targetClass) {
            return operations.hasCacheOperations(method, targetClass);
          }
        };
    advisor.setOrder(Ordered.HIGHEST_PRECEDENCE + 2);
    return advisor;
  }

  private static @Nullable Object invokeInScope(
      MethodInvocation invocation, CacheOperationSource source) throws Throwable {
    Object target = invocation.getThis();
    Collection<CacheOperation> operations =
        source.getCacheOperations(
            invocation.getMethod(),
            target == null ? null : AopProxyUtils.ultimateTargetClass(target));
    try (Scope scope = openScope()) {
      Object result = invocation.proceed();
      if (operations != null
          && operations.stream().anyMatch(operation -> mayReadOtherCache(operation, scope))) {
        NonPrimaryReads.recordRead();
      }
      return result;
    }
  }

  /** The cache of another {@code CacheManager} can neither be made to miss nor report a hit. */
  private static boolean mayReadOtherCache(CacheOperation operation, Scope scope) {
    return operation instanceof CacheableOperation
        && (scope.readCacheNames.isEmpty()
            || !scope.readCacheNames.containsAll(operation.getCacheNames()));
  }
}
