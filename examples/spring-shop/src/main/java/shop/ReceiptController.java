package shop;

import io.phasegate.spring.QueueListener;
import java.util.List;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

@RestController
class ReceiptController {
  private final JdbcClient jdbc;

  ReceiptController(JdbcClient jdbc) {
    this.jdbc = jdbc;
  }

  @QueueListener(format = "job", queue = "receipts")
  void issueReceipt(OrderPlaced order) {
    String total = order.total() + " USD";
    jdbc.sql("INSERT INTO receipts VALUES (?, ?)").params(order.orderId(), total).update();
  }

  @GetMapping("/receipts")
  List<String> listReceipts() {
    return jdbc.sql("SELECT order_id || ': ' || total FROM receipts ORDER BY order_id")
        .query(String.class)
        .list();
  }
}
