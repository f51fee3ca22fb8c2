package shop;

import io.phasegate.client.Phasegate;
import jakarta.persistence.EntityManager;
import java.math.BigDecimal;
import org.springframework.dao.DataIntegrityViolationException;
import org.springframework.http.HttpStatus;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

@RestController
class OrderController {
  record OrderView(String customer, String product, int quantity) {}

  private final EntityManager entities;
  private final JdbcClient jdbc;
  private final Phasegate phasegate;

  OrderController(EntityManager entities, JdbcClient jdbc, Phasegate phasegate) {
    this.entities = entities;
    this.jdbc = jdbc;
    this.phasegate = phasegate;
  }

  @PostMapping("/orders")
  @Transactional
  long placeOrder(long customerId, long productId, int quantity) {
    BigDecimal price = entities.find(Product.class, productId).getPrice();
    long id =
        jdbc.sql("INSERT INTO orders VALUES (DEFAULT, ?, ?, ?) RETURNING id")
            .params(customerId, productId, quantity)
            .query(Long.class)
            .single();
    OrderPlaced event = new OrderPlaced(id, price.multiply(BigDecimal.valueOf(quantity)));
    phasegate.getQueue(ShopApplication.JOB, "receipts").enqueue(event).getOrThrow();
    return id;
  }

  @GetMapping("/orders/{id}")
  OrderView getOrder(@PathVariable long id) {
    return jdbc.sql(
            """
            SELECT c.name AS customer, p.title AS product, quantity
            FROM orders o JOIN customers c ON c.id = customer_id JOIN products p ON p.id = product_id
            WHERE o.id = ?
            """)
        .param(id)
        .query(OrderView.class)
        .single();
  }

  @ExceptionHandler(DataIntegrityViolationException.class)
  @ResponseStatus(HttpStatus.CONFLICT)
  void refuseOrder() {}
}
