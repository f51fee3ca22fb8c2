package io.phasegate.internal.spring;

import io.phasegate.internal.client.cache.RowLoad;
import io.phasegate.internal.client.sql.NonPrimaryReads;
import java.util.Map;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.hibernate.boot.registry.StandardServiceRegistryBuilder;
import org.hibernate.cache.internal.NoCachingRegionFactory;
import org.hibernate.cache.internal.RegionFactoryInitiator;
import org.hibernate.cache.spi.DomainDataRegion;
import org.hibernate.cache.spi.QueryResultsRegion;
import org.hibernate.cache.spi.RegionFactory;
import org.hibernate.cache.spi.access.CachedDomainDataAccess;
import org.hibernate.service.spi.ServiceContributor;
import org.hibernate.service.spi.ServiceRegistryImplementor;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.ProxyFactory;

/**
 * Makes Hibernate's second-level cache miss while the loader of a cached row runs, for entities,
 * collections, natural IDs and query results. Hibernate finds this class with a ServiceLoader.
 */
public final class SecondLevelCacheBypass implements ServiceContributor {
  @Override
  public void contribute(StandardServiceRegistryBuilder builder) {
    builder.addInitiator(
        new RegionFactoryInitiator() {
          @Override
          public RegionFactory initiateService(
              Map<String, Object> settings, ServiceRegistryImplementor registry) {
            RegionFactory factory = super.initiateService(settings, registry);
            return factory instanceof NoCachingRegionFactory
                ? factory
                : (RegionFactory) createProxy(factory);
          }
        });
  }

  private static Object createProxy(Object target) {
    ProxyFactory factory = new ProxyFactory(target);
    factory.addAdvice((MethodInterceptor) SecondLevelCacheBypass::invokeMethod);
    return factory.getProxy(target.getClass().getClassLoader());
  }

  private static @Nullable Object invokeMethod(MethodInvocation invocation) throws Throwable {
    if (isCacheRead(invocation) && RowLoad.isRunningOnThread()) {
      return null;
    }
    Object result = invocation.proceed();
    if (result != null && isCacheRead(invocation)) {
      // A caller that fills a miss itself has no loader that this class could see.
      NonPrimaryReads.recordRead();
    }
    boolean providesReads =
        result instanceof CachedDomainDataAccess
            || (invocation.getThis() instanceof RegionFactory
                && (result instanceof DomainDataRegion || result instanceof QueryResultsRegion));
    return providesReads && result != null ? createProxy(result) : result;
  }

  private static boolean isCacheRead(MethodInvocation invocation) {
    String name = invocation.getMethod().getName();
    return name.equals("get") || name.equals("getFromCache");
  }
}
