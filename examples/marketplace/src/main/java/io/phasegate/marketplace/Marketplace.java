package io.phasegate.marketplace;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.format.Format;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts the web or the worker program. No program mentions a phase of a format change. */
public final class Marketplace {
  static final String LISTING_KEY_PREFIX = "listings:";

  private Marketplace() {}

  /** Runs the program that {@code arguments} names until the JVM is stopped. */
  public static void runProgram(String buildName, Formats<?, ?, ?> formats, String[] arguments)
      throws IOException, InterruptedException {
    boolean web =
        arguments.length == 3 && arguments[0].equals("web") && arguments[2].matches("[0-9]{1,5}");
    if (!web && !(arguments.length == 2 && arguments[0].equals("worker"))) {
      throw new IllegalArgumentException(
          "arguments="
              + List.of(arguments)
              + " must be `web CLUSTER_FILE PORT` or `worker CLUSTER_FILE`");
    }
    Phasegate phasegate = connectClient(Path.of(arguments[1]), arguments[0], buildName, formats);
    Runtime.getRuntime().addShutdownHook(new Thread(phasegate::close));
    if (web) {
      System.out.println(
          "Listening on port "
              + new WebServer(phasegate, formats, Integer.parseInt(arguments[2])).getPort());
    } else {
      startWorker(phasegate, formats.order());
    }
    Thread.currentThread().join();
  }

  static Phasegate connectClient(
      Path clusterFile, String service, String buildName, Formats<?, ?, ?> formats) {
    return Phasegate.builder()
        .clusterFile(clusterFile)
        .service(service)
        .buildName(buildName)
        .format(formats.listing())
        .format(formats.login())
        .format(formats.order())
        .format(Receipt.FORMAT)
        .cacheBinding(formats.listing(), formats.listing(), LISTING_KEY_PREFIX)
        .backfill(true)
        .connect();
  }

  static <O extends Order> QueueConsumer startWorker(Phasegate phasegate, Format<O> format) {
    return phasegate
        .getQueue(format, OrderWorker.QUEUE_NAME)
        .consumeAsync(ConsumerOptions.DEFAULT, new OrderWorker<>(phasegate));
  }
}
