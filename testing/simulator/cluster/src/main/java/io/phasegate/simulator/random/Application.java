package io.phasegate.simulator.random;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import java.util.ArrayList;
import java.util.List;

/** An admitted application process, with its handles of the stores. */
final class Application {
  final Participant participant;
  final Build build;
  final Phasegate client;
  final Table<Payload> accounts;
  final List<ReadThroughCache<Payload>> accountCaches;
  final Cache<Payload> logins;
  final Table<Ledger> ledgers;
  final Queue<Payload> orders;
  final Queue<Payload> receipts;

  /** The names of the operations that have no result yet. */
  final List<String> pendingOperations = new ArrayList<>();

  Application(Participant participant, Build build, Phasegate client) {
    this.participant = participant;
    this.build = build;
    this.client = client;
    Format<Payload> account = build.getFormat(Build.ACCOUNT);
    accounts = client.getTable(account);
    accountCaches =
        listKeyPrefixes(build).stream()
            .map(prefix -> client.getReadThroughCache(account, prefix))
            .toList();
    logins = client.getCache(build.getFormat(Build.LOGIN));
    ledgers = client.getTable(Ledger.FORMAT);
    orders = client.getQueue(build.getFormat(Build.ORDER), "orders");
    receipts = client.getQueue(build.getFormat(Build.ORDER), "receipts");
  }

  static Phasegate.Builder declareFormats(Phasegate.Builder builder, Build build) {
    Format<Payload> account = build.getFormat(Build.ACCOUNT);
    Build.FORMAT_NAMES.forEach(name -> builder.format(build.getFormat(name)));
    listKeyPrefixes(build).forEach(prefix -> builder.cacheBinding(account, account, prefix));
    return builder.buildName(build.toString()).format(Ledger.FORMAT).backfill(true);
  }

  /** Each release adds a cache binding, whose entries the older builds must invalidate too. */
  private static List<String> listKeyPrefixes(Build build) {
    return build.newestVersion() == 1
        ? List.of("row:")
        : List.of("row:", "v" + build.newestVersion() + ":");
  }
}
