package io.phasegate.internal.rpc.config;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses the YAML forms that Jackson would silently read as another value. */
final class StrictYamlParser extends JsonParserDelegate {
  private static final Pattern OCTAL_NUMBER = Pattern.compile("[-+]?0[0-9_]+");

  private static final Pattern SECRET_SETTING =
      Pattern.compile("(?i)/options/|/hook|password|secret|token");

  private final YAMLParser parser;

  StrictYamlParser(YAMLParser parser) {
    super(parser);
    this.parser = parser;
  }

  @Override
  public @Nullable JsonToken nextToken() throws IOException {
    JsonToken token = parser.nextToken();
    if (parser.isCurrentAlias()) {
      throw createError("alias=*" + describeToken() + " is not supported; repeat the value");
    }
    if (token == JsonToken.VALUE_NUMBER_INT && OCTAL_NUMBER.matcher(getText()).matches()) {
      throw createError(
          "value=" + describeToken() + " is octal in YAML; remove the leading zero or quote it");
    }
    return token;
  }

  private JsonParseException createError(String problem) {
    return new JsonParseException(
        this, "line " + currentTokenLocation().getLineNr() + ": " + problem);
  }

  /** Hides the values of a store's options and of the hook, which may be passwords. */
  private String describeToken() throws IOException {
    return SECRET_SETTING.matcher(getParsingContext().pathAsPointer().toString()).find()
        ? SecretFilter.REPLACEMENT
        : getText();
  }
}
