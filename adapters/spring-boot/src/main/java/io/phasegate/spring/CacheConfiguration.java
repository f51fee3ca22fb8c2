package io.phasegate.spring;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.CacheAspectSupport;
import org.springframework.cache.support.SimpleCacheManager;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Role;
import org.springframework.core.type.AnnotatedTypeMetadata;

/**
 * Provides the caches of {@code phasegate.caches}. It follows Spring Boot's cache configuration,
 * whose manager keeps all other caches.
 */
@AutoConfiguration(
    after = PhasegateAutoConfiguration.class,
    afterName = {
      "org.springframework.boot.autoconfigure.cache.CacheAutoConfiguration",
      "org.springframework.boot.cache.autoconfigure.CacheAutoConfiguration"
    })
@ConditionalOnBean(Declarations.class)
@Conditional(CacheConfiguration.HasCaches.class)
final class CacheConfiguration {
  private static final String MANAGER_NAME = "phasegateCacheManager";

  @Bean(MANAGER_NAME)
  CacheManager createCacheManager(
      ConfigurableListableBeanFactory beans,
      Phasegate session,
      PhasegateProperties properties,
      Declarations declarations) {
    List<FormatCache> caches = new ArrayList<>();
    properties
        .caches()
        .forEach(
            (name, cache) -> {
              Format<?> format = declarations.getFormat(cache.format());
              caches.add(
                  cache.table() == null
                      ? new EntryCache<>(name, session.getCache(format), cache.ttl())
                      : new RowCache<>(
                          name,
                          session.getSqlCache(
                              declarations.getTable(cache.table()),
                              format,
                              FormatCache.getKeyPrefix(name))));
            });
    SimpleCacheManager manager =
        new SimpleCacheManager() {
          @Override
          protected @Nullable Cache getMissingCache(String name) {
            List<String> otherNames = listOtherManagers(beans);
            return otherNames.size() == 1 && beans.getBeanDefinition(MANAGER_NAME).isPrimary()
                ? beans.getBean(otherNames.get(0), CacheManager.class).getCache(name)
                : null;
          }
        };
    manager.setCaches(caches);
    return manager;
  }

  /** {@code @Primary} would conflict with a primary manager of the application. */
  @Bean
  static BeanFactoryPostProcessor phasegatePrimaryCacheManagerMarker() {
    return beans ->
        beans
            .getBeanDefinition(MANAGER_NAME)
            .setPrimary(
                listOtherManagers(beans).stream()
                    .filter(beans::containsBeanDefinition)
                    .noneMatch(name -> beans.getBeanDefinition(name).isPrimary()));
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  @ConditionalOnBean(CacheAspectSupport.class)
  static Advisor phasegateMissScopeAdvisor() {
    return MissScopes.createAdvisor();
  }

  private static List<String> listOtherManagers(ConfigurableListableBeanFactory beans) {
    return Stream.of(
            beans.getBeanNamesForType(
                CacheManager.class, /* includeNonSingletons= */ true, /* allowEagerInit= */ false))
        .filter(name -> !name.equals(MANAGER_NAME))
        .toList();
  }

  static final class HasCaches implements Condition {
    @Override
    public boolean matches(ConditionContext context, AnnotatedTypeMetadata metadata) {
      return Binder.get(context.getEnvironment())
          .bind("phasegate.caches", Bindable.mapOf(String.class, Object.class))
          .isBound();
    }
  }
}
