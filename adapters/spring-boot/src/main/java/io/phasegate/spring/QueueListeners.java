package io.phasegate.spring;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageHandler;
import io.phasegate.client.queue.QueueConsumer;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.ReflectionUtils;

/**
 * Runs a consumer for each {@link QueueListener} method. They stop before any bean is destroyed.
 */
final class QueueListeners implements SmartLifecycle {
  private final ConfigurableListableBeanFactory beans;
  private final Phasegate session;
  private final Declarations declarations;
  private final List<QueueConsumer> consumers = new CopyOnWriteArrayList<>();

  QueueListeners(
      ConfigurableListableBeanFactory beans, Phasegate session, Declarations declarations) {
    this.beans = beans;
    this.session = session;
    this.declarations = declarations;
  }

  @Override
  public void start() {
    for (String name :
        beans.getBeanNamesForType(
            Object.class, /* includeNonSingletons= */ false, /* allowEagerInit= */ false)) {
      Class<?> type = AutoProxyUtils.determineTargetClass(beans, name);
      if (type != null) {
        MethodIntrospector.MetadataLookup<QueueListener> lookup =
            method -> AnnotatedElementUtils.findMergedAnnotation(method, QueueListener.class);
        MethodIntrospector.selectMethods(type, lookup)
            .forEach((method, listener) -> startConsumer(beans.getBean(name), method, listener));
      }
    }
  }

  private void startConsumer(Object bean, Method method, QueueListener listener) {
    if (method.getParameterCount() != 1) {
      throw new IllegalArgumentException(
          "@QueueListener method=" + method + " must have one parameter");
    }
    consumers.add(
        session
            .getQueue(declarations.getFormat(listener.format()), listener.queue())
            .consume(
                ConsumerOptions.DEFAULT.withConcurrency(listener.concurrency()),
                createHandler(bean, AopUtils.selectInvocableMethod(method, bean.getClass()))));
  }

  private <T> MessageHandler<T> createHandler(Object bean, Method method) {
    ReflectionUtils.makeAccessible(method);
    if (method.getParameterTypes()[0] == Message.class) {
      return message -> ReflectionUtils.invokeMethod(method, bean, message);
    }
    TransactionTemplate transactions =
        new TransactionTemplate(beans.getBean(PlatformTransactionManager.class));
    return message ->
        transactions.executeWithoutResult(
            status -> {
              if (message.claimOnce()) {
                ReflectionUtils.invokeMethod(method, bean, message.getValue());
              }
            });
  }

  @Override
  public void stop() {
    consumers.forEach(QueueConsumer::closeAsync);
    consumers.forEach(QueueConsumer::close);
    consumers.clear();
  }

  @Override
  public boolean isRunning() {
    return !consumers.isEmpty();
  }
}
