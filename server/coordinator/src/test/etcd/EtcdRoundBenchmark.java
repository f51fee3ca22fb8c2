import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.Channel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.stub.StreamObserver;
import java.util.Arrays;
import java.util.concurrent.Semaphore;

/**
 * Times a confirm round on etcd, for comparison with BarrierBenchmark: every session watches one key
 * on its own connection and acknowledges with a put, which the driver watches.
 *
 * <p>Arguments: the session count, the round count and the comma-separated etcd endpoints.
 */
public final class EtcdRoundBenchmark {
  public static void main(String[] arguments) throws InterruptedException {
    int sessionCount = Integer.parseInt(arguments[0]);
    double[] roundMillis = new double[Integer.parseInt(arguments[1])];
    String[] endpoints = arguments[2].split(",");
    for (int index = 0; index < sessionCount; index++) {
      Channel session = openChannel(endpoints[index % endpoints.length]);
      String key = "confirmation/" + index;
      watchPrefix(session, "proposal", () -> putKey(session, key));
    }
    Channel driver = openChannel(endpoints[0]);
    Semaphore confirmations = new Semaphore(0);
    watchPrefix(driver, "confirmation/", confirmations::release);
    for (int round = 0; round < roundMillis.length; round++) {
      long startNanos = System.nanoTime();
      putKey(driver, "proposal");
      confirmations.acquire(sessionCount);
      roundMillis[round] = (System.nanoTime() - startNanos) / 1e6;
      Thread.sleep(100);
    }
    Arrays.sort(roundMillis);
    System.out.printf(
        "etcd round: median=%.1f max=%.1f ms%n",
        roundMillis[roundMillis.length / 2], roundMillis[roundMillis.length - 1]);
  }

  private static Channel openChannel(String endpoint) {
    return ManagedChannelBuilder.forTarget(endpoint).usePlaintext().directExecutor().build();
  }

  private static void putKey(Channel channel, String key) {
    KVGrpc.newFutureStub(channel)
        .put(PutRequest.newBuilder().setKey(ByteString.copyFromUtf8(key)).build());
  }

  private static void watchPrefix(Channel channel, String prefix, Runnable eventListener)
      throws InterruptedException {
    Semaphore created = new Semaphore(0);
    StreamObserver<WatchResponse> observer =
        new StreamObserver<>() {
          @Override
          public void onNext(WatchResponse response) {
            created.release();
            response.getEventsList().forEach(event -> eventListener.run());
          }

          @Override
          public void onError(Throwable error) {
            error.printStackTrace();
            System.exit(1);
          }

          @Override
          public void onCompleted() {}
        };
    WatchCreateRequest.Builder watch =
        WatchCreateRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8(prefix))
            .setRangeEnd(ByteString.copyFromUtf8(prefix + "~"));
    WatchGrpc.newStub(channel)
        .watch(observer)
        .onNext(WatchRequest.newBuilder().setCreateRequest(watch).build());
    created.acquire();
  }
}
