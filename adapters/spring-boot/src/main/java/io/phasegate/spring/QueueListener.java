package io.phasegate.spring;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Makes a method of a singleton bean consume a queue while the application context is running.
 *
 * <p>If its one parameter is the format's type, it runs in a transaction that commits once for each
 * message. If the parameter is a {@code Message}, it runs for each delivery, without a transaction.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
public @interface QueueListener {
  /** The name of the messages' format. */
  String format();

  String queue();

  /** The limit of concurrent calls in this process. Each transaction holds a pooled connection. */
  int concurrency() default 2;
}
