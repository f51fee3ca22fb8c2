package io.phasegate.internal.postgres.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;
import org.postgresql.util.HostSpec;

/**
 * A JDBC URL, divided so that the driver gets no secret in the part that it logs. No message
 * contains any part of the URL: after a typing error, the password can be in any of them.
 */
public final class JdbcUrl {
  private static final String HOST = "(?:[\\p{L}\\w.-]*|\\[[\\w:.%]+])(?::\\d{1,5})?";
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(jdbc:postgresql:(?://%s(?:,%s)*/)?[^?&;=@/:]*)(?:\\?(.*))?".formatted(HOST, HOST));
  private static final Pattern EMBEDDED_PASSWORD = Pattern.compile("(?i)password\\s*[=:]");

  private static final Pattern HOST_LIST = Pattern.compile("(?<=^jdbc:postgresql://)[^/]+");

  /** The parameters that replace parts of the address, which the driver reads only from a URL. */
  private static final Pattern ADDRESS_PARAMETER = Pattern.compile("(?i)(pg)?(host|port|dbname)");

  private final String address;
  private final StringJoiner addressQuery = new StringJoiner("&", "?", "").setEmptyValue("");
  private final Map<String, String> parameters = new HashMap<>();

  public JdbcUrl(String url) {
    Matcher parts = SYNTAX.matcher(url);
    if (!parts.matches() || !new org.postgresql.Driver().acceptsURL(parts.group(1))) {
      throw createError("must have the form jdbc:postgresql://HOST:PORT/DATABASE?NAME=VALUE&...");
    }
    address = parts.group(1);
    for (String parameter : requireNonNullElse(parts.group(2), "").split("&", -1)) {
      String[] nameAndValue = parameter.split("=", 2);
      String value = nameAndValue.length == 1 ? "" : nameAndValue[1];
      if ((!nameAndValue[0].endsWith("password") && EMBEDDED_PASSWORD.matcher(value).find())
          || (nameAndValue[0].equals("user") && value.contains("="))) {
        throw createError("has a parameter inside the value of another; separate them with &");
      }
      parameters.put(nameAndValue[0], decodeValue(value));
      if (ADDRESS_PARAMETER.matcher(nameAndValue[0]).matches()) {
        addressQuery.add(parameter);
      }
    }
    if (!new org.postgresql.Driver().acceptsURL(address + addressQuery)) {
      throw createError("has an invalid parameter host, port or dbname");
    }
  }

  /** Opens a connection. The URL's parameters take precedence over {@code defaults}. */
  Connection openConnection(Map<String, String> defaults) throws SQLException {
    return openConnection(defaults, /* firstHostIndex= */ 0);
  }

  /** Tries the hosts from {@code firstHostIndex} on, modulo their number. */
  public Connection openConnection(Map<String, String> defaults, int firstHostIndex)
      throws SQLException {
    return connectToHosts(defaults, firstHostIndex, getHostCount());
  }

  /** Tries only one host, whatever status the driver has cached for it. */
  public Connection openHostConnection(Map<String, String> defaults, int hostIndex)
      throws SQLException {
    return connectToHosts(defaults, hostIndex, /* hostCount= */ 1);
  }

  private Connection connectToHosts(Map<String, String> defaults, int firstHostIndex, int hostCount)
      throws SQLException {
    String rotatedAddress =
        HOST_LIST
            .matcher(address)
            .replaceFirst(
                hostList -> {
                  List<String> hosts = Arrays.asList(hostList.group().split(",", -1));
                  Collections.rotate(hosts, -firstHostIndex);
                  return String.join(",", hosts.subList(0, hostCount));
                });
    Properties properties = new Properties();
    properties.putAll(defaults);
    properties.putAll(parameters);
    // Only one host is the cluster's primary, and a random order could pass over it in every
    // attempt.
    properties.put("loadBalanceHosts", "false");
    return requireNonNull(
        new org.postgresql.Driver().connect(rotatedAddress + addressQuery, properties));
  }

  /** Returns whether {@code connection} leads to the host with {@code hostIndex}. */
  boolean isHost(Connection connection, int hostIndex) throws SQLException {
    Properties parsed =
        requireNonNull(org.postgresql.Driver.parseURL(address + addressQuery, null));
    HostSpec host = connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
    return host.getHost().equals(parsed.getProperty("PGHOST").split(",", -1)[hostIndex])
        && host.getPort()
            == Integer.parseInt(parsed.getProperty("PGPORT").split(",", -1)[hostIndex]);
  }

  /** Returns the number of hosts in the address, and at least 1. */
  public int getHostCount() {
    Matcher hostList = HOST_LIST.matcher(address);
    return hostList.find() ? hostList.group().split(",", -1).length : 1;
  }

  private static String decodeValue(String value) {
    try {
      return URLDecoder.decode(value, UTF_8);
    } catch (IllegalArgumentException e) {
      throw createError("has a parameter with an invalid escape sequence; write % as %25");
    }
  }

  private static PhasegateException createError(String problem) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "type=postgres: options.url " + problem);
  }
}
