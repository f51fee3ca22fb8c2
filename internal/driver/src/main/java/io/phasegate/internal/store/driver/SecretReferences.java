package io.phasegate.internal.store.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.config.SecretSyntax;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;

/** Resolves <code>${env:NAME}</code> and <code>${file:PATH}</code> in the options of a store. */
public final class SecretReferences {
  private SecretReferences() {}

  public static StoreConfig resolveOptions(StoreConfig config) {
    return SecretSyntax.mapOptions(config, SecretReferences::resolveText);
  }

  /**
   * Resolves the options now, and again in each call of the result. That returns the latest
   * readable ones while a file is being replaced.
   */
  public static Supplier<StoreConfig> trackOptions(StoreConfig config) {
    AtomicReference<StoreConfig> latest = new AtomicReference<>(resolveOptions(config));
    return () -> latest.updateAndGet(earlier -> findResolvedOptions(config).orElse(earlier));
  }

  /** Returns empty if a secret is unreadable, as it may be in a process that opens no store. */
  public static Optional<StoreConfig> findResolvedOptions(StoreConfig config) {
    try {
      return Optional.of(resolveOptions(config));
    } catch (PhasegateException e) {
      return Optional.empty();
    }
  }

  /** A reference that is only a part of {@code text} is inside a URL, so its value is escaped. */
  private static String resolveText(String text) {
    return SecretSyntax.REFERENCE
        .matcher(text)
        .replaceAll(
            reference -> {
              String secret = readSecret(reference.group(1), reference.group(2));
              return Matcher.quoteReplacement(
                  reference.group().equals(text)
                      ? secret
                      : URLEncoder.encode(secret, UTF_8).replace("+", "%20"));
            });
  }

  private static String readSecret(String source, String name) {
    if (source.equals("env")) {
      return Optional.ofNullable(System.getenv(name))
          .orElseThrow(
              () ->
                  new PhasegateException(
                      ErrorCode.INVALID_ARGUMENT,
                      "a store's options refer to environment variable="
                          + name
                          + ", which is not set"));
    }
    try {
      return Files.readString(Path.of(name)).replaceFirst("\\R\\z", "");
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "a store's options refer to file=" + name + ", which cannot be read: " + e);
    }
  }
}
