package io.phasegate.spring;

import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.StaticMethodMatcherPointcutAdvisor;
import org.springframework.cache.annotation.AnnotationCacheOperationSource;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.core.Ordered;

/**
 * Keeps the last miss of each {@link RowCache} for the call of the caching method in which it
 * occurred. Spring stores no value after an exception, and a later call must not fill that miss.
 */
final class MissScopes {
  /** Spring calls get, the cached method and put on one thread. */
  private static final ThreadLocal<Map<RowCache<?>, RowCache.Miss<?>>> MISSES_BY_CACHE =
      ThreadLocal.withInitial(HashMap::new);

  private MissScopes() {}

  static void recordMiss(RowCache<?> cache, RowCache.Miss<?> miss) {
    MISSES_BY_CACHE.get().put(cache, miss);
  }

  static RowCache.@Nullable Miss<?> removeMiss(RowCache<?> cache) {
    return MISSES_BY_CACHE.get().remove(cache);
  }

  static Advisor createAdvisor() {
    CacheOperationSource operations = new AnnotationCacheOperationSource(false);
    MethodInterceptor interceptor = MissScopes::invokeInScope;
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

  private static @Nullable Object invokeInScope(MethodInvocation invocation) throws Throwable {
    Map<RowCache<?>, RowCache.Miss<?>> outerMisses = MISSES_BY_CACHE.get();
    MISSES_BY_CACHE.set(new HashMap<>());
    try {
      return invocation.proceed();
    } finally {
      MISSES_BY_CACHE.set(outerMisses);
    }
  }
}
