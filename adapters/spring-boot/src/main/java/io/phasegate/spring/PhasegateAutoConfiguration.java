package io.phasegate.spring;

import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.phasegate.client.Phasegate;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import javax.sql.DataSource;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.actuate.health.Health;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.availability.ApplicationAvailabilityAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.ApplicationAvailabilityBean;
import org.springframework.boot.availability.AvailabilityState;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.core.env.Environment;

/** Opens the application's session, and connects it to Spring's transactions and probes. */
@AutoConfiguration(before = ApplicationAvailabilityAutoConfiguration.class)
@ConditionalOnProperty(name = "phasegate.enabled", matchIfMissing = true)
@EnableConfigurationProperties(PhasegateProperties.class)
@Import(Boot4HealthConfiguration.class)
public final class PhasegateAutoConfiguration {
  /** The application's registry is added later, because its creation needs the DataSource. */
  private final CompositeMeterRegistry meters = new CompositeMeterRegistry();

  @Bean
  static DataSourcePostProcessor phasegateDataSourcePostProcessor(BeanFactory beans) {
    return new DataSourcePostProcessor(beans);
  }

  @Bean
  Declarations phasegateDeclarations(
      ConfigurableListableBeanFactory beans, PhasegateProperties properties)
      throws ReflectiveOperationException {
    return new Declarations(beans, properties.formatsClasses());
  }

  @Bean
  SessionFactory phasegateSessionFactory(
      PhasegateProperties properties,
      Declarations declarations,
      Environment environment,
      ObjectProvider<PhasegateCustomizer> customizers) {
    Phasegate.Builder builder =
        Phasegate.builder()
            .clusterFile(Path.of(properties.clusterFile()))
            .service(
                Objects.requireNonNullElseGet(
                    properties.service(),
                    () -> environment.getRequiredProperty("spring.application.name")))
            .buildName(
                Objects.requireNonNullElseGet(
                    properties.buildName(), declarations::getDefaultBuildName))
            .probePort(properties.probePort())
            .connectTimeout(properties.connectTimeout())
            .backfill(properties.backfill())
            .meterRegistry(meters);
    Optional.ofNullable(properties.instance()).ifPresent(builder::instance);
    declarations.addToBuilder(builder);
    properties
        .caches()
        .forEach(
            (name, cache) -> {
              if (cache.table() != null) {
                builder.cacheBinding(
                    declarations.getTable(cache.table()),
                    declarations.getFormat(cache.format()),
                    FormatCache.getKeyPrefix(name));
              }
            });
    customizers.orderedStream().forEach(customizer -> customizer.customize(builder));
    return new SessionFactory(builder);
  }

  /** The session closes with its pool, after every bean that uses either. */
  @Bean(destroyMethod = "")
  Phasegate phasegate(
      ConfigurableListableBeanFactory beans,
      PhasegateProperties properties,
      SessionFactory sessions) {
    if (!properties.dataSource().isEmpty()
        && beans.getBeanNamesForType(DataSource.class).length > 0) {
      beans.getBean(properties.dataSource(), DataSource.class);
      if (!sessions.hasPool()) {
        throw new IllegalStateException(
            "bean=%s was created before Phasegate could wrap it; make its injection into a BeanPostProcessor lazy"
                .formatted(properties.dataSource()));
      }
      beans.registerDependentBean(properties.dataSource(), "phasegate");
    }
    return sessions.getSession();
  }

  @Bean
  QueueListeners phasegateQueueListeners(
      ConfigurableListableBeanFactory beans, Phasegate session, Declarations declarations) {
    return new QueueListeners(beans, session, declarations);
  }

  @Bean
  MeterBinder phasegateMeterBinder() {
    return meters::add;
  }

  @Bean
  @ConditionalOnMissingBean(ApplicationAvailability.class)
  ApplicationAvailabilityBean applicationAvailability(ObjectProvider<Phasegate> session) {
    return new ApplicationAvailabilityBean() {
      @Override
      public <S extends AvailabilityState> S getState(Class<S> type) {
        S state = super.getState(type);
        return state == ReadinessState.ACCEPTING_TRAFFIC
                && session.getObject().findUnreadyReason().isPresent()
            ? type.cast(ReadinessState.REFUSING_TRAFFIC)
            : state;
      }
    };
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  static class HealthConfiguration {
    @Bean
    HealthIndicator phasegateHealthIndicator(Phasegate session) {
      return () ->
          session
              .findUnreadyReason()
              .map(reason -> Health.outOfService().withDetail("reason", reason))
              .orElseGet(Health::up)
              .build();
    }
  }
}
