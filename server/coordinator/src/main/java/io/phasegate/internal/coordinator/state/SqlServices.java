package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.MembersSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The services that can name any SQL table: those that have registered with a DataSource, and those
 * with a known build that have not yet reported whether they have one. A service stays until it is
 * retired, because it can be stopped or idle for the whole of a change.
 */
public final class SqlServices {
  private final Map<String, Set<String>> unusedTablesByService = new TreeMap<>();
  private final Set<String> servicesWithoutDataSource;
  private final Supplier<Stream<String>> knownServices;

  SqlServices(MembersSnapshot snapshot, Supplier<Stream<String>> knownServices) {
    this.knownServices = knownServices;
    servicesWithoutDataSource = new TreeSet<>(snapshot.getServicesWithoutDataSourceList());
    snapshot
        .getSqlServicesList()
        .forEach(
            service ->
                unusedTablesByService.put(
                    service.getService(), new TreeSet<>(service.getUnusedTablesList())));
  }

  /** Returns those for which no operator has stated that they do not use {@code table}. */
  public List<String> listPossibleUsers(String table) {
    return listServices().stream()
        .filter(service -> !unusedTablesByService.getOrDefault(service, Set.of()).contains(table))
        .toList();
  }

  Set<String> listServices() {
    Set<String> services = new TreeSet<>(unusedTablesByService.keySet());
    knownServices
        .get()
        .filter(service -> !servicesWithoutDataSource.contains(service))
        .forEach(services::add);
    return services;
  }

  void recordRegistration(String service, boolean hasDataSource) {
    if (hasDataSource) {
      servicesWithoutDataSource.remove(service);
      unusedTablesByService.putIfAbsent(service, new TreeSet<>());
    } else if (!unusedTablesByService.containsKey(service)) {
      servicesWithoutDataSource.add(service);
    }
  }

  /** Returns whether the service had a DataSource or a statement. */
  boolean removeService(String service) {
    servicesWithoutDataSource.remove(service);
    return unusedTablesByService.remove(service) != null;
  }

  /** Returns whether the statement is new. */
  boolean addUnusedTable(String service, String table) {
    return unusedTablesByService.computeIfAbsent(service, unused -> new TreeSet<>()).add(table);
  }

  void addToSnapshot(MembersSnapshot.Builder snapshot) {
    snapshot.addAllServicesWithoutDataSource(servicesWithoutDataSource);
    unusedTablesByService.forEach(
        (service, tables) ->
            snapshot.addSqlServicesBuilder().setService(service).addAllUnusedTables(tables));
  }
}
