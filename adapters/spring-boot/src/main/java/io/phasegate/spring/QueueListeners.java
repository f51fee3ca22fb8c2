package io.phasegate.spring;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageHandler;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.springframework.aop.framework.autoproxy.AutoProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.SmartLifecycle;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.scheduling.annotation.Async;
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
    List<Supplier<QueueConsumer>> starters = new ArrayList<>();
    for (String name :
        beans.getBeanNamesForType(
            Object.class, /* includeNonSingletons= */ false, /* allowEagerInit= */ false)) {
      Class<?> type = AutoProxyUtils.determineTargetClass(beans, name);
      if (type != null) {
        MethodIntrospector.MetadataLookup<QueueListener> lookup =
            method -> AnnotatedElementUtils.findMergedAnnotation(method, QueueListener.class);
        MethodIntrospector.selectMethods(type, lookup)
            .forEach(
                (method, listener) ->
                    starters.add(prepareConsumer(beans.getBean(name), type, method, listener)));
      }
    }
    starters.forEach(starter -> consumers.add(starter.get()));
  }

  /** Checks {@code method}, and returns the function that starts its consumer. */
  private Supplier<QueueConsumer> prepareConsumer(
      Object bean, Class<?> type, Method method, QueueListener listener) {
    if (method.getParameterCount() != 1) {
      throw new IllegalArgumentException(
          "@QueueListener method=" + method + " must have one parameter");
    }
    if (AnnotatedElementUtils.hasAnnotation(method, Async.class)
        || AnnotatedElementUtils.hasAnnotation(type, Async.class)) {
      throw new IllegalArgumentException(
          "@QueueListener method="
              + method
              + " is @Async, so its message would be settled before it runs");
    }
    return prepareConsumer(
        session.getQueue(declarations.getFormat(listener.format()), listener.queue()),
        ConsumerOptions.DEFAULT.withConcurrency(listener.concurrency()),
        createHandler(bean, type, method));
  }

  private static <T> Supplier<QueueConsumer> prepareConsumer(
      Queue<T> queue, ConsumerOptions options, MessageHandler<T> handler) {
    return () -> queue.consume(options, handler);
  }

  private <T> MessageHandler<T> createHandler(Object bean, Class<?> type, Method method) {
    Method invocableMethod = AopUtils.selectInvocableMethod(method, bean.getClass());
    ReflectionUtils.makeAccessible(invocableMethod);
    if (method.getParameterTypes()[0] == Message.class) {
      return message -> ReflectionUtils.invokeMethod(invocableMethod, bean, message);
    }
    ListenerTransactions transactions = new ListenerTransactions(beans, type, method);
    return message -> transactions.handleMessage(message, bean, invocableMethod);
  }

  @Override
  public void stop() {
    closeConsumers().join();
  }

  /** Returns at once, so that Spring can apply its timeout for a shutdown phase. */
  @Override
  public void stop(Runnable callback) {
    closeConsumers().thenRun(callback);
  }

  private CompletableFuture<Void> closeConsumers() {
    CompletableFuture<?>[] closings =
        consumers.stream().map(QueueConsumer::closeAsync).toArray(CompletableFuture<?>[]::new);
    consumers.clear();
    return CompletableFuture.allOf(closings);
  }

  @Override
  public boolean isRunning() {
    return !consumers.isEmpty();
  }
}
