package io.phasegate.spring;

import io.phasegate.client.Phasegate;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingClass;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The health indicator for Spring Boot 4, which has moved these types to another package. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnClass(HealthIndicator.class)
@ConditionalOnMissingClass("org.springframework.boot.actuate.health.HealthIndicator")
class Boot4HealthConfiguration {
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
