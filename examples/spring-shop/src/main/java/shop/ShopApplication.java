package shop;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cache.annotation.EnableCaching;

@SpringBootApplication
@EnableCaching
public class ShopApplication {
  static final SqlTable CUSTOMERS = SqlTable.of("customers");
  static final SqlTable PRODUCTS = SqlTable.of("products");
  static final Format<ProductCard> CARD = Format.define("card", 1, JsonCodec.of(ProductCard.class));
  static final Format<OrderPlaced> JOB = Format.define("job", 1, JsonCodec.of(OrderPlaced.class));

  public static void main(String[] arguments) {
    SpringApplication.run(ShopApplication.class, arguments);
  }
}
