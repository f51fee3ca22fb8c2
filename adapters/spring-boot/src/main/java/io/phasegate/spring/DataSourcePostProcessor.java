package io.phasegate.spring;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;
import org.springframework.transaction.ConfigurableTransactionManager;

/**
 * Replaces the application's pool by the session's wrapper, and observes its transaction managers.
 */
final class DataSourcePostProcessor implements DestructionAwareBeanPostProcessor {
  private final BeanFactory beans;
  private final Map<String, SessionFactory> sessionsByPoolName = new ConcurrentHashMap<>();

  DataSourcePostProcessor(BeanFactory beans) {
    this.beans = beans;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof ConfigurableTransactionManager manager) {
      manager.addListener(new SpringTransactions());
    }
    if (bean instanceof DataSource pool && isConfiguredPool(beanName)) {
      SessionFactory sessions = beans.getBean(SessionFactory.class);
      sessionsByPoolName.put(beanName, sessions);
      return sessions.wrapPool(pool);
    }
    return bean;
  }

  private boolean isConfiguredPool(String beanName) {
    String name = beans.getBean(PhasegateProperties.class).dataSource();
    return beanName.equals(name) || List.of(beans.getAliases(beanName)).contains(name);
  }

  @Override
  public boolean requiresDestruction(Object bean) {
    return bean instanceof DataSource;
  }

  /** The session's last calls need the pool. */
  @Override
  public void postProcessBeforeDestruction(Object bean, String beanName) {
    Optional.ofNullable(sessionsByPoolName.remove(beanName)).ifPresent(SessionFactory::close);
  }
}
