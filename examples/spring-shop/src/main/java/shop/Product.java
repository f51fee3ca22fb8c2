package shop;

import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.math.BigDecimal;

@Entity
@Table(name = "products")
class Product {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  Long id;

  String title;
  BigDecimal price;
  int stock;
  int updateCount;

  BigDecimal getPrice() {
    return price;
  }

  void setPrice(BigDecimal amount) {
    price = amount;
  }

  ProductCard toCard() {
    return new ProductCard(title, getPrice() + " USD", stock, updateCount);
  }
}
